#pragma once

#include "operations/group_view.h"

namespace stackbond::ctl {

// A server whose "utilization_percent" reaches this is overloaded.
inline constexpr int overload_percent = 85;

// These return one JSON object per process, whose "cause" says why it is "unreachable" or "not_ready". `responses` and
// `errors` come from one run_exchanges() with list_server_targets() or list_gateway_targets().
Json describe_servers(const GroupView& group, const std::vector<OptionalResponse>& responses,
                      std::span<const std::string> errors);
Json describe_gateways(const GroupView& group, const std::vector<OptionalResponse>& responses,
                       std::span<const std::string> errors);

// Returns the packets that a gateway has dropped since its start, by reason, from its "counters".
Json count_gateway_drops(const Json& counters);

}  // namespace stackbond::ctl
