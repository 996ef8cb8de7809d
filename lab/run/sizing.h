#pragma once

#include "lab/scenario/plan.h"

namespace stackbond::lab {

// How much of the lab a scenario needs.
struct RunSizing {
  size_t thread_count = 1;
  size_t gateway_count = 1;
  // The shortest time between two iterations of a generator thread. It trades precision for larger batches.
  Duration batch_interval{};
};

RunSizing choose_sizing(const RunPlan& plan, size_t cpu_count);

}  // namespace stackbond::lab
