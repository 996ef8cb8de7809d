#pragma once

#include <deque>
#include <functional>

#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// The operator of a simulation: runs the plan's rolling restarts, one at a time, and its rebalances.
class MaintenanceModel {
 public:
  struct Callbacks {
    // A process has begun to shut down, or has restarted.
    std::function<void()> handle_change;
    std::function<void(size_t server_index)> handle_server_ready;
  };

  // `origin` is time 0 of the run.
  MaintenanceModel(const Scenario& scenario, VirtualGroup& group, TimePoint origin, Callbacks callbacks);

  [[nodiscard]] size_t get_pending_restart_count() const { return pending_hosts_.size(); }

 private:
  void start_rebalance();
  void start_shutdown();
  void wait_for_exit(uint64_t start_count);
  void wait_until_ready();

  VirtualGroup& group_;
  EventQueue& events_;
  Callbacks callbacks_;
  // The first one is restarting.
  std::deque<FabricHost> pending_hosts_;
  // Identifies the latest readiness query.
  uint64_t query_count_ = 0;
};

}  // namespace stackbond::lab
