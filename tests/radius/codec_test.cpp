#include "radius/codec.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>

#include "radius/requests.h"

namespace stackbond::radius {
namespace {

// The exchange of RFC 2865, section 7.1.
const std::string example_request = absl::HexStringToBytes(
    "010000380f403f9473978057bd83d5cb98f4227a01066e656d6f02120dbe708d93d413ce3196e43f782a0aee0406c0a80110050600000003");
const std::string example_response =
    absl::HexStringToBytes("0200002686fe220e7624ba2a1005f6bf9b55e0b20606000000010f06000000000e06c0a80103");

TEST(RadiusCodec, DecodesTheExampleOfTheStandard) {
  const Codec codec("xyzzy5461");
  EXPECT_EQ(codec.decode_request(example_request), (Packet{Code::access_request,
                                                           {{"User-Name", "nemo"},
                                                            {"User-Password", "arctangent"},
                                                            {"NAS-IP-Address", "192.168.1.16"},
                                                            {"NAS-Port", "3"}},
                                                           false}));
  const Packet response{
      Code::access_accept, {{"Service-Type", "1"}, {"Attr-15", "0x00000000"}, {"Attr-14", "0xc0a80103"}}, false};
  EXPECT_EQ(codec.decode_response(example_response, example_request), response);
  EXPECT_EQ(codec.decode_response(example_response + "padding", example_request), response);
  EXPECT_THROW((void)Codec("other").decode_response(example_response, example_request), std::invalid_argument);
}

TEST(RadiusCodec, DecodesWhatItEncodesAndNoChangedByte) {
  const Codec codec("secret");
  SeededRandom random(1);
  const Packet request{Code::access_request,
                       {{"User-Name", "a\\n"},
                        {"User-Password", std::string(40, 'p')},
                        {"NAS-IPv6-Address", "2001:db8::1"},
                        {"Delegated-IPv6-Prefix", "2001:db8:5::/56"},
                        {"Class", "0x00ff"},
                        {"WISPr-Bandwidth-Max-Up", "4294967295"}}};
  const std::string datagram = codec.encode_request(request, 9, random);
  EXPECT_EQ(codec.decode_request(datagram), request);
  const Packet response{Code::access_accept, request.attributes};
  const std::string response_datagram = codec.encode_response(response, datagram);
  EXPECT_EQ(codec.decode_response(response_datagram, datagram), response);
  for (size_t index = 0; index < response_datagram.size(); ++index) {
    std::string changed_datagram = response_datagram;
    changed_datagram[index] ^= 1;
    EXPECT_THROW((void)codec.decode_response(changed_datagram, datagram), std::invalid_argument) << index;
  }
}

TEST(RadiusCodec, EveryRecordOfASessionHasTheClassesThatFitIntoItsStop) {
  const Codec codec("secret");
  const GroupOptions options{.nas_address = IpAddress::parse("2001:db8::1").value()};
  SeededRandom random(1);
  for (size_t last_size = 1; last_size <= 231; ++last_size) {
    AccountingSession session;
    session.set_has_port_attributes(last_size % 2 == 0);
    session.set_ipv6_prefix_length(last_size % 3 == 0 ? 56 : 0);
    session.set_ipv4_address(1);
    session.set_ipv6_prefix(UINT64_MAX);
    session.set_terminate_cause(1);
    for (int index = 0; index < 16; ++index)
      session.add_classes("0x" + std::string(2 * (index < 15 ? 253 : last_size), 'a'));
    const Packet start = make_accounting_request(options, BundleId{1}, "farm", session, {});
    session.set_is_start_acknowledged(true);
    const Packet stop = make_accounting_request(options, BundleId{1}, "farm", session, {});
    const std::string datagram = codec.encode_request(stop, 0, random);
    const Packet received = codec.decode_request(datagram);
    ASSERT_EQ(received.attributes.size(), stop.attributes.size()) << last_size;
    ASSERT_TRUE(received.list_values("Class") == start.list_values("Class")) << last_size;
    ASSERT_TRUE(start.list_values("Class").size() == 16 || datagram.size() + 2 + last_size > max_packet_size);
  }
}

}  // namespace
}  // namespace stackbond::radius
