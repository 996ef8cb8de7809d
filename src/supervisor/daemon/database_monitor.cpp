#include "supervisor/daemon/database_monitor.h"

namespace stackbond::supervisor {
namespace {

// These follow each other at once, because a member that catches up or a compaction spoils an attempt only briefly.
constexpr int quick_attempt_count = 10;
constexpr Duration comparison_retry_interval = 10s;
// A database with a damaged applied index differs only once it has skipped a write. The supervisors write several times
// a second.
constexpr Duration second_comparison_delay = 2s;
constexpr Duration comparison_interval = std::chrono::hours(1);

}  // namespace

void DatabaseMonitor::reset() {
  is_comparison_outdated_ = comparison_.valid();
  verdict_ = DatabaseVerdict::unavailable;
  attempt_count_ = 0;
  is_confirmed_ = false;
  next_start_time_ = distant_past;
}

void DatabaseMonitor::poll(Port client_port, TimePoint now) {
  if (comparison_.valid()) {
    if (comparison_.wait_for(0s) != std::future_status::ready) return;
    const DatabaseVerdict verdict = comparison_.get();
    if (!std::exchange(is_comparison_outdated_, false) && verdict != DatabaseVerdict::unavailable) {
      verdict_ = verdict;
      ++attempt_count_;
      if (verdict == DatabaseVerdict::confirmed) {
        next_start_time_ = now + (std::exchange(is_confirmed_, true) ? comparison_interval : second_comparison_delay);
      } else if (is_finished()) {
        next_start_time_ = now + comparison_retry_interval;
      }
    }
  }
  if (now >= next_start_time_)
    comparison_ = std::async(std::launch::async, compare_database, config_.ledger, config_.endpoint, client_port);
}

bool DatabaseMonitor::is_finished() const {
  return verdict_ == DatabaseVerdict::confirmed || verdict_ == DatabaseVerdict::damaged ||
         attempt_count_ >= quick_attempt_count;
}

}  // namespace stackbond::supervisor
