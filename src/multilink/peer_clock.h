#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace stackbond {

// Converts the peer's 32-bit timestamps to local time. The result is off by a constant, apart from drift.
class PeerClock {
 public:
  static uint32_t encode_time(TimePoint time) { return static_cast<uint32_t>(time.time_since_epoch().count()); }

  // The first timestamp sets the constant, as if it had travelled for `assumed_delay`.
  TimePoint convert_timestamp(uint32_t timestamp, Duration assumed_delay, TimePoint now) {
    const uint32_t difference = encode_time(now) - timestamp;
    delay_ = is_set_ ? delay_ + Duration(static_cast<int32_t>(difference - difference_)) : assumed_delay;
    // Real clocks never drift this far. The bound keeps the arithmetic defined for any timestamps.
    delay_ = std::clamp<Duration>(delay_, -max_delay, max_delay);
    difference_ = difference;
    is_set_ = true;
    return now - delay_;
  }

 private:
  static constexpr Duration max_delay = std::chrono::hours(24 * 30);

  Duration delay_{};
  uint32_t difference_ = 0;
  bool is_set_ = false;
};

}  // namespace stackbond
