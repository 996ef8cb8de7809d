#pragma once

#include "agent/daemon/agent_config.h"

namespace stackbond {

// Without a session the bundle has no routes, so the router would forward its LAN's packets by an uplink's default
// route. The block answers them with "unreachable" instead, for the destinations in `config.routes`. It leaves alone
// the router's own packets and every route but a default route, and it outlives the process.
//
// Does nothing without `config.has_policy_routing`. A failure is logged.
void set_forwarding_blocked(const AgentConfig& config, bool is_blocked);

}  // namespace stackbond
