#pragma once

#include "multilink/rate_limiter.h"

namespace stackbond {

// A site can read a preloaded packet that the queue drops later, and that is therefore neither billed nor charged to
// the rate plan. This bounds such packets. Without a plan it allows everything.
class PreloadBudget {
 public:
  // 0 removes the limit.
  void set_plan_rate(uint32_t kilobits_per_second) { cancellations_.set_rate(kilobits_per_second); }
  void remove_credit(TimePoint now) { cancellations_.limit_credit(0s, now); }
  // Preloaded packets of `size` bytes will not be bound.
  void charge_cancellation(size_t size, TimePoint now) {
    cancellations_.charge_packet(size * cancellation_weight, now);
  }

  // Returns whether a packet of a queue of `queued_bytes` may be preloaded.
  bool check_queue(size_t queued_bytes, TimePoint now) {
    if (static_cast<double>(queued_bytes) > cancellations_.get_bytes_per_second() * to_seconds(max_backlog))
      overflow_end_time_ = now + max_backlog;
    return now >= std::max(overflow_end_time_, cancellations_.get_release_time());
  }

 private:
  // A queue that needs longer at the plan's rate will drop packets.
  static constexpr Duration max_backlog = 3s;
  // Cancellations may take 1/32 of the plan, and one backlog at once.
  static constexpr int cancellation_weight = 32;

  RateLimiter cancellations_{cancellation_weight * max_backlog};
  TimePoint overflow_end_time_ = distant_past;
};

}  // namespace stackbond
