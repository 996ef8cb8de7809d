#pragma once

// The frames that cross between zones. Each is an OffloadHeader and an Ethernet frame with an IPv4 packet, which may
// stand for several TCP or UDP segments. No I/O.

#include <functional>
#include <vector>

#include "base/bytes.h"

namespace stackbond::lab {

// Returns the bytes of the IP packets that `frame` stands for.
size_t count_frame_bytes(ByteView frame);

// Calls `is_lost` once for each packet of `frame`, and returns one frame for each run of remaining packets. Their
// destination is the Ethernet address of the fabric host that has the packet's destination address.
std::vector<Bytes> forward_zone_frame(ByteView frame, const std::function<bool()>& is_lost);

}  // namespace stackbond::lab
