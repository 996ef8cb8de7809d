#pragma once

#include <deque>
#include <functional>

#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// The operator of a simulation: runs the plan's rolling restarts, one at a time, and its rebalances.
class MaintenanceModel {
 public:
  // `handle_change` is called after a process has begun to stop, and after it has restarted.
  MaintenanceModel(const Scenario& scenario, VirtualGroup& group, TimePoint origin,
                   std::function<void()> handle_change);

  [[nodiscard]] size_t get_pending_restart_count() const { return pending_hosts_.size(); }

 private:
  void start_rebalance();
  void start_shutdown();
  void wait_for_exit(uint64_t start_count);
  void wait_until_ready();

  VirtualGroup& group_;
  EventQueue& events_;
  std::function<void()> handle_change_;
  // The first one is restarting.
  std::deque<FabricHost> pending_hosts_;
  // Identifies the latest readiness query.
  uint64_t query_count_ = 0;
};

}  // namespace stackbond::lab
