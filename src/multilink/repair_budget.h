#pragma once

#include <utility>

#include "multilink/link_options.h"
#include "multilink/rate_limiter.h"

namespace stackbond {

// A site's receipts decide what its owner sends again, and are untrusted. This bounds the repairs by the packets that
// the site is billed for, and by its fair share (journal/bugs/bonding/reported_losses_starve_other_sites.md).
class RepairBudget {
 public:
  // The rate plan is charged for a packet's later attempts, which are under 4% of the bytes at 30% loss.
  static constexpr uint16_t max_unplanned_attempt_count = 3;
  // Later attempts need credit. Random loss uses less than it earns up to 75%.
  static constexpr uint16_t max_free_attempt_count = 5;

  // 0 removes the limit, and its debt.
  void set_fair_share(uint32_t packet_rate) {
    has_share_ = packet_rate != 0;
    share_.set_rate(packet_rate);
    paced_share_.set_rate(packet_rate);
  }

  // Call it for each packet that gets its number. Returns until when the next one must wait, unless it is a call's.
  TimePoint count_new_packet(size_t size, TimePoint now) {
    credit_bytes_ += static_cast<int64_t>(size);
    if (!has_share_) [[likely]]
      return distant_past;
    const bool has_debt = share_.get_release_time() > now;
    share_.charge_packet(packet_charge, now);
    // The gateway has applied the share to the new packets, so only repairs cause a debt.
    share_.limit_debt(has_debt ? max_share_debt : 0s, now);
    if (!has_debt) return distant_past;
    paced_share_.charge_packet(debt_rate_divisor * packet_charge, now);
    paced_share_.limit_debt(max_paced_wait, now);
    return paced_share_.get_release_time();
  }

  void count_repair(TimePoint now) { share_.charge_packet(packet_charge, now); }

  [[nodiscard]] bool has_credit(TimePoint now) {
    const double refill = to_seconds(std::max(now - std::exchange(refill_time_, now), Duration::zero())) * refill_rate;
    credit_bytes_ = static_cast<int64_t>(std::min(static_cast<double>(credit_bytes_) + refill, max_credit_bytes));
    return credit_bytes_ > 0;
  }
  void spend_credit(size_t size) { credit_bytes_ -= static_cast<int64_t>(size); }

 private:
  // In bytes per second. It lets a light flow persist through nearly total loss.
  static constexpr double refill_rate = 32'000;
  static constexpr double max_credit_bytes = 4 << 20;
  // With this size, a RateLimiter's kbit/s are packets per second.
  static constexpr size_t packet_charge = 125;
  // While the share is in debt, new packets get this part of it.
  static constexpr size_t debt_rate_divisor = max_free_attempt_count + 1;
  static constexpr Duration max_share_debt = debt_rate_divisor * max_queue_delay;
  static constexpr Duration max_paced_wait = 200ms;

  int64_t credit_bytes_ = 0;
  bool has_share_ = false;
  TimePoint refill_time_ = distant_past;
  RateLimiter share_{1s};
  RateLimiter paced_share_{max_paced_wait};
};

}  // namespace stackbond
