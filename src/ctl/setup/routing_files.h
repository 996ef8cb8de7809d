#pragma once

// The files that connect a group to its routers (docs/routing.md).

#include <map>
#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Contents by file name.
using Files = std::map<std::string, std::string>;

// The sysctl.conf of a host with BIRD, and the start of a router's.
inline constexpr const char* bird_kernel_settings = R"(# Written by `stackbondctl init`.
# A BGP session that starts while the link's IPv6 addresses are tentative never gets an IPv6 next hop.
net.ipv6.conf.*.accept_dad = 0
)";

// Returns the configuration with which BIRD 2 announces the routes of the server and the gateway on `host`.
std::string format_host_bird_config(const BgpPlan& bgp, const HostPlan& host);

// Returns the files of a Linux router with BIRD 2 and nftables, by router address. Empty if `plan` has no BGP.
std::map<std::string, Files> make_router_files(const GroupPlan& plan);

}  // namespace stackbond
