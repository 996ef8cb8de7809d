#pragma once

#include "base/bytes.h"

namespace stackbond {

struct FlowIdentity {
  // A hash of the addresses, the protocol and the ports. It is 0 for anything but IPv4 and IPv6.
  uint64_t hash = 0;
  // The packet is TCP, or UDP with the port of QUIC, so its sender has congestion control.
  bool is_responsive = false;
  bool is_tcp = false;
  // Its sender measures the round trip by the packet's acknowledgement: it is responsive and no mere acknowledgement.
  bool is_timed = false;
  // The packet has the code point for Expedited Forwarding (RFC 3246), as a call does.
  bool is_expedited = false;
};

FlowIdentity identify_flow(ByteView packet);

bool is_tcp_segment(ByteView packet);

// Sets the ECN field to Congestion Experienced. Returns false and changes nothing if `packet` is not ECN-capable.
bool mark_congestion(MutableByteView packet);

}  // namespace stackbond
