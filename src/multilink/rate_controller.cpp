#include "multilink/rate_controller.h"

#include <algorithm>
#include <cmath>

#include "multilink/delay_estimator.h"

namespace stackbond {
namespace {

constexpr double min_capacity = 8'000;
constexpr double max_capacity = 1.25e9;
constexpr double min_gain = 1.02;
constexpr double max_cruise_gain = 1.12;
constexpr double max_gain = 2.5;
constexpr double drain_gain = 0.6;
constexpr double rest_gain = 0.97;
// Loss up to this fraction is taken as random, and the lost bytes count as carried.
constexpr double random_loss_fraction = 0.02;
constexpr double congestion_loss_fraction = 0.15;
constexpr Duration min_queue_limit = 5ms;
constexpr Duration max_jitter_sample = 15ms;
constexpr Duration max_noise = 60ms;
// About one in this many samples exceeds the peak delay.
constexpr int peak_sample_count = 32;
// A drain removes this much more than the estimated queue, to test the estimate.
constexpr Duration drain_margin = 2ms;
constexpr Duration max_drain_amount = 300ms;
constexpr size_t min_interval_bytes = 4'000;
constexpr Duration min_correction_span = 40ms;
// A sender in slow start takes any pacing delay for saturation, and then grows only slowly. Its own window limits what
// this rate can put into the queue of a slower channel.
constexpr double slow_start_rate = 5e6;
// The first window holds this much per `initial_window_time` of feedback delay, and then grows faster than slow start.
// A larger one would overflow the buffer of a thin line before its first receipt.
constexpr size_t initial_window = 7 * max_packet_size;
constexpr Duration initial_window_time = 40ms;
constexpr size_t startup_window_gain = 5;
constexpr Duration min_pulse_feedback_delay = 450ms;
constexpr Duration pulse_duration = 100ms;
// The standing queue grows by this much per unit of variation above that of a constant channel.
constexpr Duration standing_queue_slope = 300ms;
constexpr Duration max_standing_queue = 15ms;
constexpr double constant_variation = 0.04;
constexpr double variation_sample_count = 64;
constexpr uint8_t max_capacity_sample_count = 200;
// Below the period of MinimumFilter, which needs a sample without a queue.
constexpr Duration full_drain_interval = 4s;
// The standing queue is refilled within a third of this time and two feedback delays. If it does not return, the
// capacity has risen.
constexpr Duration refill_time = 30ms;

}  // namespace

void RateController::add_sample(const DeliverySample& sample, Duration feedback_delay, TimePoint now) {
  feedback_delay_ = feedback_delay;
  update_delays(sample);
  if (is_starting()) grow_startup_window(sample.delivered_bytes, now);
  // An interval that includes idle time would understate the rate.
  if (interval_ && sample.send_time - interval_->send_time < 1s) {
    interval_->delivered_bytes += sample.delivered_bytes;
    interval_->lost_bytes += sample.lost_bytes;
    interval_->limited_bytes += sample.limited_bytes;
    correct_initial_capacity(sample.arrival_time - interval_->arrival_time);
    const Duration min_span = (is_accelerating() ? 5ms : 20ms) + 4 * jitter_;
    if (sample.arrival_time - interval_->arrival_time < min_span || interval_->delivered_bytes < min_interval_bytes)
      return;
    finish_interval(sample, now);
  }
  interval_ = Interval{sample.send_time, sample.arrival_time};
}

void RateController::grow_startup_window(size_t delivered_bytes, TimePoint now) {
  if (now - round_start_time_ > feedback_delay_) {
    round_start_time_ = now;
    round_bytes_ = 0;
  }
  if (queue_delay_ <= get_queue_limit()) round_bytes_ += delivered_bytes;
  max_round_bytes_ = std::max(max_round_bytes_, round_bytes_);
}

// Whole intervals would take a thin line over 500 ms to converge, during which its queue overflows.
void RateController::correct_initial_capacity(Duration arrival_span) {
  if (is_measured_ || is_over_tcp_ || arrival_span < min_correction_span ||
      queue_delay_ <= get_queue_limit() + arrival_span)
    return;
  const double rate = static_cast<double>(interval_->delivered_bytes) / to_seconds(arrival_span);
  if (rate < capacity_ / max_gain) assume_capacity(rate);
}

void RateController::start_term() {
  interval_.reset();
  policer_.interrupt_series();
  empty_delay_.reset();
  drain_ = {};
  if (phase_ == Phase::draining) phase_ = Phase::probing;
}

void RateController::assume_capacity(double capacity) {
  capacity_ = mean_capacity_ = std::clamp(capacity, min_capacity, max_capacity);
  gain_ = max_cruise_gain;
  if (is_starting()) phase_ = Phase::probing;
  is_measured_ = true;
}

double RateController::get_pacing_rate(bool carries_slow_start, TimePoint now) const {
  double rate = capacity_ * (now < drain_.end_time ? drain_gain : is_resting(now) ? rest_gain : gain_ + refill_gain_);
  if (is_starting() && carries_slow_start) {
    rate = std::max(capacity_ * gain_, slow_start_rate);
  } else if (now >= pulse_end_time_ && is_accelerating()) {
    rate = capacity_;
  }
  return std::min(rate, policer_.get_rate_limit(now));
}

size_t RateController::get_max_window(Duration feedback_delay) const {
  if (!is_starting() && is_measured_) return SIZE_MAX;
  const auto first_window = static_cast<size_t>(initial_window * std::max(feedback_delay, initial_window_time).count() /
                                                initial_window_time.count());
  return std::max(first_window, startup_window_gain * max_round_bytes_);
}

double RateController::get_window_rate(TimePoint now) const {
  return capacity_ * (now < drain_.end_time ? 1 : gain_ + refill_gain_);
}

void RateController::update_delays(const DeliverySample& sample) {
  if (!empty_delay_) {
    empty_delay_ = sample.base_delay + noise_;
    previous_delay_ = sample.delay;
  }
  if (phase_ == Phase::draining) {
    evaluate_drain(sample);
  } else if (!is_accelerating() || sample.limited_bytes == 0) {
    jitter_ += (std::min(std::chrono::abs(sample.delay - previous_delay_), max_jitter_sample) - jitter_) / 16;
  }
  // Jitter that preserves order adds more delay under load, so only a loaded channel can lower the reference.
  if (sample.limited_bytes > 0 && sample.delay < *empty_delay_) *empty_delay_ += (sample.delay - *empty_delay_) / 4;
  // The queue that ends Phase::starting is not typical.
  if (sample.limited_bytes > 0 && capacity_sample_count_ > peak_sample_count / 4)
    peak_delay_ += sample.delay - sample.base_delay > peak_delay_ ? drain_margin : -drain_margin / peak_sample_count;
  noise_ = std::clamp<Duration>(*empty_delay_ - sample.base_delay, 0ms, max_noise);
  empty_delay_ = sample.base_delay + noise_;
  queue_delay_ = sample.delay - *empty_delay_;
  previous_delay_ = sample.delay;
}

void RateController::evaluate_drain(const DeliverySample& sample) {
  if (sample.send_time <= drain_.start_time) drain_.start_delay = sample.delay;
  if (sample.send_time < drain_.end_time) return;
  phase_ = Phase::probing;
  if (drain_.is_partial) return;
  drain_.has_emptied_queue = drain_.start_delay - sample.delay < drain_.amount * 2 / 3;
  if (sample.delay < *empty_delay_) {
    empty_delay_ = sample.delay;
  } else if (drain_.has_emptied_queue) {
    *empty_delay_ += std::min<Duration>((sample.delay - *empty_delay_) / 2, 10ms);
  }
}

void RateController::plan_drain(Duration delay, TimePoint now) {
  // The queue has grown further while this sample was under way.
  const Duration growth = scale_duration(std::min(feedback_delay_, now - gain_time_), std::min(gain_ - 1, 0.1));
  const Duration margin = drain_margin + (drain_.has_emptied_queue ? 0ms : noise_ / 2);
  const bool is_partial = get_standing_queue() > 0ms && now - full_drain_time_ < full_drain_interval;
  if (!is_partial) full_drain_time_ = now;
  const Duration amount =
      std::min(queue_delay_ + growth + (is_partial ? -get_standing_queue() : margin), max_drain_amount);
  drain_ = {.start_time = now,
            .end_time = now + scale_duration(amount, 1 / (1 - drain_gain)),
            .amount = amount,
            .start_delay = delay,
            .is_partial = is_partial,
            .ends_acceleration = is_accelerating()};
}

void RateController::finish_interval(const DeliverySample& sample, TimePoint now) {
  const bool was_lossy = loss_fraction_ > congestion_loss_fraction;
  const Measurement measurement = measure_interval(sample);
  const auto delivered_bytes = static_cast<double>(interval_->delivered_bytes);
  const auto lost_bytes = static_cast<double>(interval_->lost_bytes);
  // A full buffer delivers at the line's rate, whereas a policer behind it delivers far less.
  const bool is_line_busy =
      measurement.has_long_queue || 4 * delivered_bytes > capacity_ * to_seconds(measurement.arrival_span);
  if (measurement.has_queue && is_line_busy && (phase_ == Phase::draining || measurement.is_lossy)) {
    policer_.interrupt_series();
  } else {
    policer_.add_interval({delivered_bytes, lost_bytes, interval_->send_time, sample.arrival_time}, capacity_ / 4, now);
  }
  // A short outage loses most of one interval, whereas a lower capacity also loses the next.
  if (was_lossy || lost_bytes < delivered_bytes || measurement.has_long_queue) update_capacity(measurement);
  capacity_ = std::clamp(std::min(capacity_, policer_.get_rate_limit(now)), min_capacity, max_capacity);
  if (measurement.is_limited || is_starting()) {
    capacity_sample_count_ =
        is_starting() ? 1 : std::min<uint8_t>(capacity_sample_count_ + 1, max_capacity_sample_count);
    mean_capacity_ += (capacity_ - mean_capacity_) / capacity_sample_count_;
  }
  schedule_pulse(now);
  const Duration standing_queue = get_standing_queue();
  const Duration missing_queue = std::clamp(standing_queue - queue_delay_, Duration::zero(), standing_queue);
  refill_gain_ =
      measurement.is_lossy ? 0 : 3 * to_seconds(missing_queue) / to_seconds(refill_time + 2 * feedback_delay_);
  update_phase(measurement, sample.delay, now);
}

RateController::Measurement RateController::measure_interval(const DeliverySample& sample) {
  const auto sent_bytes = static_cast<double>(interval_->delivered_bytes + interval_->lost_bytes);
  const auto lost_bytes = static_cast<double>(interval_->lost_bytes);
  loss_fraction_ += (lost_bytes / sent_bytes - loss_fraction_) * std::min(sent_bytes / 100'000, 1.0);
  const Duration arrival_span = sample.arrival_time - interval_->arrival_time;
  Measurement result{.carried_bytes = sent_bytes - std::max(0.0, lost_bytes - random_loss_fraction * sent_bytes),
                     .arrival_span = arrival_span,
                     .send_span = sample.send_time - interval_->send_time,
                     .is_limited = static_cast<double>(interval_->limited_bytes) > 0.75 * sent_bytes,
                     .is_lossy = loss_fraction_ > congestion_loss_fraction,
                     .has_queue = queue_delay_ > get_queue_limit()};
  result.has_long_queue = queue_delay_ > get_queue_limit() + arrival_span;
  const bool is_in_drain = sample.send_time > drain_.start_time &&
                           (interval_->send_time < drain_.end_time || is_resting(interval_->send_time));
  // A sender that its window limits is held back within each burst, and pauses between them.
  const bool is_at_capacity =
      result.is_limited && sent_bytes * max_cruise_gain >= capacity_ * to_seconds(result.send_span);
  // Below the capacity, the arrival rate only repeats the sending rate. Taking it for the capacity would lower the
  // sending rate further. A short buffer overflows before its queue is long, even if the sender is not held back.
  result.is_saturated = result.has_long_queue ||
                        ((result.is_lossy || (!is_measured_ && result.is_limited)) && result.has_queue) ||
                        (is_at_capacity && !is_in_drain && (queue_delay_ > get_queue_limit() / 3 || result.is_lossy));
  return result;
}

void RateController::update_capacity(const Measurement& measurement) {
  const auto& [carried_bytes, arrival_span, send_span, is_limited, is_lossy, has_queue, has_long_queue, is_saturated] =
      measurement;
  const bool is_cruising = gain_ <= max_cruise_gain;
  if (is_saturated && (has_queue || is_lossy || !is_accelerating())) {
    const double rate = std::min(carried_bytes / to_seconds(arrival_span),
                                 2 * std::max(capacity_ * gain_, is_starting() ? slow_start_rate : 0));
    if (is_cruising)
      variation_ += (std::min(std::abs(rate / capacity_ - 1), 0.5) - variation_) / variation_sample_count;
    const double weight = has_long_queue || (is_lossy && has_queue) || !is_cruising ? 0.6 : 0.25;
    const double min_rate =
        is_over_tcp_ ? capacity_ * std::exp2(-to_seconds(arrival_span) / to_seconds(feedback_delay_)) : 0;
    capacity_ = std::max(capacity_ + (rate - capacity_) * (is_measured_ ? weight : 1), min_rate);
    is_measured_ = true;
  } else if (const double rate = carried_bytes / to_seconds(std::max(arrival_span, send_span)); rate > capacity_) {
    capacity_ += (rate - capacity_) * (is_cruising ? 0.5 : 1);
    is_measured_ = true;
  }
}

void RateController::update_phase(const Measurement& measurement, Duration delay, TimePoint now) {
  const bool is_draining = phase_ == Phase::draining;
  const bool has_standing_queue = measurement.has_queue && measurement.is_saturated && get_standing_queue() > 0ms;
  if (!is_draining && queue_delay_ > get_drain_threshold() && (measurement.is_limited || measurement.has_long_queue)) {
    phase_ = Phase::draining;
    plan_drain(delay, now);
    reset_gain(drain_.end_time);
  } else if (measurement.is_lossy || capacity_ >= policer_.get_rate_limit(now) ||
             (!is_draining && has_standing_queue)) {
    if (!is_draining) phase_ = Phase::probing;
    reset_gain(now);
  } else if (measurement.is_limited && !measurement.has_queue && interval_->send_time >= gain_time_ &&
             !is_resting(interval_->send_time)) {
    raise_gain(measurement.send_span, now);
  }
}

// On a long path, a high gain would overflow the channel's buffer before the first sign of a queue returns, and the
// repairs would miss the gap timeout. One pulse per round trip measures the same.
void RateController::schedule_pulse(TimePoint now) {
  if (feedback_delay_ < min_pulse_feedback_delay) {
    pulse_end_time_ = no_deadline;
  } else if (pulse_end_time_ == no_deadline || now - pulse_end_time_ > feedback_delay_) {
    pulse_end_time_ = now + pulse_duration;
  }
}

void RateController::raise_gain(Duration send_span, TimePoint now) {
  probed_queue_ += scale_duration(send_span, gain_ - 1 + refill_gain_);
  if (probed_queue_ < 2 * get_queue_limit()) return;
  gain_ = std::min(2 * gain_ - 1, max_gain);
  gain_time_ = now;
  probed_queue_ = {};
}

void RateController::reset_gain(TimePoint now) {
  // A saturated channel reaches the queue limit after about this long.
  const Duration cycle_time = 150ms + feedback_delay_;
  gain_ = std::clamp(1 + to_seconds(get_queue_limit()) / to_seconds(cycle_time), min_gain, max_cruise_gain);
  gain_time_ = now;
  probed_queue_ = {};
}

bool RateController::is_variable() const { return variation_ > constant_variation; }

bool RateController::is_resting(TimePoint time) const {
  return is_sparing_ && time < drain_.end_time + full_drain_interval &&
         capacity_sample_count_ > peak_sample_count / 4 && !is_variable();
}

Duration RateController::get_queue_limit() const { return min_queue_limit + 2 * jitter_; }

Duration RateController::get_standing_queue() const {
  return std::clamp<Duration>(scale_duration(standing_queue_slope, variation_ - constant_variation), 0ms,
                              max_standing_queue);
}

Duration RateController::get_drain_threshold() const { return get_queue_limit() + get_standing_queue(); }

}  // namespace stackbond
