#pragma once

#include "ctl/cli/group_view.h"

namespace stackbond::ctl {

// Returns the JSON object of `show bundle`, and the warnings. It does not use the ledger, and is thread-safe.
Report inspect_bundle(const Context& context, const GroupView& group, const Subscriber& subscriber);

Json describe_direction(const management::DirectionCounters& counters);

}  // namespace stackbond::ctl
