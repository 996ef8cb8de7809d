#include "multilink/saturation_meter.h"

#include <algorithm>
#include <utility>

#include "multilink/delay_estimator.h"
#include "multilink/queue_manager.h"

namespace stackbond {
namespace {

// Most segments of a video take less than the first time on channels that it fits, and few take more than the second.
constexpr Duration min_full_time = 3400ms;
constexpr Duration max_segment_time = 12s;
// A flow that reacts to congestion signals keeps less. Any other one would lose packets while it waits.
constexpr Duration max_backlog_time = 500ms;

}  // namespace

void SaturationMeter::update(const Observation& observation, TimePoint now) {
  const auto& [sent_bytes, capacity, backlog_time, unresponsive_backlog_time] = observation;
  min_backlog_time_ = std::min(min_backlog_time_, backlog_time);
  if (unresponsive_backlog_time > max_backlog_time) {
    is_full_ = true;
    level_ = min_full_time;
  }
  const Duration elapsed = std::min(now - sample_time_, max_segment_time);
  if (elapsed < min_full_time / 20) return;
  sample_time_ = now;
  const auto bytes = static_cast<double>(sent_bytes - std::exchange(sample_start_bytes_, sent_bytes));
  // Channels with losses or stalls are full at any load while a backlog lasts.
  const bool had_backlog = std::exchange(min_backlog_time_, backlog_time) > min_queue_target;
  const double load = had_backlog ? 1 : bytes / (capacity * to_seconds(elapsed));
  // The level rises with the time at a load of 85%, stays at 80%, and falls eight times as fast at 0.
  level_ += scale_duration(elapsed, load < 0.8 ? 10 * load - 8 : std::min(20 * load - 16, 1.0));
  is_full_ = is_full_ || level_ >= std::max(min_full_time, segment_time_ * 5 / 4);
  if (is_full_) level_ = std::min(level_, min_full_time);
  if (level_ <= 0ms) end_burst(capacity, now);
}

void SaturationMeter::end_burst(double capacity, TimePoint now) {
  const uint64_t bytes = sample_start_bytes_ - std::exchange(burst_start_bytes_, sample_start_bytes_);
  const Duration time = scale_duration(1s, static_cast<double>(bytes) / capacity);
  if (time > max_segment_time || now - segment_end_time_ > 2 * max_segment_time) segment_time_ = {};
  if (time <= max_segment_time && time > segment_time_ / 2) {
    segment_time_ = std::max(segment_time_, time);
    segment_end_time_ = now;
  }
  level_ = {};
  is_full_ = false;
}

}  // namespace stackbond
