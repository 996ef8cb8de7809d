#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "base/check.h"
#include "radius/requests.h"
#include "tests/fuzz/fuzz_target.h"
#include "tests/radius/radius_group.h"

namespace stackbond {
namespace {

using radius::Code;

constexpr size_t radius_authenticator_offset = 4;
constexpr size_t radius_digest_size = 16;
// Of the value of a Message-Authenticator that is the first attribute.
constexpr size_t radius_signature_offset = 22;

// Lets a mutated packet pass the verification. `request_authenticator` is zero for a CoA or Disconnect request.
std::string sign_radius_packet(ByteView input, ByteView request_authenticator, const std::string& secret) {
  Bytes packet(input.begin(), input.end());
  packet.resize(std::max(packet.size(), radius_signature_offset + radius_digest_size));
  boost::endian::store_big_u16(&packet[2], packet.size());
  std::ranges::copy(request_authenticator, &packet[radius_authenticator_offset]);
  std::fill_n(&packet[radius_signature_offset], radius_digest_size, 0);
  HMAC(EVP_md5(), secret.data(), static_cast<int>(secret.size()), packet.data(), packet.size(),
       &packet[radius_signature_offset], nullptr);
  const std::string text = to_byte_string(packet) + secret;
  EVP_Digest(text.data(), text.size(), &packet[radius_authenticator_offset], nullptr, EVP_md5(), nullptr);
  return to_byte_string(packet);
}

void run_radius_input(ByteView input) {
  radius::RadiusGroup group;
  group.set_session(7);
  radius::CoaServer server(group.options, group.ledger, group.status);
  const Revision revision = group.store.get_revision();
  STACKBOND_CHECK(!server.handle_datagram({group.coa_client, to_byte_string(input)}, {}));
  STACKBOND_CHECK(group.store.get_revision() == revision);
  const std::string& secret = group.options.secret;
  server.handle_datagram({group.coa_client, sign_radius_packet(input, Bytes(radius_digest_size), secret)}, {});

  const std::string request =
      group.codec.encode_request(radius::make_access_request(group.options, BundleId{1}, "farm"), 0, group.random);
  const std::string datagram = sign_radius_packet(input, view_bytes(radius::peek_authenticator(request)), secret);
  std::optional<radius::Packet> response;
  try {
    response = group.codec.decode_response(datagram, request);
  } catch (const std::invalid_argument& error) {
    STACKBOND_CHECK(*error.what() != '\0');
  }
  // The second call parses what the first has stored.
  for (int index = 0; index < 2 && response; ++index) group.apply_answer(*response);
}

std::vector<Bytes> make_radius_seeds() {
  std::vector<radius::Attribute> attributes{{"User-Name", "farm"},
                                            {"Framed-IP-Address", "10.0.0.2"},
                                            {"Event-Timestamp", "1800000000"},
                                            {"Proxy-State", "0x01"},
                                            {"Framed-Route", "203.0.113.0/29 0.0.0.0 1"},
                                            {"Delegated-IPv6-Prefix", "2001:db8:5::/56"},
                                            {"Mikrotik-Rate-Limit", "512k/1.5M"},
                                            {"WISPr-Bandwidth-Max-Up", "2000000"}};
  std::vector<Bytes> seeds;
  SeededRandom random(1);
  for (const radius::Packet& packet :
       {radius::Packet{Code::coa_request, attributes}, radius::Packet{Code::disconnect_request, {attributes.front()}},
        radius::Packet{Code::coa_request, {attributes.front(), {"Mikrotik-Address-List", "Reject_1"}}},
        radius::Packet{Code::disconnect_request, {{"Acct-Session-Id", "1-abc"}}}}) {
    const std::string datagram = radius::Codec("other").encode_request(packet, 0, random);
    seeds.emplace_back(datagram.begin(), datagram.end());
    // Otherwise no mutation would get past the verification.
    STACKBOND_CHECK(sign_radius_packet(seeds.back(), Bytes(radius_digest_size), "other") == datagram);
  }
  seeds.push_back(seeds.front());
  seeds.back().front() = static_cast<uint8_t>(Code::access_accept);
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> list_radius_targets() { return {{"radius_packet", run_radius_input, make_radius_seeds}}; }

}  // namespace stackbond
