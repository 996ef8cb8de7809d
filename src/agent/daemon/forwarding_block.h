#pragma once

#include "agent/daemon/agent_config.h"
#include "agent/daemon/failure_log.h"

namespace stackbond {

// Where the bundle has no route, the router would forward its LAN's packets by an uplink's default route. The block
// answers them with "unreachable" instead, for the destinations in `config.routes`. It leaves alone the router's own
// packets and every route but a default route, so also those of SiteInterface. It outlives the process.
//
// Does nothing without `config.has_policy_routing`.
void set_forwarding_blocked(const AgentConfig& config, bool is_blocked, FailureLog& failure_log);

}  // namespace stackbond
