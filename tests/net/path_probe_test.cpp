#include "wire/path_probe.h"

#include <gmock/gmock.h>

#include "base/internet_checksum.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

class PathProbeFormatTest : public testing::TestWithParam<const char*> {
 protected:
  const PathProbe probe_{IpAddress::parse(GetParam()).value_or(IpAddress{}),
                         0x0123456789abcdef,
                         7,
                         1ULL << 40,
                         {IpAddress::parse(GetParam()).value_or(IpAddress{}), 50000}};
  std::array<uint8_t, max_packet_size> buffer_{};
};

TEST_P(PathProbeFormatTest, ParsesWhatItEncodesAndNoOtherPacket) {
  PathProbe probe = probe_;
  for (const size_t size : {size_t{min_path_probe_size}, max_packet_size}) {
    probe.size = static_cast<uint16_t>(size);
    const size_t udp_offset = probe.destination.is_ipv4() ? ipv4_header_size : ipv6_header_size;
    // The destination port, and the marker.
    for (const size_t offset : {udp_offset + 2, udp_offset + 8}) {
      const ByteView packet = encode_path_probe(probe, buffer_);
      EXPECT_EQ(parse_path_probe(packet), probe);
      EXPECT_EQ(parse_path_probe(packet.first(min_path_probe_size - 1)), std::nullopt);
      ++buffer_[offset];
      EXPECT_EQ(parse_path_probe(packet), std::nullopt);
    }
  }
}

TEST_P(PathProbeFormatTest, HasAValidUdpChecksum) {
  const ByteView packet = encode_path_probe(probe_, buffer_);
  const ByteView addresses_and_segment = packet.subspan(probe_.destination.is_ipv4() ? 12 : 8);
  const uint32_t udp_size = probe_.destination.is_ipv4() ? 1480 : 1460;
  EXPECT_EQ(complement_sum(sum_words(addresses_and_segment) + ip_protocol_udp + udp_size), 0);
}

INSTANTIATE_TEST_SUITE_P(Families, PathProbeFormatTest, testing::Values("100.64.0.0", "2001:db8::"));

}  // namespace
}  // namespace stackbond
