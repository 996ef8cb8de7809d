#pragma once

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// faults Overlapping faults and disturbances of servers, gateways, channels and the ledger, which all end.
// core   Fewer of those, with faults of the routers and of their links.
// drains Drains of gateways while routers follow late or never. No packet may be lost.
// zones  Faults of zones, of pairs of hosts and of the links between hosts, beside a few of the first family.
// large  A plan of `faults` or of `zones`, in a group that has cells and samples.
// stalls A plan of `zones` in which every process also stalls again and again, as on hosts that lack CPU time.
// handovers A plan of `drains`, mostly between zones. Half of them lose nothing. The others may have counted drops,
//        because the ledger stalls, gateways pause or routes flap.
STACKBOND_NAMED_ENUM(PlanFamily, faults, core, drains, zones, large, stalls, handovers);

// Returns a group with a few sites.
SimulationPlan make_random_plan(uint64_t seed, PlanFamily family = PlanFamily::faults);
SimulationPlan make_random_drain_plan(uint64_t seed);
SimulationPlan make_random_handover_plan(uint64_t seed);

// Sets the recovery deadline to 5 s after the last fault or dial, and lets the traffic continue for 2 s more.
void set_run_end(SimulationPlan& plan);

}  // namespace stackbond::lab
