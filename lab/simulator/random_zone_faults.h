#pragma once

// The parts of a random plan of the family `zones`.

#include "lab/checker/check_context.h"
#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// Replaces the counts of servers and gateways: hosts that each run both and a ledger member, or two or three zones.
void draw_zone_layout(RandomStream& random, ServerSettings& servers);
// Adds a fault of several hosts, or of the links between them.
void add_correlated_fault(RandomStream& random, Duration start, SimulationPlan& plan);

// For the servers and gateways of `hosts`: an operator's drain, and the loss of the sites and of the core.
void add_host_drains(std::span<const FabricHost> hosts, Interval interval, SimulationPlan& plan);
void add_uplink_failure(std::span<const FabricHost> hosts, Interval interval, SimulationPlan& plan);

}  // namespace stackbond::lab
