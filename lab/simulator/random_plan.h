#pragma once

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// Every site must carry traffic again this long after the last fault of a random plan has ended.
inline constexpr Duration recovery_limit = 5s;

// Returns a small group with overlapping faults. The result depends only on `seed`.
SimulationPlan make_random_plan(uint64_t seed);

}  // namespace stackbond::lab
