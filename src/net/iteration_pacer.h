#pragma once

#include <algorithm>

#include "base/time.h"

namespace stackbond {

// The burst of a loop that carries packets. Only sustained load is batched, because a sender in slow start takes the
// added delay for congestion.
inline constexpr int unbatched_iteration_count = 1000;

// A token bucket that earns one iteration of an event loop per interval. While the thread wakes late, the host is short
// of CPU time, and the interval grows up to twice its value, because larger batches cost less
// (journal/batch_interval.md).
class IterationPacer {
 public:
  IterationPacer(Duration interval, int burst_count) : interval_(interval), burst_count_(burst_count) {}

  // Lengthens the interval to at least `interval`, whatever the wake-up delay.
  void set_min_interval(Duration interval) { min_interval_ = interval; }

  // Takes a token, and returns when the iteration may start.
  TimePoint reserve_iteration(TimePoint now) {
    const Duration interval =
        interval_ + std::clamp(delay_gain * (mean_wake_delay_ - usual_wake_delay), Duration::zero(), interval_);
    return start_time_ = std::max(start_time_, now - burst_count_ * interval_) + std::max(interval, min_interval_);
  }

  // The thread has slept for the latest reservation until `now`.
  void record_wake_time(TimePoint now) {
    mean_wake_delay_ += (std::min(now - start_time_, interval_) - mean_wake_delay_) / 16;
  }

 private:
  // The kernel's timer slack and the exit from an idle state.
  static constexpr Duration usual_wake_delay = 150us;
  static constexpr int delay_gain = 6;

  Duration interval_;
  Duration min_interval_{};
  int burst_count_;
  TimePoint start_time_ = distant_past;
  Duration mean_wake_delay_{};
};

}  // namespace stackbond
