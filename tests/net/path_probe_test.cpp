#include "wire/path_probe.h"

#include <gmock/gmock.h>

#include "base/internet_checksum.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

class PathProbeFormatTest : public testing::TestWithParam<const char*> {
 protected:
  const PathProbe probe_{IpAddress::parse(GetParam()).value_or(IpAddress{}), 0x0123456789abcdef, 7, 1ULL << 40};
};

TEST_P(PathProbeFormatTest, ParsesWhatItEncodesAndNoOtherPacket) {
  auto packet = encode_path_probe(probe_);
  EXPECT_EQ(parse_path_probe(packet), probe_);
  EXPECT_EQ(parse_path_probe(ByteView(packet).first(packet.size() - 1)), std::nullopt);
  ++packet[probe_.address.is_ipv4() ? ipv4_header_size : ipv6_header_size];
  EXPECT_EQ(parse_path_probe(packet), std::nullopt);
}

TEST_P(PathProbeFormatTest, HasAValidUdpChecksum) {
  const auto packet = encode_path_probe(probe_);
  const ByteView addresses_and_segment = ByteView(packet).subspan(probe_.address.is_ipv4() ? 12 : 8);
  const uint32_t udp_size = probe_.address.is_ipv4() ? 1480 : 1460;
  EXPECT_EQ(complement_sum(sum_words(addresses_and_segment) + ip_protocol_udp + udp_size), 0);
}

INSTANTIATE_TEST_SUITE_P(Families, PathProbeFormatTest, testing::Values("100.64.0.0", "2001:db8::"));

}  // namespace
}  // namespace stackbond
