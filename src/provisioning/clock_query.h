#pragma once

#include "provisioning/group_clock.h"
#include "provisioning/group_records.h"

namespace stackbond {

// Compares the local clock with those of the servers that answer.
GroupClock query_group_clock(LedgerClient& client, const QueryOptions& options);
// The same for the `responses` of `targets`, which were queried at the local `request_time`.
GroupClock compare_server_clocks(const std::vector<QueryTarget>& targets,
                                 const std::vector<OptionalResponse>& responses, WallTime request_time);

}  // namespace stackbond
