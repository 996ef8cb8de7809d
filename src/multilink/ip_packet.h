#pragma once

#include "base/bytes.h"

namespace stackbond {

struct FlowIdentity {
  // A hash of the addresses, the protocol and the ports. It is 0 for anything but IPv4 and IPv6.
  uint64_t hash = 0;
  bool is_tcp = false;
  // The packet is a SYN of TCP, or has the long header of QUIC, on any port.
  bool is_handshake = false;
  // A sender with congestion control would measure the round trip by the packet: it is no mere acknowledgement.
  bool is_timed = false;
  // The packet has the code point for Expedited Forwarding (RFC 3246), as a call does.
  bool is_expedited = false;
  // The packet is an IP fragment without ports, so `hash` need not be that of its flow.
  bool is_unmatched_fragment = false;
  // Of an IP fragment, a hash of the addresses and the datagram's identification. The hash is 0 for any other packet.
  uint32_t identification = 0;
  uint64_t fragment_address_hash = 0;
};

// Voice codecs send packets of these sizes, including the headers of a tunnel.
inline constexpr size_t min_voice_packet_size = 100;
inline constexpr size_t max_voice_packet_size = 500;

inline bool is_voice_packet(const FlowIdentity& flow, size_t size) {
  return flow.is_expedited || (!flow.is_tcp && size >= min_voice_packet_size && size <= max_voice_packet_size);
}

// FlowClassifier also finds the flow of an IP fragment without ports.
FlowIdentity identify_flow(ByteView packet);
// Returns a hash of the source and the destination address, or 0 for anything but IPv4 and IPv6.
uint64_t hash_address_pair(ByteView packet);

// Returns false for most packets that are no IP fragments, and takes less time than identify_flow().
inline bool may_be_ip_fragment(ByteView packet) {
  if (packet.size() < 8) return false;
  return packet[0] >> 4 == 4 ? ((packet[6] & 0x3f) | packet[7]) != 0 : packet[6] != 6 && packet[6] != 17;
}

bool is_tcp_segment(ByteView packet);

// Sets the ECN field to Congestion Experienced. Returns false and changes nothing if `packet` is not ECN-capable.
bool mark_congestion(MutableByteView packet);

}  // namespace stackbond
