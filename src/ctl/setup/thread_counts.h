#pragma once

// The thread counts of docs/sizing.md. More threads than the load needs make every packet cost more.

#include <string>

#include "ctl/setup/group_plan.h"

namespace stackbond {

// Each returns the line for the program's file. It is empty if the plan's settings have that key, and for a small group
// without peak_gbps. They throw ConfigError.
std::string format_worker_count(const GroupPlan& plan);
std::string format_gateway_thread_count(const GroupPlan& plan);

}  // namespace stackbond
