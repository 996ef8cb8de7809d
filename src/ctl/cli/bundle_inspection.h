#pragma once

#include "ctl/cli/holder_retry.h"

namespace stackbond::ctl {

struct BundleInspection {
  // The JSON object of `show bundle`, and the warnings.
  Report report;
  HolderQueryResult holder_result = HolderQueryResult::complete;
};

// It does not use the ledger, and is thread-safe.
BundleInspection inspect_bundle(const Context& context, const GroupView& group, const Subscriber& subscriber);

Json describe_direction(const management::DirectionCounters& counters);

}  // namespace stackbond::ctl
