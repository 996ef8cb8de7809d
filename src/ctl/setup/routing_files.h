#pragma once

// The files that connect a group to its routers (docs/routing.md).

#include <map>
#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Contents by file name.
using Files = std::map<std::string, std::string>;

// The sysctl.conf of a host with BGP, and the start of a router's.
inline constexpr const char* bgp_kernel_settings = R"(# Written by `stackbondctl init`.
# BIRD ignores a route whose next hop is in the network of a tentative address.
net.ipv6.conf.*.accept_dad = 0
)";

// Returns the files of a Linux router with nftables and BIRD or FRR, by router address. Empty if `plan` has no BGP.
std::map<std::string, Files> make_router_files(const GroupPlan& plan);

}  // namespace stackbond
