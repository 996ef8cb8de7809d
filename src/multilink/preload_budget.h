#pragma once

#include <optional>
#include <utility>

#include "multilink/rate_limiter.h"

namespace stackbond {

// A site can read a preloaded packet that the queue drops later, and that is therefore neither billed nor charged to
// the rate plan. This bounds such packets by a share of the plan and by a share of the billed bytes.
class PreloadBudget {
 public:
  // Returns an owner's first budget. A default-constructed one has no limit by billed bytes.
  static PreloadBudget create_billed() {
    PreloadBudget budget;
    budget.billing_credit_ = initial_credit_bytes * cancellation_weight;
    return budget;
  }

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

  void remove_credit(TimePoint now) {
    cancellations_.limit_credit(0s, now);
    if (billing_credit_) billing_credit_ = std::min<int64_t>(*billing_credit_, 0);
  }

  void record_billed_bytes(size_t size) {
    if (billing_credit_) *billing_credit_ += static_cast<int64_t>(size);
  }

  // Preloaded packets of `size` bytes will not be bound.
  void charge_cancellation(size_t size, TimePoint now) {
    const size_t exempt_size = std::min(size, exempt_bytes_);
    exempt_bytes_ -= exempt_size;
    const size_t cost = (size - exempt_size) * cancellation_weight;
    cancellations_.charge_packet(cost, now);
    if (billing_credit_) *billing_credit_ -= static_cast<int64_t>(cost);
  }

  // Returns whether a packet of a queue of `queued_bytes` may be preloaded.
  bool check_queue(size_t queued_bytes, TimePoint now) {
    if (static_cast<double>(queued_bytes) > cancellations_.get_bytes_per_second() * to_seconds(max_backlog))
      overflow_end_time_ = now + max_backlog;
    return billing_credit_.value_or(0) >= 0 && now >= std::max(overflow_end_time_, cancellations_.get_release_time());
  }

 private:
  // A queue that needs longer at the plan's rate will drop packets.
  static constexpr Duration max_backlog = 3s;
  // Cancellations may take 1/32 of the plan, and one backlog at once.
  static constexpr int cancellation_weight = 32;
  // They may also take no more than this plus 1/32 of the billed bytes.
  static constexpr int64_t initial_credit_bytes = 8 << 20;

  // The billed bytes minus the weighted cancellations.
  std::optional<int64_t> billing_credit_;
  RateLimiter cancellations_{cancellation_weight * max_backlog};
  TimePoint overflow_end_time_ = distant_past;
  size_t exempt_bytes_ = 0;
  std::optional<uint32_t> plan_rate_;
};

}  // namespace stackbond
