#include "multilink/delay_floor.h"

#include <algorithm>
#include <utility>

#include "multilink/delay_estimator.h"

namespace stackbond {
namespace {

// BBR keeps its lowest round-trip time for this long, and then pauses for at least 200 ms.
constexpr Duration bbr_period = 10s;
constexpr Duration period_tolerance = 2500ms;
constexpr Duration min_pause_duration = 180ms;
// A floor that starts much earlier than BBR's next measurement only slows the flow down.
constexpr Duration skew_floor_onset = 7s;
// Every packet that BBR measures must have waited for the raised floor.
constexpr Duration raise_margin = 300ms;
// BBR's window and rate estimate need this long to recover after the floor rose.
constexpr Duration recovery_time = 8s;
constexpr double rate_weight = 0.25;
// The load after that time as a share of the earlier one, which leaves room for BBR's pauses. Later it must be higher.
constexpr double min_recovered_share = 0.9;
constexpr Duration gain_time = 20s;
constexpr double min_gained_share = 1.05;
// The raised floor as a share of the lead time, and its fall per second. Above 1, the slow channels are used at once.
// Later, BBR's window of two round trips still covers them, and each pause is shorter.
constexpr double initial_lead_share = 1.3;
constexpr double final_lead_share = 0.62;
constexpr double lead_share_slope = 0.02;

}  // namespace

void DelayFloor::add_arrival(Duration gap, TimePoint now) {
  pause_.excess += gap - 2 * usual_gap_;
  pause_.max_gap = std::max(pause_.max_gap, gap);
  if (pause_.excess > pause_.max_excess) {
    pause_.max_excess = pause_.excess;
    pause_.end_time = now;
  } else if (pause_.excess <= Duration::zero()) {
    finish_pause();
    pause_ = {.start_time = now, .end_time = now};
  }
}

void DelayFloor::finish_pause() {
  const Duration duration = pause_.end_time - pause_.start_time;
  // A stall or a timeout is one long gap.
  if (duration < min_pause_duration || pause_.max_excess < duration / 4 || pause_.max_gap > duration * 2 / 3) return;
  const Duration period = pause_.start_time - std::exchange(previous_pause_end_time_, pause_.end_time);
  if (has_failed_ || is_raised(pause_.end_time) || std::chrono::abs(period - bbr_period) > period_tolerance) return;
  raise_time_ = pause_.end_time + bbr_period - raise_margin;
  lead_time_ = {};
}

void DelayFloor::update(const Load& load, const DelayFloorLimits& limits, TimePoint now) {
  usual_gap_ = scale_duration(1s, 1 / std::max(load.flow_packet_rate, 1.0));
  if (is_raised(now)) {
    check_gain(load.total_rate, now);
    return;
  }
  rate_before_ += (load.total_rate - rate_before_) * rate_weight;
  rate_after_ = load.total_rate;
  const bool is_needed = now < raise_time_ && rate_before_ > limits.saturation_rate && !load.uses_slow_channel;
  lead_time_ = is_needed ? limits.lead_time : Duration::zero();
}

// A flow whose socket buffer is too small for the longer round trip is faster without the slow channels, and one with
// a rate limit of its own has only the delay.
void DelayFloor::check_gain(double total_rate, TimePoint now) {
  if (now - raise_time_ < recovery_time) return;
  rate_after_ += (total_rate - rate_after_) * rate_weight;
  const double min_share = now - raise_time_ < gain_time ? min_recovered_share : min_gained_share;
  if (rate_after_ >= min_share * rate_before_) return;
  has_failed_ = true;
  raise_time_ = no_deadline;
}

Duration DelayFloor::get_duration(const DelayFloorLimits& limits, TimePoint now) const {
  if (!is_raised(now)) return now - start_time_ < skew_floor_onset ? Duration::zero() : limits.skew_floor;
  const double share = initial_lead_share - to_seconds(now - raise_time_) * lead_share_slope;
  return scale_duration(lead_time_, std::max(share, final_lead_share));
}

}  // namespace stackbond
