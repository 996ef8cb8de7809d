#pragma once

#include <string>
#include <vector>

#include "lab/checker/events.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

// Checks that every site delivers packets in both directions from a deadline until the traffic stops.
class LivenessCheck {
 public:
  // Every site of `plan` must have an interactive flow.
  LivenessCheck(const RunPlan& plan, Duration recovery_deadline);

  void handle_event(const Event& event);
  // Returns one description per gap.
  std::vector<std::string> finish();
  // Returns how many sites and directions have delivered nothing since the deadline. Call it before finish().
  [[nodiscard]] size_t count_unrecovered_flows() const;

 private:
  void end_gap(size_t site_index, Direction direction, Duration time);

  Duration recovery_deadline_;
  Duration traffic_end_;
  Duration max_gap_;
  std::vector<PerDirection<Duration>> last_deliveries_;
  std::vector<std::string> failures_;
};

}  // namespace stackbond::lab
