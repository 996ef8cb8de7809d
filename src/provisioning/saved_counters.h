#pragma once

// A gateway's counters can fall back to the ledger's checkpoint in a failure. A total is therefore reported only once
// the checkpoint has it.

#include "provisioning/group_records.h"
#include "provisioning/usage_snapshots.h"

namespace stackbond {

// Reads the counters of `bundle_ids`, and has `gateway` save them. Those that it has not saved after `timeout` keep
// their saved_usage or is_checkpoint_unknown. Those that it stops serving before then are omitted. A failure adds to
// `warnings`.
OptionalResponse query_saved_counters(const QueryOptions& options, const QueryTarget& gateway,
                                      const std::vector<BundleId>& bundle_ids, Duration timeout,
                                      std::vector<std::string>& warnings);

inline bool is_saved(const management::BundleCounters& counters) {
  return !counters.has_saved_usage() && !counters.is_checkpoint_unknown();
}

provisioning::UsageTotals get_saved_usage(const management::BundleCounters& counters);

}  // namespace stackbond
