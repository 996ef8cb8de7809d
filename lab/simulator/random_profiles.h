#pragma once

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// Gives some plans profiles, data caps, restrictions, /56s, pools and speed tests, each close to one of the plan's
// faults. The random stream is its own, so the rest of a seed's plan does not depend on this.
void add_random_profiles(SimulationPlan& plan);

}  // namespace stackbond::lab
