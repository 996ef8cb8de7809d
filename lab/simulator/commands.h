#pragma once

// The subcommand `simulate-random`.

#include "lab/simulator/process_pool.h"

namespace stackbond::lab {

struct RandomSimulationOptions {
  uint64_t first_seed = 1;
  uint64_t count = 1;
  ProcessLimits limits;
  // The most seeds, in percent and rounded up, whose worst failure may be of the class time_limit or counter.
  double max_late_percent = 0;
  double max_miscounted_percent = 0;
  int verbosity = 0;
};

// Prints the command that reproduces each failure, and a summary by kind. Returns the exit status.
int simulate_random_plans(const RandomSimulationOptions& options);

}  // namespace stackbond::lab
