#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace stackbond {

// How a packet thread has spent its recent time. The shares are from 0 to 1.
struct ThreadLoad {
  // It had work. Unlike CPU time, this also shows a thread that shares its CPU and cannot keep up.
  double busy_share = 0;
  // Over about 2 s: it should have polled and did not, in stalls of at least ThreadLoadMeter::min_stall_duration.
  double late_share = 0;
  // It is offered about as much as it can carry, or more. A move of its work would only add load.
  bool is_overloaded = false;
};

// Measures the ThreadLoad of the thread that polls a sans-I/O component.
class ThreadLoadMeter {
 public:
  // Above the iteration of a busy thread, and the time slices of a shared CPU.
  static constexpr Duration min_stall_duration = 30ms;
  static constexpr double min_overload_busy_share = 0.9;

  // Without these calls, as in the simulator, the thread never counts as busy.
  void add_busy_time(Duration duration) { busy_time_ += duration; }

  // Call it at the end of each poll, with the deadline that the poll returns.
  void record_poll(TimePoint now, TimePoint deadline) {
    if (now > due_time_ && now - due_time_ >= min_stall_duration) late_time_ += now - due_time_;
    due_time_ = std::max(now, deadline);
    sample_start_time_ = std::min(sample_start_time_, now);
    if (now - sample_start_time_ < sample_interval) return;
    const double seconds = to_seconds(now - std::exchange(sample_start_time_, now));
    const auto take_share = [&](Duration& time) {
      return std::min(to_seconds(std::exchange(time, {})) / seconds, 1.0);
    };
    load_.busy_share = take_share(busy_time_);
    load_.late_share += (take_share(late_time_) - load_.late_share) * std::min(seconds / mean_seconds, 1.0);
    load_.is_overloaded = load_.busy_share >= min_overload_busy_share;
  }

  [[nodiscard]] const ThreadLoad& get_load() const { return load_; }

 private:
  static constexpr Duration sample_interval = 250ms;
  static constexpr double mean_seconds = 2;

  ThreadLoad load_;
  TimePoint due_time_ = no_deadline;
  TimePoint sample_start_time_ = no_deadline;
  Duration busy_time_{};
  Duration late_time_{};
};

}  // namespace stackbond
