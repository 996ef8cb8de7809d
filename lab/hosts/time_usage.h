#pragma once

// What a daemon and its host have spent their time on, from the kernel's accounting.

#include <sys/types.h>

#include <map>
#include <string>
#include <vector>

#include "base/time.h"
#include "lab/checker/check_context.h"
#include "lab/hosts/host_record.h"

namespace stackbond::lab {

// Cumulative seconds. A group is the threads whose names are equal apart from an index.
struct ThreadGroupUsage {
  size_t thread_count = 0;
  double user_seconds = 0;
  double kernel_seconds = 0;
  // Runnable, and without a CPU.
  double queued_seconds = 0;
};

struct TimeUsage {
  double run_seconds = 0;
  std::map<std::string, ThreadGroupUsage> groups;
  // Cumulative means over the host's CPUs. The hypervisor withheld the stolen time.
  double host_busy_seconds = 0;
  double host_stolen_seconds = 0;
  // Of the host's most used disk.
  double disk_busy_seconds = 0;
};

TimeUsage read_time_usage(pid_t process_id, Duration run_time);

// Takes each host's samples in the order of time. Returns the mean shares of `interval` over the hosts that sampled all
// of it, or null without one. The shares of a thread group are those of one thread, and add up to 1.
Report summarize_time_usage(std::span<const std::vector<TimeUsage>> hosts, Interval interval);

// NOLINTBEGIN(readability-identifier-naming)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ThreadGroupUsage, thread_count, user_seconds, kernel_seconds, queued_seconds)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeUsage, run_seconds, groups, host_busy_seconds, host_stolen_seconds,
                                   disk_busy_seconds)
// NOLINTEND(readability-identifier-naming)

}  // namespace stackbond::lab
