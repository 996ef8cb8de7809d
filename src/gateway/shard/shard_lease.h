#pragma once

// The rules of a shard's lease. model/shard_lease.pml checks their safety, and model/shard_sides.pml that they leave
// the shard to the side with the ledger's quorum.
//
// The holder has a lease while two thirds of the record's *witnesses* grant it, or while the record's *fallback* does.
// A successor commits first. It serves once over a third of the witnesses follow it, and both kinds of grant have
// expired.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/ids.h"
#include "base/time.h"
#include "ledger/records.pb.h"

namespace stackbond {

constexpr size_t get_witness_quorum(size_t witness_count) { return (2 * witness_count + 2) / 3; }

// Returns the latest time that the times of a quorum of the witnesses are at or after, or distant_past without
// witnesses. `lease` is a ledger::ShardRecord or a ledger::ShardLease.
template <typename Lease, typename TimeFunction>
TimePoint find_quorum_time(const Lease& lease, const TimeFunction& get_witness_time) {
  absl::InlinedVector<TimePoint, 32> times;
  for (const uint32_t id : lease.witness_ids()) times.push_back(get_witness_time(static_cast<ServerId>(id)));
  if (times.empty()) return distant_past;
  auto* const earliest = times.end() - get_witness_quorum(times.size());
  std::nth_element(times.begin(), earliest, times.end());
  return *earliest;
}

// The part of a shard's record that defines its lease.
struct Voters {
  static Voters from_record(const ledger::ShardRecord& record);
  void write_to(ledger::ShardRecord& record) const;

  // In ascending order.
  std::vector<ServerId> witness_ids;
  ledger::LeaseFallback fallback{};

  friend bool operator==(const Voters&, const Voters&) = default;
};

// The group as one gateway thread sees it. Each list is in ascending order.
struct GroupReach {
  // The servers that should be witnesses, and those of them that are not evicted.
  std::span<const ServerId> registered_ids;
  std::span<const ServerId> member_ids;
  std::span<const ServerId> responsive_ids;
  size_t gateway_count = 0;

  // Returns whether over a third of `ids` respond, or there are none.
  [[nodiscard]] bool reaches_over_a_third(std::span<const ServerId> ids) const;
  // Returns whether enough of `ids` respond to grant a lease.
  [[nodiscard]] bool reaches_quorum(std::span<const ServerId> ids) const;
};

// Returns the voters of a new tenure. Any side with over a third of the witnesses can take over.
// The ledger votes only while too few respond, because it makes a takeover wait for a whole lease.
Voters select_initial_voters(const GroupReach& reach);
// Returns the voters that a holder should have. One outside the serving side has no witnesses, because a successor
// could not reach enough of them.
Voters select_voters(const GroupReach& reach);
// Returns whether this gateway is on the serving side, and could see the end of the lease of `voters`.
bool can_take_over(const Voters& voters, const GroupReach& reach);

}  // namespace stackbond
