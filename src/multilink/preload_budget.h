#pragma once

#include <optional>
#include <utility>

#include "multilink/link_options.h"
#include "multilink/rate_limiter.h"

namespace stackbond {

// Returns the bytes that a site is billed for. It can read the preloaded packets that never get a sequence number. An
// honest site's are mostly below the exempt share, and it gets none of them. The result rises with both arguments.
constexpr uint64_t compute_billed_bytes(uint64_t numbered_bytes, uint64_t abandoned_bytes) {
  constexpr uint64_t exempt_share_divisor = 200;
  return numbered_bytes + abandoned_bytes - std::min(abandoned_bytes, numbered_bytes / exempt_share_divisor);
}

// A site can read a preloaded packet that the queue drops later, and that is therefore not charged to the rate plan.
// This bounds such packets by a share of the plan.
class PreloadBudget {
 public:
  // 0 removes the limit. A new plan starts without debt, and is not charged for the `preloaded_bytes` in the queue.
  void set_plan_rate(uint32_t kilobits_per_second, size_t preloaded_bytes) {
    const std::optional<uint32_t> previous_rate = std::exchange(plan_rate_, kilobits_per_second);
    if (previous_rate && previous_rate != plan_rate_) {
      cancellations_.set_rate(0);
      overflow_end_time_ = distant_past;
      exempt_bytes_ = preloaded_bytes;
    }
    cancellations_.set_rate(kilobits_per_second);
  }

  void remove_credit(TimePoint now) { cancellations_.limit_credit(0s, now); }

  // Preloaded packets of `size` bytes will not be bound.
  void charge_cancellation(size_t size, TimePoint now) {
    const size_t exempt_size = std::min(size, exempt_bytes_);
    exempt_bytes_ -= exempt_size;
    cancellations_.charge_packet((size - exempt_size) * cancellation_weight, now);
  }

  // Returns whether a packet of a queue of `queued_bytes` may be preloaded.
  bool check_queue(size_t queued_bytes, TimePoint now) {
    if (static_cast<double>(queued_bytes) > cancellations_.get_bytes_per_second() * to_seconds(max_queue_delay))
      overflow_end_time_ = now + max_queue_delay;
    return now >= std::max(overflow_end_time_, cancellations_.get_release_time());
  }

 private:
  // Cancellations may take 1/32 of the plan, and one backlog at once.
  static constexpr int cancellation_weight = 32;

  RateLimiter cancellations_{cancellation_weight * max_queue_delay};
  TimePoint overflow_end_time_ = distant_past;
  size_t exempt_bytes_ = 0;
  std::optional<uint32_t> plan_rate_;
};

}  // namespace stackbond
