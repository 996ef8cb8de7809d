#pragma once

// The subscriber packets that a workload offers. Each carries the identifier by which the checker follows it.

#include "base/address.h"
#include "lab/checker/events.h"

namespace stackbond::lab {

inline constexpr size_t min_packet_size = 40;
inline constexpr size_t min_ipv6_packet_size = 52;

struct UdpPacketFields {
  Direction direction{};
  // In host byte order.
  uint32_t site_address = 0;
  uint8_t flow = 0;
  uint32_t id = 0;
};

// Fills `packet`, of min_packet_size to max_packet_size bytes, with an IPv4/UDP packet between a site and the core.
void write_udp_packet(const UdpPacketFields& fields, MutableByteView packet);
// The same with IPv6 and at least min_ipv6_packet_size bytes. `site_address` replaces that of `fields`.
void write_ipv6_udp_packet(const UdpPacketFields& fields, const IpAddress& site_address, MutableByteView packet);
// The inverse of write_udp_packet(). Any other packet of at least min_packet_size bytes gives arbitrary fields.
UdpPacketFields read_udp_packet_fields(Direction direction, ByteView packet);

// True for an IPv4/TCP packet without IP options.
bool is_tcp_packet(ByteView packet);
// Puts `id` into two fields that the receiving kernel ignores, the IP identification and the urgent pointer, and
// updates both checksums.
void write_tcp_packet_id(uint32_t id, MutableByteView packet);

// Returns UINT32_MAX for a packet that is too short.
uint32_t read_packet_id(ByteView packet);
PacketSummary summarize_packet(ByteView packet);

}  // namespace stackbond::lab
