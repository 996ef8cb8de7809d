#pragma once

#include <algorithm>
#include <chrono>

#include "base/time.h"

namespace stackbond {

inline Duration scale_duration(Duration duration, double factor) {
  return Duration(static_cast<Duration::rep>(static_cast<double>(duration.count()) * factor));
}

// The mean and mean deviation of a one-way delay. Samples include the offset between two clocks, so only differences
// between channels and sums of both directions are true durations.
class DelayEstimator {
 public:
  // Sets an estimate that the first sample replaces.
  void assume(Duration delay) {
    *this = {};
    mean_ = delay;
    is_known_ = true;
  }

  void assume_mean(Duration delay) { mean_ = delay; }

  void add_sample(Duration delay) {
    if (has_sample_) {
      deviation_ += (std::chrono::abs(delay - mean_) - deviation_) / 8;
      mean_ += (delay - mean_) / 4;
    } else {
      mean_ = delay;
    }
    is_known_ = has_sample_ = true;
  }

  [[nodiscard]] bool is_known() const { return is_known_; }
  [[nodiscard]] bool has_sample() const { return has_sample_; }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  [[nodiscard]] Duration get_deviation() const { return deviation_; }

 private:
  Duration mean_{};
  Duration deviation_ = 4ms;
  bool is_known_ = false;
  bool has_sample_ = false;
};

// The minimum of the samples of the current and the previous period. It follows route changes and clock drift.
class MinimumFilter {
 public:
  static constexpr Duration period = 5s;

  void add_sample(Duration delay, TimePoint now) {
    if (now - period_start_time_ >= period) {
      previous_ = current_;
      current_ = delay;
      period_start_time_ = now;
    }
    current_ = std::min(current_, delay);
  }

  // Requires a sample.
  [[nodiscard]] Duration get_minimum() const { return std::min(current_, previous_); }

 private:
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  TimePoint period_start_time_ = distant_past;
};

}  // namespace stackbond
