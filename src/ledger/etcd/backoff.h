#pragma once

#include <algorithm>

#include "base/time.h"

namespace stackbond::etcd {

// Delays a retry by a tenth of the time since the first of the consecutive failures. Retries stay frequent during a
// leader election and become rare during an outage.
class Backoff {
 public:
  void record_failure(TimePoint now) {
    first_failure_time_ = std::min(first_failure_time_, now);
    retry_time_ = now + std::clamp<Duration>((now - first_failure_time_) / 10, 20ms, 250ms);
  }

  void record_success() { *this = {}; }
  [[nodiscard]] bool has_failed() const { return first_failure_time_ != no_deadline; }
  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }

 private:
  TimePoint first_failure_time_ = no_deadline;
  TimePoint retry_time_ = distant_past;
};

}  // namespace stackbond::etcd
