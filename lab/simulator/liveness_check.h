#pragma once

#include <string>
#include <vector>

#include "lab/checker/events.h"

namespace stackbond::lab {

// Checks that every site delivers packets in both directions from a deadline until the traffic stops.
class LivenessCheck {
 public:
  // A lossy channel may hold the stream for the gap timeout.
  static constexpr Duration max_gap = 1500ms;

  LivenessCheck(size_t site_count, Duration recovery_deadline, Duration traffic_end)
      : recovery_deadline_(recovery_deadline), traffic_end_(traffic_end), last_deliveries_(site_count) {}

  void handle_event(const Event& event);
  // Returns one description per gap.
  std::vector<std::string> finish();

 private:
  void end_gap(size_t site_index, Direction direction, Duration time);

  Duration recovery_deadline_;
  Duration traffic_end_;
  std::vector<PerDirection<Duration>> last_deliveries_;
  std::vector<std::string> failures_;
};

}  // namespace stackbond::lab
