#include "wire/path_probe.h"

#include <algorithm>

#include "wire/ip_packet.h"

namespace stackbond {

ByteView encode_path_probe(const PathProbe& probe, std::array<uint8_t, max_packet_size>& buffer) {
  const MutableByteView packet = MutableByteView(buffer).first(probe.size);
  std::ranges::fill(packet, 0);
  const size_t udp_offset = probe.destination.is_ipv4() ? ipv4_header_size : ipv6_header_size;
  ByteWriter writer(packet);
  write_udp_headers({probe.source, {probe.destination, path_probe_port}}, packet.size() - udp_offset, std::nullopt,
                    writer);
  writer.write(path_probe_marker);
  writer.write(probe.token);
  writer.write(probe.shard_id);
  writer.write(probe.number);
  // The rest of the payload is zero.
  complete_checksum(packet.first(writer.size()).subspan(udp_offset), udp_checksum_offset);
  return packet;
}

std::optional<PathProbe> parse_path_probe(ByteView packet) {
  if (packet.size() < min_path_probe_size || packet.size() > max_packet_size) return std::nullopt;
  const bool is_ipv4 = packet[0] == 0x45;
  if ((!is_ipv4 && packet[0] >> 4 != 6) || packet[is_ipv4 ? 9 : 6] != ip_protocol_udp) return std::nullopt;
  ByteReader reader(packet.subspan(is_ipv4 ? ipv4_header_size : ipv6_header_size));
  const auto source_port = reader.read<uint16_t>();
  if (reader.read<uint16_t>() != path_probe_port) return std::nullopt;
  reader.read<uint32_t>();
  if (reader.read<uint64_t>() != path_probe_marker) return std::nullopt;
  return PathProbe{read_ip_destination(packet).value(),
                   reader.read<uint64_t>(),
                   reader.read<uint32_t>(),
                   reader.read<uint64_t>(),
                   {read_ip_source(packet).value(), source_port},
                   static_cast<uint16_t>(packet.size())};
}

}  // namespace stackbond
