#pragma once

// The files that connect a group to its routers (docs/routing.md).

#include <map>
#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Contents by file name.
using Files = std::map<std::string, std::string>;

// Returns the configuration with which BIRD 2 announces the routes of the server and the gateway on `host`.
std::string format_host_bird_config(const GroupPlan& plan, const BgpPlan& bgp, const HostPlan& host);

// Returns the files of a Linux router with BIRD 2 and nftables, by router address. Empty if `plan` has no BGP.
std::map<std::string, Files> make_router_files(const GroupPlan& plan);

}  // namespace stackbond
