#pragma once

#include <functional>
#include <map>
#include <set>

#include "lab/deployment/fault_outages.h"
#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// Applies the deployment faults and the disturbances of a plan to a group.
class FaultScheduler {
 public:
  // `origin` is time 0 of the run. `handle_change` is called after each start and each end.
  FaultScheduler(const SimulationPlan& plan, VirtualGroup& group, TimePoint origin,
                 std::function<void()> handle_change);

  [[nodiscard]] bool is_replaying() const;
  // Returns what the faults and disturbances leave working now.
  [[nodiscard]] DeploymentState get_state() const;
  // Tells the checker which faults applied. `states` has those of the whole run.
  void record_faults(std::span<const DeploymentState> states, EventSink& sink) const;

 private:
  void record_disturbance(const Disturbance& disturbance, Interval interval, EventSink& sink) const;
  void schedule_disturbance(size_t index);
  void start_fault(size_t fault_index);
  [[nodiscard]] std::vector<ServerCandidate> collect_candidates() const;
  [[nodiscard]] FaultEffects combine_effects() const;
  void apply_effects();
  void apply_core_effects(const FaultEffects& effects);
  bool apply_drains();
  void apply_host_effects(VirtualProcess& process, RunState state);
  // Returns the first active disturbance of `kind` that satisfies `predicate`, or null.
  template <typename Predicate>
  const Disturbance* find_disturbance(DisturbanceKind kind, Predicate predicate) const;

  const SimulationPlan& plan_;
  VirtualGroup& group_;
  EventQueue& events_;
  TimePoint origin_;
  std::function<void()> handle_change_;
  // Parallel vectors.
  std::vector<AppliedFault> applied_faults_;
  std::vector<FaultSelection> selections_;
  // Into SimulationPlan::disturbances.
  std::set<size_t> active_indexes_;
  std::map<size_t, Duration> start_times_;
};

}  // namespace stackbond::lab
