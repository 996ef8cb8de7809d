#include "radius/packet.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <memory>
#include <mutex>
#include <stdexcept>
#include <utility>

#include "crypto/keys.h"

// The C header uses two C++ keywords as names.
// NOLINTBEGIN
#define virtual is_virtual
#define new new_pair
extern "C" {
#include <freeradius/build.h>
#include <freeradius/libradius.h>
#include <freeradius/md5.h>
}
#undef new
#undef virtual
// NOLINTEND

namespace stackbond::radius {
namespace {

constexpr const char* message_authenticator_name = "Message-Authenticator";

struct PacketDeleter {
  void operator()(RADIUS_PACKET* packet) const { rad_free(&packet); }
};
using NativePacket = std::unique_ptr<RADIUS_PACKET, PacketDeleter>;

// The authenticator in the header covers an accounting packet, and servers add no Message-Authenticator to one.
bool needs_message_authenticator(Code code) {
  return code != Code::accounting_request && code != Code::accounting_response;
}

// Returns nothing unless `code` is that of a response.
std::optional<Code> get_request_code(Code code) {
  using enum Code;
  if (code == access_accept || code == access_reject || code == access_challenge) return access_request;
  if (code == accounting_response) return accounting_request;
  if (code == disconnect_ack || code == disconnect_nak) return disconnect_request;
  if (code == coa_ack || code == coa_nak) return coa_request;
  return std::nullopt;
}

void add_native_attribute(RADIUS_PACKET& packet, const Attribute& attribute) {
  VALUE_PAIR* pair = fr_pair_make(&packet, &packet.vps, attribute.name.c_str(), nullptr, T_OP_EQ);
  // fr_pair_value_from_str() would interpret the backslashes of a string.
  if (pair != nullptr && pair->da->type == PW_TYPE_STRING)
    return fr_pair_value_bstrncpy(pair, attribute.value.data(), attribute.value.size());
  if (pair == nullptr || fr_pair_value_from_str(pair, attribute.value.c_str(), attribute.value.size()) != 0)
    throw std::invalid_argument(fmt::format("cannot encode {}: {}", attribute.name, fr_strerror()));
}

std::string format_native_value(const VALUE_PAIR& pair) {
  if (pair.da->type == PW_TYPE_STRING) return {pair.vp_strvalue, pair.vp_length};
  if (pair.da->type == PW_TYPE_INTEGER) return std::to_string(pair.vp_integer);
  if (pair.da->type == PW_TYPE_DATE) return std::to_string(pair.vp_date);
  std::array<char, 2 * max_packet_size> text{};
  vp_prints_value(text.data(), text.size(), &pair, '\0');
  return text.data();
}

NativePacket parse_header(std::string_view datagram) {
  NativePacket packet(rad_alloc(nullptr, false));
  packet->data = static_cast<uint8_t*>(talloc_memdup(packet.get(), datagram.data(), datagram.size()));
  packet->data_len = datagram.size();
  if (datagram.size() > max_packet_size || !rad_packet_ok(packet.get(), 0, nullptr))
    throw std::invalid_argument("the packet is malformed");
  return packet;
}

// For a CoA or Disconnect response, rad_sign() would use zeros in place of the request's authenticator, contrary to RFC
// 5176, section 3.4. It leaves the attribute alone once `offset` is 0.
void sign_message_authenticator(RADIUS_PACKET& response, const RADIUS_PACKET& request, std::string_view secret) {
  constexpr size_t authenticator_offset = 4;
  constexpr size_t attribute_header_size = 2;
  std::ranges::copy(request.vector, response.data + authenticator_offset);
  uint8_t* const value = response.data + std::exchange(response.offset, 0) + attribute_header_size;
  fr_hmac_md5(value, response.data, response.data_len, view_bytes(secret).data(), secret.size());
}

std::string encode_packet(const Packet& packet, int identifier, const RADIUS_PACKET* request, const char* secret) {
  const NativePacket native(rad_alloc(nullptr, false));
  native->code = static_cast<unsigned>(packet.code);
  native->id = identifier;
  SystemRandom().fill_bytes(native->vector);
  // As the first attribute, it protects against CVE-2024-3596 even a peer that does not verify it.
  if (needs_message_authenticator(packet.code)) add_native_attribute(*native, {message_authenticator_name, "0x00"});
  for (const Attribute& attribute : packet.attributes) add_native_attribute(*native, attribute);
  const bool is_encoded = rad_encode(native.get(), request, secret) == 0;
  if (is_encoded && request != nullptr && native->offset > 0) sign_message_authenticator(*native, *request, secret);
  if (!is_encoded || rad_sign(native.get(), request, secret) != 0)
    throw std::invalid_argument(fmt::format("cannot encode the packet: {}", fr_strerror()));
  return {native->data, native->data + native->data_len};
}

Packet decode_packet(std::string_view datagram, RADIUS_PACKET* request, const char* secret) {
  const NativePacket native = parse_header(datagram);
  Packet packet{static_cast<Code>(native->code)};
  if (get_request_code(packet.code) != (request != nullptr ? std::optional(Code(request->code)) : std::nullopt))
    throw std::invalid_argument(fmt::format("the packet has the unexpected code {}", native->code));
  if (rad_verify(native.get(), request, secret) != 0)
    throw std::invalid_argument("the packet's authenticator does not match the shared secret");
  constexpr int require_message_authenticator = 1;
  if (needs_message_authenticator(packet.code) && !rad_packet_ok(native.get(), require_message_authenticator, nullptr))
    throw std::invalid_argument("the packet has no Message-Authenticator");
  if (rad_decode(native.get(), request, secret) != 0) throw std::invalid_argument("an attribute is malformed");
  for (const VALUE_PAIR* pair = native->vps; pair != nullptr; pair = pair->next) {
    // The array has the declared size 1, and extends beyond the structure.
    const std::string name = reinterpret_cast<const char*>(pair->da) + offsetof(DICT_ATTR, name);
    if (name != message_authenticator_name) packet.attributes.push_back({name, format_native_value(*pair)});
  }
  return packet;
}

}  // namespace

std::optional<std::string> Packet::find_value(std::string_view name) const {
  const auto attribute = std::ranges::find(attributes, name, &Attribute::name);
  return attribute != attributes.end() ? std::optional(attribute->value) : std::nullopt;
}

std::vector<std::string> Packet::list_values(std::string_view name) const {
  std::vector<std::string> values;
  for (const Attribute& attribute : attributes) {
    if (attribute.name == name) values.push_back(attribute.value);
  }
  return values;
}

Codec::Codec(std::string secret) : secret_(std::move(secret)) {
  static std::once_flag dictionary_flag;
  std::call_once(dictionary_flag, [] {
    if (dict_init(FREERADIUS_DICTIONARY_DIRECTORY, "dictionary") != 0)
      throw std::runtime_error(fmt::format("cannot read the RADIUS dictionary: {}", fr_strerror()));
  });
}

std::string Codec::encode_request(const Packet& packet, uint8_t identifier) const {
  return encode_packet(packet, identifier, nullptr, secret_.c_str());
}

std::string Codec::encode_response(const Packet& packet, std::string_view request_datagram) const {
  const NativePacket request = parse_header(request_datagram);
  return encode_packet(packet, request->id, request.get(), secret_.c_str());
}

Packet Codec::decode_request(std::string_view datagram) const {
  return decode_packet(datagram, nullptr, secret_.c_str());
}

Packet Codec::decode_response(std::string_view datagram, std::string_view request_datagram) const {
  return decode_packet(datagram, parse_header(request_datagram).get(), secret_.c_str());
}

std::optional<uint8_t> peek_identifier(std::string_view datagram) {
  return datagram.size() > 1 ? std::optional<uint8_t>(datagram[1]) : std::nullopt;
}

}  // namespace stackbond::radius
