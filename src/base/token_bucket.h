#pragma once

#include <algorithm>

#include "base/time.h"

namespace stackbond {

// Grants one token per `interval`, and up to `burst_count` at once.
class TokenBucket {
 public:
  TokenBucket(Duration interval, int burst_count) : interval_(interval), burst_duration_(burst_count * interval) {}

  bool try_acquire_token(TimePoint now) {
    const TimePoint next_spent_until = std::max(spent_until_, now - burst_duration_) + interval_;
    if (next_spent_until > now) return false;
    spent_until_ = next_spent_until;
    return true;
  }

 private:
  Duration interval_;
  Duration burst_duration_;
  TimePoint spent_until_ = distant_past;
};

}  // namespace stackbond
