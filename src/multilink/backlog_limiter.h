#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond {

// Tail drop for one flow. The limit is what the flow has sent in its latest interval, so a packet that is admitted
// waits for about one interval.
class BacklogLimiter {
 public:
  void record_sent_packet(size_t size, Duration interval, TimePoint now) {
    if (interval_start_time_ == no_deadline) interval_start_time_ = now;
    if (const Duration elapsed = now - interval_start_time_; elapsed >= interval) {
      const double bytes = static_cast<double>(sent_bytes_) * to_seconds(interval) / to_seconds(elapsed);
      max_bytes_ = std::max(static_cast<size_t>(bytes), min_backlog_limit);
      had_drop_ = std::exchange(has_drop_, false);
      interval_start_time_ = now;
      sent_bytes_ = 0;
    }
    sent_bytes_ += size;
  }

  bool try_admit_packet(size_t backlog_bytes) {
    has_drop_ = has_drop_ || backlog_bytes > max_bytes_;
    return backlog_bytes <= max_bytes_;
  }

  // Returns whether the current or the previous interval had a drop.
  [[nodiscard]] bool has_recent_drop() const { return has_drop_ || had_drop_; }
  [[nodiscard]] size_t get_max_bytes() const { return max_bytes_; }

 private:
  static constexpr size_t min_backlog_limit = 8 * max_packet_size;

  TimePoint interval_start_time_ = no_deadline;
  size_t sent_bytes_ = 0;
  size_t max_bytes_ = SIZE_MAX;
  bool has_drop_ = false;
  bool had_drop_ = false;
};

}  // namespace stackbond
