#pragma once

#include <future>

#include "base/time.h"
#include "supervisor/daemon/supervisor_config.h"
#include "supervisor/database_comparison.h"

namespace stackbond::supervisor {

// Runs compare_database() on another thread: after each start of etcd until two have confirmed the database, and then
// every hour.
class DatabaseMonitor {
 public:
  explicit DatabaseMonitor(const SupervisorConfig& config) : config_(config) {}

  // Forgets all results, also that of a comparison in progress.
  void reset();
  // Call this while etcd runs with an open cluster.
  void poll(Port client_port, TimePoint now);

  [[nodiscard]] DatabaseVerdict get_verdict() const { return verdict_; }
  // True once there is a majority's verdict, or several attempts have given none.
  [[nodiscard]] bool is_finished() const;

 private:
  const SupervisorConfig& config_;
  std::future<DatabaseVerdict> comparison_;
  bool is_comparison_outdated_ = false;
  DatabaseVerdict verdict_ = DatabaseVerdict::unavailable;
  int attempt_count_ = 0;
  // At least once since reset().
  bool is_confirmed_ = false;
  TimePoint next_start_time_ = distant_past;
};

}  // namespace stackbond::supervisor
