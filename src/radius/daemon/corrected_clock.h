#pragma once

#include <atomic>

#include "ledger/history_records.h"
#include "provisioning/group_clock.h"

namespace stackbond::radius {

// The wall clock, corrected by the servers' clocks. It follows the monotonic clock between measurements. Thread-safe.
class CorrectedClock {
 public:
  // `local_time` and `now` are from the start of the query whose result is `group_clock`.
  void apply_measurement(const GroupClock& group_clock, WallTime local_time, TimePoint now) {
    // A smaller offset may be only the servers' response time. A single host's clock is no better than the local one.
    constexpr Duration min_correction = 2s;
    const Duration correction = std::clamp(Duration{}, group_clock.min_offset, group_clock.max_offset);
    const WallTime local_origin = local_time - now.time_since_epoch();
    const bool needs_correction = group_clock.has_several_hosts && std::chrono::abs(correction) >= min_correction;
    origin_ = local_origin + (needs_correction ? correction : Duration{});
    agreed_origin_ = local_origin + group_clock.min_offset;
    has_measurement_ = true;
  }

  [[nodiscard]] bool has_measurement() const { return has_measurement_; }
  // Returns the time within the group's bounds that is nearest to the local clock.
  [[nodiscard]] WallTime get_time(TimePoint now) const { return origin_.load() + now.time_since_epoch(); }
  // Returns the group's lower bound, which is the same on every host.
  [[nodiscard]] WallTime get_agreed_time(TimePoint now) const { return agreed_origin_.load() + now.time_since_epoch(); }

 private:
  // The times at which the monotonic clock was 0.
  std::atomic<WallTime> origin_;
  std::atomic<WallTime> agreed_origin_;
  std::atomic<bool> has_measurement_ = false;
};

}  // namespace stackbond::radius
