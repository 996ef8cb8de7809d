#pragma once

#include <map>

#include "lab/checker/report.h"
#include "lab/deployment/deployment.h"

namespace stackbond::lab {

// Real seconds since a thread's start.
struct ThreadSeconds {
  double running = 0;
  // The kernel samples this part of `running` at each tick.
  double kernel = 0;
  // Waiting for a CPU.
  double run_queue = 0;
};

// By thread identifier.
using ThreadTimes = std::map<pid_t, ThreadSeconds>;

// Reads the packet threads of the running servers or gateways.
ThreadTimes read_thread_times(const Deployment& deployment, FabricHost::Role role);
// Returns the distribution of the threads' CPU use between two readings, and the means of its parts.
Report summarize_thread_cpus(const ThreadTimes& before, const ThreadTimes& after, Duration interval);

}  // namespace stackbond::lab
