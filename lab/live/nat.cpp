#include "lab/live/nat.h"

#include <netinet/in.h>

namespace stackbond::lab {
namespace {

using boost::endian::load_big_u16;
using boost::endian::store_big_u16;

constexpr size_t min_header_size = 20;
constexpr size_t fragment_field_offset = 6;
constexpr size_t protocol_offset = 9;
constexpr size_t header_checksum_offset = 10;
constexpr size_t udp_checksum_offset = 6;
constexpr size_t tcp_checksum_offset = 16;

size_t get_header_size(ByteView packet) { return size_t{packet[0] & 0x0fU} * 4; }
size_t get_address_offset(PacketEnd end) { return end == PacketEnd::source ? 12 : 16; }

// Stores `value` and returns the change of the one's complement sum (RFC 1624).
uint32_t replace_word(uint8_t& field, uint16_t value) {
  const uint32_t change = static_cast<uint16_t>(~load_big_u16(&field)) + uint32_t{value};
  store_big_u16(&field, value);
  return change;
}

// Writes 0xffff instead of the equivalent 0, which means "no checksum" in UDP.
void update_checksum(uint8_t& field, uint32_t change) {
  const uint32_t sum = (static_cast<uint16_t>(~load_big_u16(&field)) + change) % 0xffff;
  store_big_u16(&field, static_cast<uint16_t>(~sum));
}

}  // namespace

std::optional<uint32_t> read_ipv4_address(ByteView packet, PacketEnd end) {
  if (packet.size() < min_header_size || packet[0] >> 4 != 4 || get_header_size(packet) > packet.size()) return {};
  return boost::endian::load_big_u32(&packet[get_address_offset(end)]);
}

void translate_packet(MutableByteView packet, PacketEnd end, uint32_t address, uint16_t port_mask) {
  const size_t address_offset = get_address_offset(end);
  uint32_t change = replace_word(packet[address_offset], static_cast<uint16_t>(address >> 16));
  change += replace_word(packet[address_offset + 2], static_cast<uint16_t>(address));
  update_checksum(packet[header_checksum_offset], change);

  const bool is_first_fragment = (load_big_u16(&packet[fragment_field_offset]) & 0x1fff) == 0;
  const bool is_udp = packet[protocol_offset] == IPPROTO_UDP;
  if (!is_first_fragment || (!is_udp && packet[protocol_offset] != IPPROTO_TCP)) return;
  const MutableByteView segment = packet.subspan(get_header_size(packet));
  const size_t checksum_offset = is_udp ? udp_checksum_offset : tcp_checksum_offset;
  if (segment.size() < checksum_offset + 2) return;

  uint8_t& port = segment[end == PacketEnd::source ? 0 : 2];
  change += replace_word(port, load_big_u16(&port) ^ port_mask);
  if (!is_udp || load_big_u16(&segment[checksum_offset]) != 0) update_checksum(segment[checksum_offset], change);
}

}  // namespace stackbond::lab
