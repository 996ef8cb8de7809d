#pragma once

#include <algorithm>

#include "base/time.h"

namespace stackbond::lab {

// Estimates the offset of a remote monotonic clock from requests and replies. It never reads a wall clock.
class ClockOffset {
 public:
  // The remote clock showed `remote_time` at some moment between the two local times.
  void add_sample(TimePoint send_time, TimePoint remote_time, TimePoint receive_time) {
    const Duration uncertainty = (receive_time - send_time) / 2;
    const Duration offset = remote_time - (send_time + uncertainty);
    if (is_fixed_) {
      drift_ = std::max(drift_, std::chrono::abs(offset - offset_) - uncertainty - uncertainty_);
    } else if (uncertainty < uncertainty_) {
      offset_ = offset;
      uncertainty_ = uncertainty;
    }
  }

  // Fixes the offset. Later samples only measure its error. Requires a sample.
  TimePoint convert_to_local_time(TimePoint remote_time) {
    is_fixed_ = true;
    return remote_time - offset_;
  }

  // Returns half of the shortest round trip, plus the largest drift that a later sample has proved.
  [[nodiscard]] Duration get_error() const { return uncertainty_ + drift_; }

 private:
  Duration offset_{};
  Duration uncertainty_ = Duration::max();
  Duration drift_{};
  bool is_fixed_ = false;
};

}  // namespace stackbond::lab
