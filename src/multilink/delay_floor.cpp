#include "multilink/delay_floor.h"

#include <algorithm>

#include "multilink/delay_estimator.h"

namespace stackbond {
namespace {

// BBR keeps its lowest round-trip time for this long, and first renews it at that age of the flow.
constexpr Duration min_rtt_lifetime = 10s;
constexpr Duration onset_margin = 300ms;
// A step adds this share of the round trip. BBR's window also has room for bursts of the given length.
constexpr double step_share = 0.8;
constexpr Duration min_step = 8ms;
// CUBIC's window grows by this much before the first step.
constexpr double cubic_growth_bytes = 400 * max_packet_size;
// A load above this share of a capacity needs more, and one below this share of its earlier value has suffered.
constexpr double full_share = 0.65;
// A sender's measurement of its round trip, or a channel's stall, lowers the load of up to this many updates.
constexpr int max_low_update_count = 2;

}  // namespace

bool DelayFloorLimits::is_heavy(double rate) const { return rate > full_share * first_capacity; }

Duration DelayFloorLimits::get_needed_delay(double rate) const {
  Duration needed_delay{};
  for (const auto& [delay, preceding_capacity] : steps) {
    if (rate > full_share * preceding_capacity) needed_delay = std::max(needed_delay, delay);
  }
  return needed_delay;
}

DelayFloor::DelayFloor(TimePoint flow_start_time, bool may_rise, Duration handshake_delay)
    : onset_time_(flow_start_time + min_rtt_lifetime - onset_margin),
      step_time_(onset_time_ - 1s),
      handshake_delay_(handshake_delay),
      duration_(handshake_delay),
      retry_interval_(min_rtt_lifetime),
      may_rise_(may_rise) {}

bool DelayFloor::update(double rate, bool is_heavy, const DelayFloorLimits& limits, TimePoint now) {
  // A sender that has left slow start early grows slowly, and its window carries more without a hold that does not pay.
  const bool is_growing = rate > 1.25 * std::exchange(previous_rate_, rate);
  if (!is_growing && now < onset_time_ && now > onset_time_ - min_rtt_lifetime + 8 * handshake_delay_) {
    const Duration useful_delay =
        std::max(limits.get_needed_delay(0.8 * std::max(rate, mean_rate_)), limits.handshake_delay);
    duration_ = handshake_delay_ = std::min(handshake_delay_, useful_delay);
  }
  mean_rate_ += (rate - mean_rate_) / 4;
  heavy_update_count_ = is_heavy ? heavy_update_count_ + 1 : 0;
  light_update_count_ = is_heavy ? 0 : light_update_count_ + 1;
  slow_update_count_ = rate >= full_share * step_rate_ ? 0 : slow_update_count_ + 1;
  if (slow_update_count_ > max_low_update_count) {
    duration_ = {};
    step_rate_ = 0;
    retry_interval_ *= 2;
    step_time_ = now + retry_interval_;
  } else if (now >= step_time_) {
    const Duration needed_delay = limits.get_needed_delay(mean_rate_);
    Duration step = std::max(scale_duration(limits.rtt + duration_, step_share), min_step);
    // BBR adopts the first step at once, so that one can be larger where much is to be gained.
    if (step_time_ < onset_time_ && needed_delay > step && mean_rate_ < full_share * limits.total_capacity)
      step = std::max(step, scale_duration(1s, cubic_growth_bytes / mean_rate_));
    duration_ = std::min(duration_ + (may_rise_ ? step : 0ms), needed_delay);
    step_rate_ = duration_ > Duration::zero() ? mean_rate_ : 0;
    step_time_ = std::max(now, onset_time_) + min_rtt_lifetime;
  }
  // The flow gets one more update, so that it keeps its retry interval after a failed step. Slow start takes
  // seconds at a long round trip.
  return light_update_count_ <= max_low_update_count + 1 || (handshake_delay_ > 0ms && now < onset_time_);
}

}  // namespace stackbond
