#pragma once

#include <filesystem>
#include <optional>

#include "lab/checker/report.h"

namespace stackbond::lab {

struct RunOptions {
  std::filesystem::path scenario_path;
  ScenarioOverrides overrides;
  // Empty: that of the scenario, or plain IP.
  std::optional<CorePortKind> core_port;
  // Empty: no history is written.
  std::filesystem::path history_path;
  // Keeps the keys, configuration files and logs of the deployment. Empty: they end with the run.
  std::filesystem::path state_directory;
  // Empty: chosen from the offered packet rate.
  std::optional<size_t> thread_count;
  // Gives the deployment its own CPUs in a run of any size, and counts all busy time on them. It is off because any
  // other job on the machine would count too. Turn it on for benchmarks (journal/efficiency.md).
  bool isolates_cpus = false;
  // Adds the key "timeline" to the report.
  bool records_timeline = false;
};

// Runs a scenario against real processes and logs its progress. Throws std::runtime_error for bad input and for a
// deployment that does not start.
Report run_scenario(const RunOptions& options);

}  // namespace stackbond::lab
