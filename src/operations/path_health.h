#pragma once

// What the gateways' probes show of each router.

#include "operations/routing_health.h"

namespace stackbond::ctl {

// Returns the value of the key "core_paths" in a row of describe_gateways().
Json describe_core_paths(const management::GatewayStatus& status);

// Takes the result of that function. One problem names all gateways that have the same fault with a router.
std::vector<RoutingProblem> list_path_problems(const Json& gateways);

}  // namespace stackbond::ctl
