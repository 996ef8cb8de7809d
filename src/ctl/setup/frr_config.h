#pragma once

// The files for a router with FRR 8.4 or later.

#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// The contents of /etc/frr/daemons.
inline constexpr const char* frr_daemons = R"(# Written by `stackbondctl init`.
bgpd=yes
bfdd=yes
vtysh_enable=yes
# Replace an IPv6 route in one step, and receive all changes when the routed prefixes of a gateway move.
zebra_options="-A 127.0.0.1 -s 90000000 --v6-rr-semantics"
bgpd_options="-A 127.0.0.1"
bfdd_options="-A 127.0.0.1"
staticd_options="-A 127.0.0.1"
)";

// Returns a drop-in for frr.service.
std::string format_frr_service_drop_in(const RouterPlan& router);

std::string format_router_frr_config(const GroupPlan& plan, const BgpPlan& bgp, size_t router_index);

}  // namespace stackbond
