#pragma once

// The subcommands `simulate-random`, `simulate-plan` and `reduce-plan`. Each returns its exit status.

#include "lab/simulator/process_pool.h"
#include "lab/simulator/random_plan.h"

namespace stackbond::lab {

struct RandomSimulationOptions {
  PlanFamily family = PlanFamily::faults;
  // Each begins a range of `count` seeds.
  std::vector<uint64_t> first_seeds{1};
  // Added to the seed of a plan file.
  uint64_t seed_offset = 0;
  uint64_t count = 1;
  ProcessLimits limits;
  // The most seeds, in percent and rounded up, that may miss a time limit.
  double max_late_percent = 0;
  int verbosity = 0;
};

// Prints the command that reproduces each failure, and a summary by kind.
int simulate_random_plans(const RandomSimulationOptions& options);
// Runs each file's plan with `options.count` consecutive seeds.
int simulate_plan_files(const std::vector<std::filesystem::path>& paths, const RandomSimulationOptions& options);
// Writes the smallest plan that shows the failure `kind` of the first seed. An empty `kind` selects the first.
int reduce_random_plan(const RandomSimulationOptions& options, std::string kind, const std::filesystem::path& path);

}  // namespace stackbond::lab
