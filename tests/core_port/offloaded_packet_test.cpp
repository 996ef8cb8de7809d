#include "wire/offloaded_packet.h"

#include "base/internet_checksum.h"
#include "base/random.h"
#include "tests/core_port/core_network.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

std::vector<Bytes> restore_packets(ByteView buffer, size_t segment_size, uint8_t ecn = 0) {
  const OffloadedPacket packet(buffer, segment_size, ecn);
  std::vector<Bytes> packets;
  for (size_t index = 0; index < packet.get_packet_count(); ++index) {
    packet.write_packet(index, packets.emplace_back(packet.get_packet_size(index)));
  }
  return packets;
}

Bytes wrap_in_ipv4(uint8_t protocol, Bytes payload, uint8_t identification = 0) {
  Bytes packet{0x45, 0, 0, 0, 0, identification, 0, 0, 64, protocol, 0, 0, 198, 18, 0, 1, 100, 64, 0, 2};
  boost::endian::store_big_u16(&packet[2], static_cast<uint16_t>(packet.size() + payload.size()));
  boost::endian::store_big_u16(&packet[ipv4_checksum_offset], complement_sum(sum_words(packet)));
  packet.insert(packet.end(), payload.begin(), payload.end());
  return packet;
}

// `size` is even.
Bytes make_tcp_packet(uint8_t sequence, uint8_t flags, size_t size, uint8_t identification) {
  Bytes segment{0, 80, 0, 7, 0, 0, 0, sequence, 0, 0, 0, 1, 0x50, flags, 1, 0, 0, 0, 0, 0};
  for (size_t index = 0; index < size; ++index) segment.push_back(static_cast<uint8_t>(sequence + index));
  const uint32_t pseudo_sum = sum_words(0xc6120001) + sum_words(0x64400002) + 6 + static_cast<uint32_t>(segment.size());
  boost::endian::store_big_u16(&segment[16], complement_sum(sum_words(segment) + pseudo_sum));
  return wrap_in_ipv4(6, segment, identification);
}

Bytes wrap_in_gre(const Bytes& packet, uint8_t identification) {
  Bytes payload{0xa0, 0, 8, 0, 0, 0, 0, 0, 1, 2, 3, 4};
  payload.insert(payload.end(), packet.begin(), packet.end());
  boost::endian::store_big_u16(&payload[4], complement_sum(sum_words(payload)));
  return wrap_in_ipv4(47, payload, identification);
}

// CWR belongs to the first segment, and FIN and PSH to the last.
TEST(OffloadedPacketTest, SegmentsTcpDirectlyAndInsideTunnels) {
  const Bytes buffer = make_tcp_packet(0, 0x99, 250, 5);
  const std::vector segments{make_tcp_packet(0, 0x90, 100, 5), make_tcp_packet(100, 0x10, 100, 6),
                             make_tcp_packet(200, 0x19, 50, 7)};
  EXPECT_EQ(restore_packets(buffer, 100), segments);
  EXPECT_THAT(
      restore_packets(wrap_in_gre(buffer, 1), 100),
      testing::ElementsAre(wrap_in_gre(segments[0], 1), wrap_in_gre(segments[1], 2), wrap_in_gre(segments[2], 3)));
  EXPECT_EQ(restore_packets(wrap_in_ipv4(4, buffer), 100).at(2), wrap_in_ipv4(4, segments[2], 2));
}

TEST(OffloadedPacketTest, RemovesPaddingAndLeavesAWrongChecksumWrong) {
  Bytes packet = make_udp_packet("198.18.0.1:9", "100.64.0.2:7", 30);
  ++packet.back();
  Bytes frame = packet;
  frame.resize(46);
  EXPECT_THAT(OffloadedPacket(frame, 0, 0).get_unchanged_packet(), testing::ElementsAreArray(packet));
}

TEST(OffloadedPacketTest, ChangesNoPaddedInnerPacketWhateverItsChecksum) {
  Bytes inner = make_tcp_packet(0, 0x10, 0, 0);
  inner.resize(46);
  for (uint32_t checksum = 0; checksum <= UINT16_MAX; ++checksum) {
    boost::endian::store_big_u16(&inner[36], static_cast<uint16_t>(checksum));
    const Bytes packet = wrap_in_gre(inner, 0);
    ASSERT_THAT(restore_packets(packet, 0), testing::ElementsAre(packet)) << checksum;
  }
}

TEST(OffloadedPacketTest, LeavesAWrongChecksumThatEqualsThePseudoHeaderSum) {
  Bytes packet = make_tcp_packet(0, 0x10, 40, 0);
  const uint32_t pseudo_sum = sum_words(0xc6120001) + sum_words(0x64400002) + 6 + 60;
  boost::endian::store_big_u16(&packet[36], static_cast<uint16_t>(~complement_sum(pseudo_sum)));
  const std::vector<Bytes> restored_packets = restore_packets(packet, 0);
  ASSERT_EQ(restored_packets.size(), 1);
  EXPECT_EQ(restored_packets[0], packet);
}

TEST(OffloadedPacketTest, RefusesToSegmentAnUnknownProtocol) {
  EXPECT_THAT(restore_packets(wrap_in_ipv4(132, Bytes(300)), 100), testing::IsEmpty());
}

// The sanitizers judge the memory accesses.
TEST(OffloadedPacketTest, StaysInsideAnyBuffer) {
  SeededRandom random(1);
  const std::array originals{wrap_in_gre(make_tcp_packet(0, 0x10, 40, 0), 0),
                             make_udp_packet("[::1]:9", "[::2]:7", 90)};
  for (int round = 0; round < 50'000; ++round) {
    Bytes buffer = originals[round % 2];
    for (int count = 0; count < 3; ++count)
      buffer[random.generate_uint64() % buffer.size()] = static_cast<uint8_t>(random.generate_uint64() % 96);
    const Bytes truncated(buffer.begin(),
                          buffer.end() - static_cast<ptrdiff_t>(random.generate_uint64() % buffer.size()));
    for (const Bytes& packet : restore_packets(truncated, random.generate_uint64() % 3 * 7, round % 4)) {
      ASSERT_LE(packet.size(), truncated.size());
    }
  }
}

TEST(PacketTooBigTest, HasTheMtuTheStartOfThePacketAndValidChecksums) {
  Bytes packet = wrap_in_ipv4(ip_protocol_udp, Bytes(1600, 7));
  const Bytes error = make_packet_too_big(packet, 1500).value();
  EXPECT_EQ(read_ip_source(error), read_ip_destination(packet));
  EXPECT_EQ(read_ip_destination(error), read_ip_source(packet));
  EXPECT_EQ(complement_sum(sum_words(ByteView(error).first(20))), 0);
  EXPECT_EQ(complement_sum(sum_words(ByteView(error).subspan(20))), 0);
  EXPECT_EQ(boost::endian::load_big_u16(&error[20]), 0x0304);
  EXPECT_EQ(boost::endian::load_big_u32(&error[24]), 1500);
  EXPECT_TRUE(std::ranges::equal(ByteView(error).subspan(28), ByteView(packet).first(548)));
  // A later fragment.
  packet[7] = 1;
  EXPECT_FALSE(make_packet_too_big(packet, 1500));

  packet[0] = 0x60;
  packet[8] = 0x20;
  const Bytes ipv6_error = make_packet_too_big(packet, 1500).value();
  EXPECT_EQ(ipv6_error.size(), 1280);
  EXPECT_EQ(boost::endian::load_big_u16(&ipv6_error[40]), 0x0200);
  EXPECT_EQ(complement_sum(sum_words(ByteView(ipv6_error).subspan(8)) + 58 + 1240), 0);
  // A multicast source.
  packet[8] = 0xff;
  EXPECT_FALSE(make_packet_too_big(packet, 1500));
}

}  // namespace
}  // namespace stackbond
