#pragma once

#include <cstdint>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// What a thread's probes show of one router in one address family.
enum class PathState : uint8_t {
  // The thread announces no route, and no link probe has ever returned.
  unknown,
  // Even the link probes have stopped.
  down,
  // The router does not send the announced addresses here, or the host has lost its BGP sessions.
  unrouted,
  // Link probes return. No route is announced, or only since a moment.
  reachable,
  // Probes return, but the router is not in BIRD's default route, so its routes may never change.
  stale,
  // The probes of some flows never return, as with a dead member of a link aggregate.
  partial,
  up,
};

// How well a thread can exchange packets with the core, through its best router. A higher value is better.
enum class PathQuality : uint8_t {
  // No router carries IPv4.
  none,
  // IPv6 fails, a router with a BGP session drops some or all flows, or packets arrive only through another gateway.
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

  friend bool operator==(const ShardProbing&, const ShardProbing&) = default;
};

// The send times of the latest unbroken run of probes that one router has brought to this thread.
struct RouteReturns {
  // It is no_deadline while the probes do not return.
  TimePoint start_time = no_deadline;
  TimePoint last_time = distant_past;
};

// An interval in which the probes do not show that the core's packets for a shard have reached a running gateway.
struct ProbeGap {
  // It is distant_past for the time before the first returns.
  TimePoint start_time;
  TimePoint end_time;
  // Otherwise the thread has sent no probe in it.
  bool has_loss = false;
};

// A probe of another gateway that the core has sent here, like the packets of its shard.
struct ForeignProbe {
  ShardId shard_id{};
  uint64_t token = 0;
  uint64_t number = 0;
};

}  // namespace stackbond
