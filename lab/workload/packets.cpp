#include "lab/workload/packets.h"

#ifdef __x86_64__
// Selects the widest vector instructions at run time.
#include <xxh_x86dispatch.h>
#else
#include <xxhash.h>
#endif

#include "base/internet_checksum.h"
#include "base/random.h"
#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

using boost::endian::load_big_u16;
using boost::endian::store_big_u16;

// 198.18.0.1.
constexpr uint32_t core_address = 0xc6120001;
constexpr uint16_t first_site_port = 40000;
constexpr uint16_t first_core_port = 9000;
constexpr uint8_t ipv4_without_options = 0x45;
constexpr uint8_t time_to_live = 64;
constexpr uint8_t tcp_protocol = 6;
constexpr uint8_t udp_protocol = 17;

constexpr size_t ip_identification_offset = 4;
constexpr size_t ip_protocol_offset = 9;
constexpr size_t ip_checksum_offset = 10;
constexpr size_t ip_source_offset = 12;
constexpr size_t ip_header_size = 20;
constexpr size_t udp_payload_offset = 28;
constexpr size_t tcp_checksum_offset = 36;
constexpr size_t tcp_urgent_pointer_offset = 38;

// Each payload is a slice of this table, at an offset that depends on the packet.
constexpr size_t payload_offset_count = 4096;
ByteView get_payload_table() {
  static const auto table = SeededRandom(0).generate_array<payload_offset_count + max_packet_size>();
  return table;
}

// Writes a 16-bit field and updates the checksum that covers it, as in RFC 1624.
void replace_field(MutableByteView packet, size_t offset, uint16_t value, size_t checksum_offset) {
  const auto read_complement = [&](size_t position) { return 0xffffU - load_big_u16(&packet[position]); };
  store_big_u16(&packet[checksum_offset],
                complement_sum(read_complement(checksum_offset) + read_complement(offset) + value));
  store_big_u16(&packet[offset], value);
}

bool is_ipv6_packet(ByteView packet) { return packet.size() >= min_ipv6_packet_size && packet[0] >> 4 == 6; }

// Fills the rest of the packet.
void write_udp_datagram(const UdpPacketFields& fields, ByteWriter& writer) {
  const bool is_up = fields.direction == Direction::up;
  const auto site_port = static_cast<uint16_t>(first_site_port + fields.flow);
  const auto core_port = static_cast<uint16_t>(first_core_port + fields.flow);
  const auto size = static_cast<uint16_t>(writer.get_remaining_size());
  writer.write(is_up ? site_port : core_port);
  writer.write(is_up ? core_port : site_port);
  writer.write(size);
  // No UDP checksum: the checker's digest covers the payload.
  writer.write<uint16_t>(0);
  writer.write(fields.id);
  const size_t offset = mix_bits(uint64_t{fields.site_address} << 32 | fields.id) % payload_offset_count;
  writer.write_bytes(get_payload_table().subspan(offset, writer.get_remaining_size()));
}

}  // namespace

void write_udp_packet(const UdpPacketFields& fields, MutableByteView packet) {
  constexpr uint16_t dont_fragment_flag = 0x4000;
  const bool is_up = fields.direction == Direction::up;
  ByteWriter writer(packet);
  writer.write(ipv4_without_options);
  writer.write<uint8_t>(0);
  writer.write(static_cast<uint16_t>(packet.size()));
  writer.write<uint16_t>(0);
  writer.write(dont_fragment_flag);
  writer.write(time_to_live);
  writer.write(udp_protocol);
  // Reading the header back for its checksum would wait for all earlier stores.
  writer.write(complement_sum((ipv4_without_options << 8) + static_cast<uint32_t>(packet.size()) + dont_fragment_flag +
                              (time_to_live << 8 | udp_protocol) + sum_words(fields.site_address) +
                              sum_words(core_address)));
  writer.write(is_up ? fields.site_address : core_address);
  writer.write(is_up ? core_address : fields.site_address);
  write_udp_datagram(fields, writer);
}

void write_ipv6_udp_packet(const UdpPacketFields& fields, const IpAddress& site_address, MutableByteView packet) {
  static const IpAddress core_ipv6_address = IpAddress::parse("2001:db8:ffff::1").value();
  const bool is_up = fields.direction == Direction::up;
  ByteWriter writer(packet);
  writer.write(uint32_t{6} << 28);
  writer.write(static_cast<uint16_t>(packet.size() - ipv6_header_size));
  writer.write(udp_protocol);
  writer.write(time_to_live);
  writer.write_bytes((is_up ? site_address : core_ipv6_address).bytes);
  writer.write_bytes((is_up ? core_ipv6_address : site_address).bytes);
  write_udp_datagram(fields, writer);
}

UdpPacketFields read_udp_packet_fields(Direction direction, ByteView packet) {
  const bool is_up = direction == Direction::up;
  return {direction, boost::endian::load_big_u32(&packet[ip_source_offset + (is_up ? 0 : 4)]),
          static_cast<uint8_t>(load_big_u16(&packet[ip_header_size + (is_up ? 0 : 2)]) - first_site_port),
          read_packet_id(packet)};
}

bool is_tcp_packet(ByteView packet) {
  return packet.size() >= min_packet_size && packet[0] == ipv4_without_options &&
         packet[ip_protocol_offset] == tcp_protocol;
}

void write_tcp_packet_id(uint32_t id, MutableByteView packet) {
  replace_field(packet, ip_identification_offset, static_cast<uint16_t>(id), ip_checksum_offset);
  replace_field(packet, tcp_urgent_pointer_offset, static_cast<uint16_t>(id >> 16), tcp_checksum_offset);
}

uint32_t read_packet_id(ByteView packet) {
  if (packet.size() < min_packet_size) return UINT32_MAX;
  if (is_ipv6_packet(packet)) return boost::endian::load_big_u32(&packet[ipv6_and_udp_header_size]);
  if (!is_tcp_packet(packet)) return boost::endian::load_big_u32(&packet[udp_payload_offset]);
  return uint32_t{load_big_u16(&packet[tcp_urgent_pointer_offset])} << 16 |
         load_big_u16(&packet[ip_identification_offset]);
}

PacketSummary summarize_packet(ByteView packet) {
  PacketSummary summary{.id = read_packet_id(packet), .size = static_cast<uint16_t>(packet.size())};
  if (packet.size() < min_packet_size) return summary;
  // A queue may set the ECN bits, which also changes IPv4's header checksum.
  const bool is_ipv6 = is_ipv6_packet(packet);
  const uint64_t ecn_mask = uint64_t{3} << (is_ipv6 ? 52 : 48);
  const uint64_t seed = mix_bits(boost::endian::load_big_u64(packet.data()) & ~ecn_mask) + load_big_u16(&packet[8]);
  const ByteView rest = packet.subspan(is_ipv6 ? ip_checksum_offset : ip_source_offset);
  summary.digest = static_cast<uint32_t>(XXH3_64bits(rest.data(), rest.size()) ^ mix_bits(seed));
  return summary;
}

}  // namespace stackbond::lab
