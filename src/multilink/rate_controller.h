#pragma once

#include <cstddef>
#include <optional>

#include "base/ids.h"
#include "base/time.h"
#include "multilink/policer_detector.h"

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
  // The one-way delay, without the time for the datagram's own burst.
  Duration delay{};
  // The lowest recent one-way delay.
  Duration base_delay{};
};

// The congestion controller of one channel (journal/congestion_control.md). It paces slightly above the measured
// capacity, and faster for as long as that builds no queue. When a short queue has formed, it slows down for just long
// enough to remove it. The delay at the end of such a drain is the reference for the next one, so jitter and route
// changes are not taken for a queue. A channel whose capacity varies keeps a short standing queue, which it sends when
// the capacity rises. Rates are in bytes per second.
class RateController {
 public:
  enum class Phase : uint8_t {
    // The channel has never been full, so the capacity is a lower bound, and the window grows as in slow start.
    starting,
    // The rate is above the capacity, by a gain that rises while no queue forms.
    probing,
    // The rate is reduced until Drain::end_time. The phase lasts until a later datagram has been measured.
    draining,
  };

  // `feedback_delay` is the time from sending a datagram to its receipt, without queueing.
  void add_sample(const DeliverySample& sample, Duration feedback_delay, TimePoint now);
  // Discards the current measurement, which a stall has invalidated.
  void restart_interval() { interval_.reset(); }
  // Forgets everything that refers to the peer's clock.
  void start_term();
  void assume_capacity(double capacity);
  // While this is set, a constant channel rests just below its capacity after each drain, so that it seldom has a
  // queue.
  void set_sparing(bool is_sparing) { is_sparing_ = is_sparing; }
  // On TCP, a wait for the congestion window looks like a full channel, although that window doubles in each round
  // trip. The capacity then at most halves in one.
  void set_over_tcp(bool is_over_tcp) { is_over_tcp_ = is_over_tcp; }

  [[nodiscard]] const PolicerDetector& get_policer() const { return policer_; }
  [[nodiscard]] Phase get_phase() const { return phase_; }
  [[nodiscard]] double get_capacity() const { return capacity_; }
  // Returns its average over the last seconds of full load.
  [[nodiscard]] double get_mean_capacity() const { return mean_capacity_; }
  // Returns the most bytes that may be in flight, apart from the limit that get_window_rate() sets.
  [[nodiscard]] size_t get_max_window(Duration feedback_delay) const;
  // `carries_slow_start` means that the data comes from a sender whose own window is still small.
  [[nodiscard]] double get_pacing_rate(bool carries_slow_start, TimePoint now) const;
  // Returns the rate that sizes the window.
  [[nodiscard]] double get_window_rate(TimePoint now) const;
  // Returns the highest delay above DeliverySample::base_delay that starts no drain.
  [[nodiscard]] Duration get_tolerated_delay() const { return noise_ + get_drain_threshold(); }
  // Returns a delay above DeliverySample::base_delay that a full load seldom exceeds.
  [[nodiscard]] Duration get_peak_delay() const { return peak_delay_ + get_standing_queue(); }
  // Returns whether the capacity changes as that of a radio link does.
  [[nodiscard]] bool is_variable() const;
  // Returns whether the rate is rising fast enough to need prompt receipts.
  [[nodiscard]] bool is_accelerating() const { return gain_ >= 1.5; }
  // Returns whether the latest sample is from the queue that ends a fast rise, which can overflow a short buffer.
  [[nodiscard]] bool has_overshot() const {
    return phase_ == Phase::draining ? drain_.ends_acceleration : is_accelerating() && queue_delay_ > get_queue_limit();
  }
  // Returns whether get_capacity() is only a lower bound, because the channel has never been full.
  [[nodiscard]] bool is_starting() const { return phase_ == Phase::starting; }
  // Returns whether get_capacity() is more than the initial guess.
  [[nodiscard]] bool is_measured() const { return is_measured_; }

 private:
  // The samples since the datagram with these times.
  struct Interval {
    TimePoint send_time;
    TimePoint arrival_time;
    size_t delivered_bytes = 0;
    size_t lost_bytes = 0;
    size_t limited_bytes = 0;
  };

  struct Drain {
    TimePoint start_time = distant_past;
    TimePoint end_time = distant_past;
    // The queue that it removes.
    Duration amount{};
    // The delay of the last datagram before it.
    Duration start_delay{};
    // The delay fell by less than `amount`, so no queue was left.
    bool has_emptied_queue = true;
    // It leaves the standing queue, so it says nothing about the delay without a queue.
    bool is_partial = false;
    bool ends_acceleration = false;
  };

  // What one interval says about the channel.
  struct Measurement {
    double carried_bytes = 0;
    Duration arrival_span{};
    Duration send_span{};
    // The controller held back data for most of the interval.
    bool is_limited = false;
    bool is_lossy = false;
    bool has_queue = false;
    // The channel was transmitting throughout the interval.
    bool has_long_queue = false;
    bool is_saturated = false;
  };

  void grow_startup_window(size_t delivered_bytes, TimePoint now);
  void correct_initial_capacity(Duration arrival_span);
  void update_delays(const DeliverySample& sample);
  void evaluate_drain(const DeliverySample& sample);
  void finish_interval(const DeliverySample& sample, TimePoint now);
  Measurement measure_interval(const DeliverySample& sample);
  void update_capacity(const Measurement& measurement);
  // Makes the transitions that a measurement causes.
  void update_phase(const Measurement& measurement, Duration delay, TimePoint now);
  void plan_drain(Duration delay, TimePoint now);
  void schedule_pulse(TimePoint now);
  void raise_gain(Duration send_span, TimePoint now);
  void reset_gain(TimePoint now);
  // Returns whether the rate is held below the capacity at `time`, which is after the latest drain.
  [[nodiscard]] bool is_resting(TimePoint time) const;
  [[nodiscard]] Duration get_queue_limit() const;
  [[nodiscard]] Duration get_standing_queue() const;
  [[nodiscard]] Duration get_drain_threshold() const;

  double capacity_ = 480'000;
  double mean_capacity_ = capacity_;
  // The pacing rate over the capacity, except in a drain.
  double gain_ = 2.5;
  TimePoint gain_time_ = distant_past;
  // The queue that the current gain would have built if the channel were saturated.
  Duration probed_queue_{};
  double loss_fraction_ = 0;
  // Added to the gain while the queue is shorter than the standing queue.
  double refill_gain_ = 0;
  // The mean relative difference between the capacity and its next sample.
  double variation_ = 0;
  TimePoint full_drain_time_ = distant_past;
  // A high gain applies only until then.
  TimePoint pulse_end_time_ = no_deadline;
  // The delay of the loaded channel without a queue, and its excess over the base delay.
  std::optional<Duration> empty_delay_;
  Duration noise_ = 4ms;
  // The mean difference between consecutive delays.
  Duration jitter_ = 3ms;
  Duration peak_delay_ = 3 * jitter_;
  Duration previous_delay_{};
  Duration queue_delay_{};
  Duration feedback_delay_{};
  std::optional<Interval> interval_;
  Drain drain_;
  uint8_t capacity_sample_count_ = 1;
  bool is_measured_ = false;
  bool is_sparing_ = false;
  bool is_over_tcp_ = false;
  Phase phase_ = Phase::starting;
  // In Phase::starting: what has arrived without a queue in the current and in the best round trip.
  TimePoint round_start_time_ = distant_past;
  size_t round_bytes_ = 0;
  size_t max_round_bytes_ = 0;
  PolicerDetector policer_;
};

}  // namespace stackbond
