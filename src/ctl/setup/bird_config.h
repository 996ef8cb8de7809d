#pragma once

// The files for BIRD 2.

#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Returns the configuration that announces the routes of the server and the gateway on `host`.
std::string format_host_bird_config(const BgpPlan& bgp, const HostPlan& host);

std::string format_router_bird_config(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index);

// Returns the name of the router's tunnel device for the gateway on `host`.
std::string get_geneve_device_name(const HostPlan& host);

}  // namespace stackbond
