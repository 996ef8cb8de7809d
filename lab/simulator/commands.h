#pragma once

// The subcommand `simulate-random`.

#include "lab/checker/report.h"

namespace stackbond::lab {

struct RandomSimulationOptions {
  uint64_t first_seed = 1;
  uint64_t count = 1;
  // If set, it replaces the consecutive seeds. docs/simulator.md has its format.
  std::filesystem::path seed_path;
  size_t job_count = 1;
  int verbosity = 0;
};

// Runs each seed in a process of its own, and prints the command that reproduces each failure. Returns the exit status.
int simulate_random_plans(const RandomSimulationOptions& options);

}  // namespace stackbond::lab
