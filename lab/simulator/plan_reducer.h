#pragma once

#include <functional>
#include <span>

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// Returns the index of the first of the plans that still shows the failure, or nothing.
using FailureSearch = std::function<std::optional<size_t>(std::span<const SimulationPlan>)>;

// Removes faults, sites and options from a failing `plan` until no further removal keeps the failure. A removal changes
// the run's random draws, so each is tried with a few values of Scenario::seed.
SimulationPlan reduce_plan(SimulationPlan plan, const FailureSearch& find_failure);

}  // namespace stackbond::lab
