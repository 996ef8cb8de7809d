#pragma once

#include <cmath>

#include "base/time.h"

namespace stackbond {

// A policer drops what exceeds its rate and builds no queue, so its losses look like random ones. The two differ in
// whether they end at the delivered rate. This class tests that, and keeps the limit if they do.
class PolicerDetector {
 public:
  // A measurement of a channel without a queue.
  struct Interval {
    double delivered_bytes = 0;
    double lost_bytes = 0;
    // When its first datagram was sent, and when its last one arrived.
    TimePoint send_time;
    TimePoint arrival_time;
  };

  // A rate below `min_rate`, in bytes per second, is that of the load, unless the loss is heavy.
  void add_interval(const Interval& interval, double min_rate, TimePoint now);
  // Call it for a measurement with a queue.
  void interrupt_series() { series_ = {}; }
  // Returns whether a limit has begun since `send_time`.
  [[nodiscard]] bool has_limited_since(TimePoint send_time) const { return send_time < limit_start_time_; }
  // In bytes per second. After its end, the limit doubles every 2 s, so that a policer that remains drops little.
  [[nodiscard]] double get_rate_limit(TimePoint now) const {
    if (now >= limit_end_time_ + release_duration) return INFINITY;
    return now < limit_end_time_ ? rate_limit_ : rate_limit_ * std::exp2(to_seconds(now - limit_end_time_) / 2);
  }

 private:
  static constexpr Duration release_duration = 4s;

  // What has followed a loss. A policer's bucket is empty at each loss, so what arrives between two shows its rate.
  struct Series {
    TimePoint start_time = distant_past;
    float delivered_bytes = 0;
    float lost_bytes = 0;
    // The highest rate up to one of its losses. It is lower later on if the load moves to other channels.
    float rate = 0;
    int loss_interval_count = 0;
  };

  Series series_;
  double rate_limit_ = 0;
  TimePoint limit_start_time_ = distant_past;
  TimePoint limit_end_time_ = distant_past;
  // The loss that has caused the limit.
  float unlimited_loss_fraction_ = 0;
  // Most of such a loss has continued under a limit before.
  bool has_retried_ = false;
  // The latest interval was almost completely lost.
  bool is_blocked_ = false;
  // A loss that has continued under a limit.
  double random_loss_fraction_ = 0;
};

}  // namespace stackbond
