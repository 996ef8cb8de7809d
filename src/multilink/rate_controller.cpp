#include "multilink/rate_controller.h"

#include <algorithm>

#include "multilink/delay_estimator.h"

namespace stackbond {
namespace {

constexpr double min_capacity = 8'000;
constexpr double max_capacity = 1.25e9;
constexpr double min_probe_gain = 1.06;
constexpr double max_probe_gain = 2.5;
constexpr double min_gain = 0.5;
constexpr double drain_gain = 0.7;
// Loss up to this fraction is taken as random, and the lost bytes count as carried.
constexpr double random_loss_fraction = 0.05;
constexpr double congestion_loss_fraction = 0.15;
constexpr Duration base_target_delay = 8ms;
constexpr Duration max_noise = 80ms;
constexpr Duration noise_decay_time = 4s;
constexpr size_t min_interval_bytes = 4'000;

}  // namespace

void RateController::add_sample(const DeliverySample& sample, Duration feedback_delay, TimePoint now) {
  feedback_delay_ = feedback_delay;
  // An interval that includes idle time would understate the rate.
  if (!has_interval_ || sample.send_time - interval_.send_time > 1s) {
    start_interval(sample);
    return;
  }
  interval_.delivered_bytes += sample.delivered_bytes;
  interval_.lost_bytes += sample.lost_bytes;
  interval_.limited_bytes += sample.limited_bytes;
  const Duration min_span = is_accelerating() ? 8ms : 25ms + noise_;
  if (sample.arrival_time - interval_.arrival_time < min_span || interval_.delivered_bytes < min_interval_bytes) return;
  finish_interval(sample, now);
  start_interval(sample);
}

void RateController::assume_capacity(double capacity) {
  capacity_ = std::clamp(capacity, min_capacity, max_capacity);
  gain_ = probe_gain_ = 1.25;
  is_measured_ = true;
}

void RateController::drain_queue(TimePoint now) {
  if (queue_delay_ > 2ms) drain_end_time_ = now + 40ms + 3 * std::min(queue_delay_, 2 * base_target_delay);
}

double RateController::get_pacing_rate(TimePoint now) const {
  return capacity_ * (now < drain_end_time_ ? std::min(gain_, drain_gain) : gain_);
}

Duration RateController::get_target_delay() const { return base_target_delay + noise_; }

void RateController::start_interval(const DeliverySample& sample) {
  interval_ = {sample.send_time, sample.arrival_time, sample.queue_delay};
  has_interval_ = true;
}

void RateController::finish_interval(const DeliverySample& sample, TimePoint now) {
  const auto sent_bytes = static_cast<double>(interval_.delivered_bytes + interval_.lost_bytes);
  const auto lost_bytes = static_cast<double>(interval_.lost_bytes);
  const double carried_bytes = sent_bytes - std::max(0.0, lost_bytes - random_loss_fraction * sent_bytes);
  const Duration arrival_span = sample.arrival_time - interval_.arrival_time;
  const Duration send_span = sample.send_time - interval_.send_time;
  const bool is_limited = static_cast<double>(interval_.limited_bytes) > 0.75 * sent_bytes;
  loss_fraction_ += (lost_bytes / sent_bytes - loss_fraction_) * std::min(sent_bytes / 100'000, 1.0);
  queue_delay_ = sample.queue_delay;
  update_noise(sample, is_limited, arrival_span, now);

  const Duration busy_delay = noise_ + base_target_delay / 2;
  const bool has_queue = queue_delay_ > busy_delay;
  const bool is_lossy = loss_fraction_ > congestion_loss_fraction;
  // The newest datagram waited for queue_delay_, so the channel was transmitting for at least that long.
  const bool is_saturated = (is_limited && (has_queue || is_lossy)) || queue_delay_ - noise_ > arrival_span;
  if (is_saturated) {
    const double rate = carried_bytes / to_seconds(arrival_span);
    const bool is_far_off = is_accelerating() || queue_delay_ > 3 * get_target_delay();
    capacity_ += (std::min(rate, 2 * capacity_ * probe_gain_) - capacity_) * (is_far_off ? 0.7 : 0.3);
    probe_gain_ = min_probe_gain;
    round_start_time_ = now;
    round_start_capacity_ = capacity_;
    is_measured_ = true;
  } else {
    // Jitter can compress arrivals, but the rate of a channel without a queue never exceeds the sending rate.
    const double rate = carried_bytes / to_seconds(std::max(arrival_span, send_span));
    is_measured_ = is_measured_ || rate > capacity_;
    capacity_ = std::max(capacity_, rate);
    if (is_limited) update_probe_gain(sample, now);
  }
  capacity_ = std::clamp(capacity_, min_capacity, max_capacity);

  const Duration response_time = 2 * feedback_delay_ + 100ms;
  const double correction = to_seconds(get_target_delay() - queue_delay_) / to_seconds(response_time);
  gain_ = has_queue || is_lossy ? std::clamp(1 + correction, min_gain, min_probe_gain) : probe_gain_;
}

void RateController::update_probe_gain(const DeliverySample& sample, TimePoint now) {
  if (interval_.send_time < round_start_time_ || sample.send_time < drain_end_time_) return;
  const bool has_grown = capacity_ > round_start_capacity_ * (1 + (probe_gain_ - 1) / 3);
  probe_gain_ = std::clamp(1 + (probe_gain_ - 1) * (has_grown ? 2 : 0.5), min_probe_gain, max_probe_gain);
  round_start_time_ = now;
  round_start_capacity_ = capacity_;
}

void RateController::update_noise(const DeliverySample& sample, bool is_limited, Duration span, TimePoint now) {
  if (is_limited) noise_ -= scale_duration(noise_, std::min(to_seconds(span) / to_seconds(noise_decay_time), 0.5));
  if (!is_limited || queue_delay_ <= get_target_delay()) {
    excess_start_time_ = no_deadline;
    return;
  }
  if (excess_start_time_ == no_deadline) excess_start_capacity_ = capacity_;
  if (excess_start_time_ == no_deadline || std::chrono::abs(queue_delay_ - excess_start_delay_) > queue_delay_ / 3) {
    excess_start_time_ = now;
    excess_start_delay_ = queue_delay_;
  } else if (sample.send_time > excess_start_time_ + feedback_delay_ + 150ms && queue_delay_ < max_noise) {
    // Sending below the arrival rate would have shortened a queue of this sender.
    noise_ = queue_delay_;
    capacity_ = std::max(capacity_, excess_start_capacity_);
    excess_start_time_ = no_deadline;
  }
}

}  // namespace stackbond
