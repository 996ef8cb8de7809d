#pragma once

#include "base/timing.h"

namespace stackbond {

// Tells whether this server has lost a ledger that its monitors still reach. Its directory grows stale, so after a
// while it ignores those monitors, and they evict it.
class LedgerIsolation {
 public:
  // Call it for each heartbeat request. Returns true if the request must not be answered.
  bool check_request(bool has_quorum, bool has_monitor_quorum, TimePoint now) {
    if (has_quorum || !has_monitor_quorum) return false;
    if (now - last_time_ > max_request_gap) start_time_ = now;
    last_time_ = now;
    return now - start_time_ >= isolation_timeout;
  }

  [[nodiscard]] bool is_isolated(TimePoint now) const { return now - last_time_ <= 2 * timing::heartbeat_interval; }

 private:
  // Longer than the spread of the times at which the servers reconnect after an outage of the whole ledger.
  static constexpr Duration isolation_timeout = 5 * timing::commit_timeout;
  static constexpr Duration max_request_gap = 2 * timing::silence_timeout;

  // The first and the latest request of a series that this server received without a quorum, from monitors with one.
  TimePoint start_time_ = distant_past;
  TimePoint last_time_ = distant_past;
};

}  // namespace stackbond
