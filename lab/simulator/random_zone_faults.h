#pragma once

// The parts of a random plan of the family `zones`.

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// Replaces the counts of servers and gateways: hosts that each run both and a ledger member, or two or three zones.
void draw_zone_layout(RandomStream& random, ServerSettings& servers);
// Adds a fault of several hosts, or of the links between them.
void add_correlated_fault(RandomStream& random, Duration start, SimulationPlan& plan);

}  // namespace stackbond::lab
