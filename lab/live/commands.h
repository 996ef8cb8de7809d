#pragma once

// `stackbond-lab up`, `fault` and `down`. Each throws std::runtime_error with the cause.

#include <filesystem>

#include "lab/scenario/scenario.h"

namespace stackbond::lab {

// Leaves a supervisor process in the background. Call it before any thread has started. If `should_wait_for_sites` is
// false, it returns as soon as the agents have started.
void start_lab(const Scenario& scenario, const std::filesystem::path& state_directory, bool should_wait_for_sites);

// Returns when every fault of the file has started, and every one with a duration has ended.
void apply_fault_file(const std::filesystem::path& fault_path, const std::filesystem::path& state_directory);

// Returns when every process has ended and every namespace name is gone. Does nothing if no lab is running.
void stop_lab(const std::filesystem::path& state_directory);

}  // namespace stackbond::lab
