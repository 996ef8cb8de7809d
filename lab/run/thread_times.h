#pragma once

#include <map>

#include "lab/deployment/deployment.h"

namespace stackbond::lab {

// The CPU seconds of each thread since its start, by thread identifier.
using ThreadTimes = std::map<pid_t, double>;

// Reads the threads of the running servers or gateways.
ThreadTimes read_thread_times(const Deployment& deployment, FabricHost::Role role);
// Returns the most CPU seconds that one thread has used between the two readings.
double find_busiest_thread_seconds(const ThreadTimes& before, const ThreadTimes& after);

}  // namespace stackbond::lab
