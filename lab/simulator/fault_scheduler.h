#pragma once

#include <functional>
#include <set>

#include "lab/checker/observations.h"
#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// Applies the deployment faults and the disturbances of a plan to a group.
class FaultScheduler {
 public:
  // `origin` is time 0 of the run. `handle_change` is called after each start and each end.
  FaultScheduler(const SimulationPlan& plan, VirtualGroup& group, TimePoint origin,
                 std::function<void()> handle_change);

  // True while a disturbance other than a replay is active.
  [[nodiscard]] bool is_disturbed() const;
  [[nodiscard]] bool is_replaying() const;
  // Tells the checker which faults applied, and when the time limits did not.
  void record_faults(EventSink& sink) const;

 private:
  void schedule_disturbance(size_t index);
  void start_fault(size_t fault_index);
  [[nodiscard]] std::vector<ServerCandidate> collect_candidates() const;
  void apply_effects();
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
  std::set<size_t> started_indexes_;
};

}  // namespace stackbond::lab
