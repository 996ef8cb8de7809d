#pragma once

#include "agent/daemon/agent_config.h"
#include "agent/daemon/failure_log.h"

namespace stackbond {

// Where the LAN's packets for the configured routes go.
STACKBOND_NAMED_ENUM(LanRoute, blocked, bundle, uplink);

// Overrides the routes of the main table that would take packets for `config.routes` to the wrong interface. The main
// table keeps them, because DHCP clients own them and the router's name lookups need them.
//
// - A route that a modem has given an uplink, such as one to its name server, is longer than those of SiteInterface and
//   is exempt from set_forwarding_blocked(). Forwarded packets take the device instead, or are unreachable.
//   The network of a permanent address without a modem in it is the site's own, and stays.
// - An uplink's network that contains `site_address` hides the other sites from the router's own packets too.
// - With LanRoute::uplink, forwarded packets avoid an interface whose channels are all closed.
//
// Call it whenever a route has changed. The overrides outlive the process, until a call without `lan_route`.
// Does nothing without `config.has_policy_routing`.
void set_route_overrides(const AgentConfig& config, std::optional<LanRoute> lan_route, unsigned device_index,
                         std::optional<IpAddress> site_address, FailureLog& failure_log);

}  // namespace stackbond
