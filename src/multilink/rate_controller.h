#pragma once

#include <cstddef>

#include "base/time.h"

namespace stackbond {

// What one receipt says about one channel. Times and delays refer to the newest datagram that it confirms.
struct DeliverySample {
  size_t delivered_bytes = 0;
  size_t lost_bytes = 0;
  // The part of the two sizes above that was sent while the controller held back more data.
  size_t limited_bytes = 0;
  TimePoint send_time;
  // On the peer's clock.
  TimePoint arrival_time;
  // The one-way delay above its minimum.
  Duration queue_delay{};
};

// The congestion controller of one channel. It measures the capacity as the arrival rate while the channel has a
// queue, and paces so that the queue stays near a short target. Without a queue it raises the rate, faster with each
// round trip that confirms the increase. Rates are in bytes per second.
class RateController {
 public:
  // `feedback_delay` is the time from sending a datagram to its receipt, without queueing.
  void add_sample(const DeliverySample& sample, Duration feedback_delay, TimePoint now);
  // Discards the current measurement, which a stall or a change of the peer's clock has invalidated.
  void restart_interval() { has_interval_ = false; }
  void assume_capacity(double capacity);
  // Slows down until the queue is empty, so that the minimum delay can be measured.
  void drain_queue(TimePoint now);

  [[nodiscard]] double get_capacity() const { return capacity_; }
  [[nodiscard]] double get_pacing_rate(TimePoint now) const;
  [[nodiscard]] Duration get_target_delay() const;
  // Returns whether the rate is rising fast enough to need prompt receipts.
  [[nodiscard]] bool is_accelerating() const { return probe_gain_ >= 1.5; }
  // Returns whether get_capacity() is more than the initial guess.
  [[nodiscard]] bool is_measured() const { return is_measured_; }

 private:
  struct Interval {
    TimePoint send_time;
    TimePoint arrival_time;
    Duration queue_delay{};
    size_t delivered_bytes = 0;
    size_t lost_bytes = 0;
    size_t limited_bytes = 0;
  };

  void start_interval(const DeliverySample& sample);
  void finish_interval(const DeliverySample& sample, TimePoint now);
  void update_probe_gain(const DeliverySample& sample, TimePoint now);
  void update_noise(const DeliverySample& sample, bool is_limited, Duration span, TimePoint now);

  double capacity_ = 300'000;
  // The pacing rate over the capacity.
  double gain_ = 2.5;
  // The gain while the channel has no queue.
  double probe_gain_ = 2.5;
  double loss_fraction_ = 0;
  // The part of the queue delay that is jitter or cross traffic, which a lower rate does not remove.
  Duration noise_ = 16ms;
  Duration queue_delay_{};
  Duration feedback_delay_{};
  Interval interval_;
  TimePoint drain_end_time_ = distant_past;
  // A round ends with the receipt of a datagram that was sent after it began.
  TimePoint round_start_time_ = distant_past;
  double round_start_capacity_ = 0;
  // The state when the queue delay last rose above the target or last fell significantly.
  TimePoint excess_start_time_ = no_deadline;
  Duration excess_start_delay_{};
  double excess_start_capacity_ = 0;
  bool has_interval_ = false;
  bool is_measured_ = false;
};

}  // namespace stackbond
