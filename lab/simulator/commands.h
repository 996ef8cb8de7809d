#pragma once

// The subcommands `simulate` and `simulate-random`.

#include "lab/checker/report.h"

namespace stackbond::lab {

// `verbosity` 1 prints the log of every process, 2 also ledger writes and the sites' events, and 3 also each packet.
// A large scenario without a trace uses up to `thread_count` threads, which do not change the result.
Report simulate_scenario(Scenario scenario, int verbosity, size_t thread_count);

struct RandomSimulationOptions {
  uint64_t first_seed = 1;
  uint64_t count = 1;
  size_t job_count = 1;
  int verbosity = 0;
};

// Runs each seed in a process of its own, and prints the command that reproduces each failure. Returns the exit status.
int simulate_random_plans(const RandomSimulationOptions& options);

}  // namespace stackbond::lab
