#pragma once

#include "lab/checker/events.h"
#include "lab/simulator/virtual_group.h"

namespace stackbond::lab {

// Applies the plan's OperatorChange entries with the ledger writes of stackbondctl. Each waits for a ledger quorum.
class ChangeModel {
 public:
  // `plan` must outlive the model. `origin` is time 0 of the run.
  ChangeModel(const SimulationPlan& plan, VirtualGroup& group, TimePoint origin, EventSink& sink);

 private:
  void apply_change(const OperatorChange& change);
  void edit_record(const OperatorChange& change);
  void assign_profile(const OperatorChange& change);
  void add_pool();
  void start_speed_step(const OperatorChange& change);
  void start_key_rotation();
  void rewrap_session_secrets();
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] bool are_servers_responsive() const;

  VirtualGroup& group_;
  EventQueue& events_;
  TimePoint origin_;
  EventSink& sink_;
  size_t site_count_ = 0;
  SeededRandom random_;
  uint32_t routed_prefix_count_ = 0;
  uint32_t profile_version_ = 0;
};

}  // namespace stackbond::lab
