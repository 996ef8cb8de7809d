#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// The *voters* of a shard's lease are the holder, the standby and the witnesses that its record names. A *quorum* is
// more than half of them, or the holder, the standby and one witness. The holder needs the grants of a quorum, and a
// successor waits until no quorum has grants that are still valid. model/shard_lease.pml checks these rules.
//
// Returns the latest time that the times of a whole quorum are at or after. `lease` is a ledger::ShardRecord or a
// ledger::ShardLease.
template <typename Lease, typename TimeFunction>
TimePoint find_quorum_time(const Lease& lease, TimePoint standby_time, const TimeFunction& get_witness_time) {
  absl::InlinedVector<TimePoint, 32> times{no_deadline};
  TimePoint latest_witness_time = distant_past;
  for (const uint32_t id : lease.witness_ids()) {
    latest_witness_time =
        std::max(latest_witness_time, times.emplace_back(get_witness_time(static_cast<ServerId>(id))));
  }
  if (lease.standby_id() != 0) times.push_back(standby_time);
  auto* const median = times.begin() + (times.size() - 1) / 2;
  std::nth_element(times.begin(), median, times.end());
  return lease.standby_id() != 0 ? std::max(*median, std::min(standby_time, latest_witness_time)) : *median;
}

}  // namespace stackbond
