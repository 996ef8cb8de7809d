#pragma once

// The headers of IPv4, IPv6 and UDP.

#include <optional>

#include "base/address.h"

namespace stackbond {

inline constexpr size_t ipv4_header_size = 20;
inline constexpr size_t ipv6_header_size = 40;
inline constexpr size_t ipv4_checksum_offset = 10;
inline constexpr size_t udp_checksum_offset = 6;
inline constexpr uint8_t ip_protocol_udp = 17;

// These return nothing if `packet` does not start with an IP header.
inline std::optional<IpAddress> read_ip_address(ByteView packet, size_t ipv4_offset, size_t ipv6_offset) {
  if (packet.size() >= ipv4_header_size && packet[0] >> 4 == 4) {
    return IpAddress::from_ipv4(boost::endian::load_big_u32(&packet[ipv4_offset]));
  }
  if (packet.size() < ipv6_header_size || packet[0] >> 4 != 6) return std::nullopt;
  return IpAddress::from_bytes(packet.subspan(ipv6_offset, 16));
}
inline std::optional<IpAddress> read_ip_source(ByteView packet) { return read_ip_address(packet, 12, 8); }
inline std::optional<IpAddress> read_ip_destination(ByteView packet) { return read_ip_address(packet, 16, 24); }

// Returns the DSCP and the ECN field. `packet` starts with an IP header.
inline uint8_t read_traffic_class(ByteView packet) {
  return packet[0] >> 4 == 4 ? packet[1] : static_cast<uint8_t>(boost::endian::load_big_u16(packet.data()) >> 4);
}

// Writes the IP and the UDP header. `udp_size` includes the latter, whose checksum field gets the sum of the
// pseudo-header. Without `identification`, routers may not fragment an IPv4 datagram.
void write_udp_headers(const DatagramPath& path, size_t udp_size, std::optional<uint16_t> identification,
                       ByteWriter& writer);

// Returns the ICMP error that tells the source of `packet` that its destination takes at most `mtu` bytes, or nothing
// if RFC 1812 or RFC 4443 forbids one. The error comes from that destination, whose address passes a reverse path
// check. `packet` has over 1,280 bytes.
std::optional<Bytes> make_packet_too_big(ByteView packet, uint16_t mtu);

// Completes the checksum of a TCP or UDP `segment` whose checksum field has the sum of the pseudo-header.
void complete_checksum(MutableByteView segment, size_t checksum_offset);

}  // namespace stackbond
