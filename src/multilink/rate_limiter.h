#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace stackbond {

// A token bucket of bytes that may go into debt by one packet. It has no limit until set_rate() is called.
class RateLimiter {
 public:
  // After a pause, the bytes of `burst_duration` may pass at once.
  explicit RateLimiter(Duration burst_duration) : burst_duration_(burst_duration) {}

  // 0 removes the limit.
  void set_rate(uint32_t kilobits_per_second) {
    if (kilobits_per_second == 0 && kilobits_per_second_ != 0) spent_until_ = distant_past;
    kilobits_per_second_ = kilobits_per_second;
  }

  void set_burst_duration(Duration duration) { burst_duration_ = duration; }

  [[nodiscard]] double get_bytes_per_second() const {
    return kilobits_per_second_ == 0 ? INFINITY : kilobits_per_second_ * 125.0;
  }
  // Returns the time from which the next packet may pass.
  [[nodiscard]] TimePoint get_release_time() const { return spent_until_; }

  // Leaves at most the bytes of `credit` for a burst at `now`.
  void limit_credit(Duration credit, TimePoint now) { spent_until_ = std::max(spent_until_, now - credit); }
  // Lets the next packet pass at most `debt` after `now`.
  void limit_debt(Duration debt, TimePoint now) { spent_until_ = std::min(spent_until_, now + debt); }

  void charge_packet(size_t size, TimePoint now) {
    if (kilobits_per_second_ == 0) return;
    const uint64_t millibits = size * 8000 + remaining_millibits_;
    remaining_millibits_ = static_cast<uint32_t>(millibits % kilobits_per_second_);
    spent_until_ = std::max(spent_until_, now - burst_duration_) + Duration(millibits / kilobits_per_second_);
  }

 private:
  Duration burst_duration_;
  uint32_t kilobits_per_second_ = 0;
  // What the previous packet used of its last microsecond.
  uint32_t remaining_millibits_ = 0;
  TimePoint spent_until_ = distant_past;
};

}  // namespace stackbond
