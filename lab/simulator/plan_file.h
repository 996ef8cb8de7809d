#pragma once

// A SimulationPlan as JSON. Keys are the names of the members, durations are in seconds, and defaults are omitted.

#include <filesystem>

#include "lab/simulator/simulation_plan.h"

namespace stackbond::lab {

// It omits `configure_server`, the lanes, traces and floods.
std::string format_plan(const SimulationPlan& plan);
// These throw std::runtime_error, which names an unknown key or value.
SimulationPlan parse_plan(std::string_view text);
SimulationPlan load_plan(const std::filesystem::path& path);

}  // namespace stackbond::lab
