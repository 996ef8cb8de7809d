#pragma once

#include <vector>

#include "base/time.h"
#include "base/token_bucket.h"
#include "net/route_query.h"

namespace stackbond {

// Remembers the Ethernet link of each frequently used UDP flow, and follows the kernel's tables.
class NextHopCache {
 public:
  struct Entry {
    NextHop next_hop;
    std::optional<EthernetLink> link;
    TimePoint expiry_time = distant_past;
  };

  // Uses the network namespace of the constructing thread. Throws std::system_error.
  NextHopCache();

  // Applies the changes that the kernel has reported. Call it before each batch of find_entry().
  void read_changes();
  // Returns null if the flow is new or has no Ethernet link. Otherwise the entry has a link, and is valid until the
  // next call.
  const Entry* find_entry(const DatagramPath& path, TimePoint now);

 private:
  // Returns the new state of the flow's slot.
  uint64_t resolve_flow(const DatagramPath& path);

  RouteQuery query_;
  NetlinkSocket route_monitor_;
  // A direct-mapped table. The upper 48 bits are those of the flow's hash, and the rest is its state.
  std::vector<uint64_t> slots_;
  std::vector<Entry> entries_;
  TokenBucket lookup_budget_;
};

}  // namespace stackbond
