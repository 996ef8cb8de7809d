#pragma once

#include <chrono>
#include <functional>

#include "lab/simulator/verdict.h"

namespace stackbond::lab {

struct ProcessLimits {
  size_t job_count = 1;
  // Of each process. The longest random plans take a few seconds, and ten times as long under sanitizers.
  std::chrono::seconds cpu_time{120};
};

// Calls `run_task` for each index below `task_count` in a child process of its own, so that a crash or an endless loop
// costs one verdict only. `handle_verdict` runs in this process, in the order in which the tasks end.
void run_in_processes(uint64_t task_count, const ProcessLimits& limits,
                      const std::function<Verdict(uint64_t)>& run_task,
                      const std::function<void(uint64_t, const Verdict&)>& handle_verdict);

}  // namespace stackbond::lab
