#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace stackbond {

enum class QueueVerdict { send, signal_congestion, drop };

inline constexpr Duration min_queue_target = 25ms;

// What a link's queue may hold without a congestion signal.
struct QueueLimits {
  // The queueing delay that a bulk flow needs to keep all channels busy.
  Duration target{};
  // What all channels together send in that time. A smaller queue exceeds the target only while one channel lags.
  size_t target_bytes = 0;

  // Rises to `current` at once and falls to it over seconds, so that a short stall causes no signal.
  void follow(const QueueLimits& current, Duration elapsed);
};

// Active queue management for one flow. It follows CoDel, but signals only while the backlog is not shrinking, so an
// unresponsive flow that the channels can carry loses nothing while it drains the backlog of a start or an outage.
class QueueManager {
 public:
  // Judges the packet at the head of the flow, which has waited for `sojourn`.
  QueueVerdict judge_packet(Duration sojourn, size_t backlog_bytes, Duration target, TimePoint now);
  void reset() { *this = QueueManager(); }

 private:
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
