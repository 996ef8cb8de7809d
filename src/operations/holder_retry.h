#pragma once

// During a handover, the holder that a GroupView names may no longer, or not yet, serve the shard.

#include <functional>

#include "operations/group_view.h"

namespace stackbond::ctl {

// Covers a handover that is aborted, and a takeover.
inline constexpr Duration holder_retry_timeout = 5s;

enum class HolderQueryResult : uint8_t {
  complete,
  // A holder has answered without some of the requested counters.
  counters_missing,
  failed,
};

// Calls `query_holders` with a new GroupView until it is complete, for at most `timeout` after the first call. A call
// that has failed is repeated only if the holder of a shard has changed.
void retry_during_handover(const std::function<GroupView()>& read_group, Duration timeout,
                           const std::function<HolderQueryResult(const GroupView&)>& query_holders);

// `query_gateways` returns the result of describe_gateways(). It is repeated, for at most `timeout` after the first
// call, while no gateway lists a shard whose holder in `group` has answered.
void retry_until_shards_are_listed(const GroupView& group, Duration timeout,
                                   const std::function<Json()>& query_gateways);

}  // namespace stackbond::ctl
