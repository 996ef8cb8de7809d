#pragma once

#include <absl/container/flat_hash_map.h>

#include "operations/group_view.h"

namespace stackbond::ctl {

struct BundleTotals {
  uint64_t owner_incarnation = 0;
  uint64_t down_bytes = 0;
  uint64_t up_bytes = 0;
  uint64_t delivered_packets = 0;
  uint64_t lost_packets = 0;
  uint64_t queue_dropped_packets = 0;
  // How much older than the sample `down_bytes` is.
  Duration down_age{};
};

// The counters of a whole group at one time.
struct GroupSample {
  TimePoint time;
  // The results of describe_servers() and describe_gateways().
  Json servers;
  Json gateways;
  // The shards whose gateway has answered. The members below cover only those.
  std::set<uint32_t> shard_ids;
  // Sums over all bundles.
  management::BundleScan totals;
  // The bundles that have an owner or any counter. Without an owner, owner_incarnation is 0.
  absl::flat_hash_map<BundleId, BundleTotals> bundles;
  std::vector<std::string> warnings;
};

// Queries every server and gateway. It does not use the ledger, and is thread-safe.
GroupSample take_group_sample(const Context& context, const GroupView& group);

// Returns the rates between two samples: "total", "servers", "gateways", and as "bundles" the `max_count` bundles with
// the highest `sort_key`, which is "down_mbps", "up_mbps", "lost_pps" or "dropped_pps". The rates cover the
// "measured_shards" that both samples have, of "total_shards". They are null if that is none.
Json describe_activity(const GroupView& group, const GroupSample& first, const GroupSample& second, size_t max_count,
                       const std::string& sort_key);

// Adds the keys "name" and "owner" to each object of `rows`, by its "id".
void add_bundle_names(LedgerClient& client, const GroupView& group, Json& rows);

}  // namespace stackbond::ctl
