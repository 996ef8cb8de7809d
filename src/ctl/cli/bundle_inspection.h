#pragma once

#include "ctl/cli/group_view.h"

namespace stackbond::ctl {

// Returns the JSON object of `show bundle`, and the warnings. The rates are averages over `sample_duration`, for which
// it blocks if the bundle has an owner. It does not use the ledger, and is thread-safe.
Report inspect_bundle(const Context& context, const GroupView& group, const Subscriber& subscriber,
                      Duration sample_duration);

Json describe_direction(const management::DirectionCounters& counters);

inline double compute_mbps(uint64_t first_bytes, uint64_t second_bytes, Duration duration) {
  // A counter that falls has started again.
  return second_bytes < first_bytes ? 0 : 8e-6 * static_cast<double>(second_bytes - first_bytes) / to_seconds(duration);
}

}  // namespace stackbond::ctl
