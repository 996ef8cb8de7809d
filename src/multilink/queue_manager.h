#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "multilink/backlog_limiter.h"

namespace stackbond {

enum class QueueVerdict { send, signal_congestion, drop };

inline constexpr Duration min_queue_target = 25ms;

// What a link's queue may hold without a congestion signal.
struct QueueLimits {
  // The queueing delay that a bulk flow needs to keep all channels busy.
  Duration target{};
  // What all channels together send in that time. A smaller queue exceeds the target only while one channel lags.
  size_t target_bytes = 0;
  // A channel uses late binding. A drop at the head of a flow would then discard a packet that it has carried.
  bool needs_tail_drop = false;
  // A flow with priority whose packet has waited for longer has caused congestion.
  Duration max_priority_delay = 8 * min_queue_target;
  // A packet that has waited for longer is dropped.
  Duration max_delay = Duration::max();

  // Rises to `current` at once and falls to it over seconds, so that a short stall causes no signal.
  void follow(const QueueLimits& current, Duration elapsed);
};

// Active queue management for one flow. It follows CoDel, but signals only while the backlog is not shrinking, so an
// unresponsive flow that the channels can carry loses nothing while it drains the backlog of a start or an outage.
class QueueManager {
 public:
  // Judges the packet at the head of the flow, which has waited for `sojourn`.
  QueueVerdict judge_packet(Duration sojourn, size_t backlog_bytes, Duration target, TimePoint now);
  // Call it for each packet that leaves the flow without a drop.
  void record_sent_packet(size_t size, const QueueLimits& limits, TimePoint now);
  // Call it when a packet is dropped for its age. Such drops shrink the backlog, and would hide the overload.
  void handle_expired_packet() { is_overloaded_ = is_overloaded_ || backlog_limiter_; }
  // Returns false if a packet that arrives must be dropped.
  bool try_admit_packet(size_t backlog_bytes) {
    return !is_dropping_tail() || backlog_limiter_->try_admit_packet(backlog_bytes);
  }
  // Returns whether much of the backlog will be dropped at the head despite the tail drop.
  [[nodiscard]] bool has_excess_backlog(size_t backlog_bytes) const {
    return is_dropping_tail() && backlog_bytes / 2 > backlog_limiter_->get_max_bytes();
  }
  [[nodiscard]] bool is_overloaded() const { return is_overloaded_; }
  void reset() { *this = QueueManager(); }

 private:
  [[nodiscard]] bool is_dropping_tail() const { return is_overloaded_ && backlog_limiter_; }

  // Exists while the flow exceeds the target and QueueLimits::needs_tail_drop is set.
  std::optional<BacklogLimiter> backlog_limiter_;
  TimePoint next_check_time_ = no_deadline;
  // The first packet above the target.
  TimePoint excess_start_time_;
  // The last check at which the backlog had shrunk, or excess_start_time_.
  TimePoint growth_start_time_;
  size_t checked_backlog_bytes_ = 0;
  uint32_t signal_count_ = 0;
  bool is_overloaded_ = false;
};

}  // namespace stackbond
