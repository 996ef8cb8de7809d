#pragma once

#include <absl/hash/hash.h>

#include <future>
#include <vector>

#include "base/time.h"
#include "base/token_bucket.h"
#include "net/route_query.h"

namespace stackbond {

inline uint64_t hash_path(const DatagramPath& path) { return absl::HashOf(path.local, path.remote); }

// Remembers the Ethernet link of each frequently used UDP flow, and follows the kernel's tables.
class NextHopCache {
 public:
  struct Entry {
    NextHop next_hop;
    std::optional<EthernetLink> link;
  };

  // Uses the network namespace of the constructing thread. Throws std::system_error.
  NextHopCache();

  // Applies the changes that the kernel has reported. Call it before each batch of find_entry().
  void read_changes(TimePoint now);
  void prefetch_entry(const DatagramPath& path) const;
  // Returns null if the flow is new or has no Ethernet link. Otherwise the entry has a link, and is valid until the
  // next call.
  const Entry* find_entry(const DatagramPath& path, TimePoint now);

 private:
  void refresh_links(TimePoint now);
  // Returns the slot of the flow with `hash`, or the one that it should take.
  uint64_t& find_slot(uint64_t hash);
  // Returns the new state of the flow's slot.
  uint64_t resolve_flow(const DatagramPath& path);

  RouteQuery route_query_;
  RouteQuery link_query_;
  NetlinkSocket route_monitor_;
  // A set-associative table. The upper 48 bits are those of the flow's hash, and the rest is its state.
  std::vector<uint64_t> slots_;
  std::vector<Entry> entries_;
  TokenBucket lookup_budget_;
  TimePoint next_refresh_time_ = no_deadline;
  // A change was reported after the start of the query.
  bool are_queried_links_outdated_ = false;
  // The links of the first entries. Another thread reads them, because that takes the kernel's RTNL lock, which any
  // process can hold for hundreds of milliseconds.
  std::future<std::vector<std::optional<EthernetLink>>> queried_links_;
};

}  // namespace stackbond
