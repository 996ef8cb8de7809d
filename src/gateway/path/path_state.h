#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// How well a thread can exchange packets with the core, through its best router. A higher value is better.
enum class PathQuality : uint8_t {
  // No router carries IPv4.
  none,
  // No router carries IPv6, or each drops some flows.
  degraded,
  full,
};

// Whether a thread probes the addresses of a shard's blocks, which the core routes like the subscribers' packets.
enum class BlockProbing : uint8_t {
  none,
  // In every round. The core may send them to another gateway.
  watched,
  // The thread announces the blocks as their holder.
  held,
};

struct ShardProbing {
  // The thread announces list_standby_probe_prefixes().
  bool has_standby_route = false;
  BlockProbing blocks = BlockProbing::none;
};

// The send times of the latest unbroken run of probes that one router has brought to this thread.
struct RouteReturns {
  // It is no_deadline while the probes do not return.
  TimePoint start_time = no_deadline;
  TimePoint last_time = distant_past;
};

// A probe of another gateway that the core has sent here, like the packets of its shard.
struct ForeignProbe {
  ShardId shard_id{};
  uint64_t token = 0;
  uint64_t number = 0;
};

}  // namespace stackbond
