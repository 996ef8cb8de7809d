#include "lab/live/nat.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include "base/random.h"

namespace stackbond::lab {
namespace {

constexpr size_t segment_size = 40;

uint32_t sum_words(ByteView bytes) {
  uint32_t sum = 0;
  for (size_t offset = 0; offset < bytes.size(); offset += 2) sum += boost::endian::load_big_u16(&bytes[offset]);
  return sum % 0xffff;
}

// Both return 0 for a correct checksum.
uint32_t sum_header(ByteView packet) { return sum_words(packet.first(20)); }
uint32_t sum_segment(ByteView packet) { return (sum_words(packet.subspan(12)) + packet[9] + segment_size) % 0xffff; }

Bytes make_packet(uint8_t protocol, SeededRandom& random) {
  Bytes packet(20 + segment_size);
  random.fill_bytes(std::span(packet).subspan(12));
  packet[0] = 0x45;
  packet[9] = protocol;
  boost::endian::store_big_u16(&packet[10], static_cast<uint16_t>(~sum_header(packet)));
  uint8_t* checksum = &packet[protocol == IPPROTO_UDP ? 26 : 36];
  boost::endian::store_big_u16(checksum, 0);
  boost::endian::store_big_u16(checksum, static_cast<uint16_t>(~sum_segment(packet)));
  return packet;
}

TEST(NatTest, TranslationKeepsChecksumsValidAndIsReversible) {
  SeededRandom random(1);
  for (int index = 0; index < 2000; ++index) {
    const PacketEnd end = index % 2 == 0 ? PacketEnd::source : PacketEnd::destination;
    const Bytes original = make_packet(index % 4 < 2 ? IPPROTO_UDP : IPPROTO_TCP, random);
    const auto address = static_cast<uint32_t>(random.generate_uint64());
    Bytes packet = original;
    translate_packet(packet, end, address, 0x0100);
    ASSERT_EQ(read_ipv4_address(packet, end), address);
    const size_t port_offset = end == PacketEnd::source ? 20 : 22;
    ASSERT_EQ(packet[port_offset], original[port_offset] ^ 1);
    ASSERT_EQ(sum_header(packet), 0);
    ASSERT_EQ(sum_segment(packet), 0);
    translate_packet(packet, end, read_ipv4_address(original, end).value_or(0), 0x0100);
    ASSERT_EQ(packet, original);
  }
}

TEST(NatTest, RejectsOtherVersionsAndTruncatedHeaders) {
  EXPECT_EQ(read_ipv4_address(Bytes(40, 0x60), PacketEnd::source), std::nullopt);
  EXPECT_EQ(read_ipv4_address(Bytes(20, 0x46), PacketEnd::source), std::nullopt);
}

}  // namespace
}  // namespace stackbond::lab
