#include "wire/path_probe.h"

#include "wire/ip_packet.h"

namespace stackbond {

std::array<uint8_t, max_packet_size> encode_path_probe(const PathProbe& probe) {
  IpAddress source = probe.source.value_or(probe.address);
  if (!probe.source) source.bytes.back() ^= 1;
  std::array<uint8_t, max_packet_size> packet{};
  const size_t udp_offset = source.is_ipv4() ? ipv4_header_size : ipv6_header_size;
  const size_t udp_size = packet.size() - udp_offset;
  ByteWriter writer(packet);
  write_udp_headers({{source, path_probe_port}, {probe.address, path_probe_port}}, udp_size, std::nullopt, writer);
  writer.write(probe.token);
  writer.write(probe.shard_id);
  writer.write(probe.number);
  // The rest of the payload is zero.
  complete_checksum(MutableByteView(packet).first(writer.size()).subspan(udp_offset), udp_checksum_offset);
  return packet;
}

std::optional<PathProbe> parse_path_probe(ByteView packet) {
  if (packet.size() != max_packet_size) return std::nullopt;
  const bool is_ipv4 = packet[0] == 0x45;
  if (!is_ipv4 && packet[0] >> 4 != 6) return std::nullopt;
  ByteReader reader(packet.subspan(is_ipv4 ? ipv4_header_size : ipv6_header_size));
  if (reader.read<uint32_t>() != path_probe_port * 0x10001U || packet[is_ipv4 ? 9 : 6] != ip_protocol_udp) {
    return std::nullopt;
  }
  reader.read<uint32_t>();
  return PathProbe{read_ip_destination(packet).value(), reader.read<uint64_t>(), reader.read<uint32_t>(),
                   reader.read<uint64_t>()};
}

std::optional<uint64_t> read_quoted_probe_token(ByteView packet) {
  constexpr uint8_t icmp_protocol_number = 1;
  constexpr size_t udp_offset = ipv4_header_size + 8 + ipv4_header_size;
  if (packet.size() < udp_offset + 16 || packet[0] != 0x45 || packet[9] != icmp_protocol_number) return std::nullopt;
  ByteReader reader(packet.subspan(udp_offset));
  if (reader.read<uint32_t>() != path_probe_port * 0x10001U) return std::nullopt;
  reader.read<uint32_t>();
  return reader.read<uint64_t>();
}

}  // namespace stackbond
