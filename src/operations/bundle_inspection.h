#pragma once

#include "operations/holder_retry.h"

namespace stackbond::ctl {

// Returns the JSON object of `show bundle`, and the warnings. It waits up to `handover_timeout` for a shard that moves.
// It does not use `context.ledger`, and is thread-safe.
Report inspect_bundle(const Context& context, const std::function<GroupView()>& read_group,
                      const Subscriber& subscriber, Duration handover_timeout);

Json describe_direction(const management::DirectionCounters& counters);

}  // namespace stackbond::ctl
