#pragma once

#include "base/ids.h"
#include "multilink/rate_limiter.h"

namespace stackbond {

// Enforces the upstream rate plan on the packets that reassembly releases. An agent shapes a packet when it first sends
// it, but a repair or a new term delays packets and then releases them together. `max_backlog` is the longest such
// delay.
class UpstreamPolicer {
 public:
  explicit UpstreamPolicer(Duration max_backlog) : limiter_(max_backlog) {}

  // 0 removes the limit.
  void set_rate(uint32_t kilobits_per_second) { limiter_.set_rate(kilobits_per_second); }
  // Leaves at most the bytes of `credit` for a burst at `now`.
  void limit_credit(Duration credit, TimePoint now) { limiter_.limit_credit(credit, now); }
  // Sequence numbers restart at 0. The credit stays, so a site gains nothing by restarting.
  void start_session() { charged_below_ = 0; }

  // Returns false if the packet exceeds the plan. A packet that a new term resends is not charged again.
  bool try_admit_packet(SequenceNumber sequence, size_t size, TimePoint now) {
    if (sequence < charged_below_) return true;
    if (now < limiter_.get_release_time()) return false;
    limiter_.charge_packet(size, now);
    charged_below_ = sequence + 1;
    return true;
  }

 private:
  RateLimiter limiter_;
  SequenceNumber charged_below_ = 0;
};

}  // namespace stackbond
