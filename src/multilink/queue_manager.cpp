#include "multilink/queue_manager.h"

#include <algorithm>
#include <cmath>

#include "base/ids.h"

namespace stackbond {
namespace {

constexpr Duration min_interval = 100ms;
// A flow whose backlog grows for this long despite signals is unresponsive and exceeds the capacity.
constexpr Duration overload_time = 3s;
// The queueing delay that an overloading flow keeps, in addition to the target.
constexpr Duration overload_margin = 200ms;
// The backlog of an unresponsive flow that sends in bursts shrinks in each pause, but its delay reaches this margin.
constexpr Duration burst_overload_margin = 1500ms;

constexpr Duration limit_decay_time = 3s;

}  // namespace

void QueueLimits::follow(const QueueLimits& current, Duration elapsed) {
  const double factor = std::max(1 - to_seconds(elapsed) / to_seconds(limit_decay_time), 0.0);
  target = std::max(current.target, Duration(std::lround(static_cast<double>(target.count()) * factor)));
  target_bytes =
      std::max(current.target_bytes, static_cast<size_t>(std::lround(static_cast<double>(target_bytes) * factor)));
  needs_tail_drop = current.needs_tail_drop;
}

void QueueManager::record_sent_packet(size_t size, const QueueLimits& limits, TimePoint now) {
  if (!limits.needs_tail_drop || next_check_time_ == no_deadline) return backlog_limiter_.reset();
  if (!backlog_limiter_) backlog_limiter_.emplace();
  backlog_limiter_->record_sent_packet(size, limits.target + overload_margin, now);
}

QueueVerdict QueueManager::judge_packet(Duration sojourn, size_t backlog_bytes, Duration target, TimePoint now) {
  if (is_dropping_tail() && backlog_limiter_->has_recent_drop())
    return sojourn > target + burst_overload_margin ? QueueVerdict::drop : QueueVerdict::send;
  if (sojourn < target || backlog_bytes <= 4 * max_packet_size) {
    reset();
    return QueueVerdict::send;
  }
  if (is_overloaded_) return sojourn > target + overload_margin ? QueueVerdict::drop : QueueVerdict::send;
  // The flow needs one round trip, which includes this queue, to react to a signal.
  const Duration interval = std::max(min_interval, 3 * target / 2);
  if (next_check_time_ == no_deadline) {
    next_check_time_ = now + min_interval;
    excess_start_time_ = growth_start_time_ = now;
    checked_backlog_bytes_ = backlog_bytes;
  }
  if (now < next_check_time_) return QueueVerdict::send;
  if (now - excess_start_time_ > overload_time && sojourn > target + burst_overload_margin) {
    is_overloaded_ = true;
    return QueueVerdict::drop;
  }

  const bool has_shrunk = backlog_bytes + max_packet_size < checked_backlog_bytes_;
  checked_backlog_bytes_ = backlog_bytes;
  if (has_shrunk) {
    growth_start_time_ = now;
    signal_count_ = 0;
    next_check_time_ = now + interval;
    return QueueVerdict::send;
  }
  is_overloaded_ = now - growth_start_time_ > overload_time && sojourn > target + overload_margin;
  next_check_time_ = now + std::chrono::duration_cast<Duration>(interval / std::sqrt(++signal_count_));
  return QueueVerdict::signal_congestion;
}

}  // namespace stackbond
