#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>

#include "lab/deployment/stack_group.h"

namespace stackbond::lab {

// The operator of a deployment: runs rolling restarts and rebalances, one at a time, on a thread of its own.
// Thread-safe.
class MaintenanceRunner {
 public:
  explicit MaintenanceRunner(StackGroup& group);

  // Ignores other kinds of faults.
  void schedule_faults(std::span<const Fault> faults, TimePoint origin);
  // True while a fault that is due by `until` has not finished.
  [[nodiscard]] bool has_pending_faults(TimePoint until) const;
  [[nodiscard]] std::vector<std::string> get_failures() const;

 private:
  void run_faults(const std::stop_token& stop_token);
  void restart_host(FabricHost host, const std::stop_token& stop_token);

  StackGroup& group_;
  mutable std::mutex mutex_;
  std::condition_variable_any schedule_condition_;
  // A fault stays here until it has finished.
  std::multimap<TimePoint, Fault> schedule_;
  std::vector<std::string> failures_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
