#pragma once

#include <atomic>

#include "provisioning/ledger_client.h"

namespace stackbond::radius {

// Selects the one instance that sends requests. It compares no clocks: a standby takes the lease when it has seen no
// renewal for the lease time.
class LeaderLease {
 public:
  static constexpr Duration lease_time = 5s;

  LeaderLease(LedgerClient& ledger, std::string name) : ledger_(ledger), name_(std::move(name)) {}

  // Renews or tries to take the lease, if that is due. Returns whether no other instance has taken it since. Throws
  // LedgerTimeout.
  bool poll(TimePoint now);
  // Lets a standby take the lease at once.
  void release_lease();
  // Returns whether no other instance can have the lease at `now`. Thread-safe.
  [[nodiscard]] bool is_valid(TimePoint now) const { return now < expiry_time_.load(); }

 private:
  LedgerClient& ledger_;
  std::string name_;
  TimePoint next_poll_time_ = distant_past;
  // The latest known revision of the key, and when it was first seen.
  Revision revision_ = 0;
  TimePoint revision_time_ = distant_past;
  bool is_holder_ = false;
  std::atomic<TimePoint> expiry_time_ = distant_past;
};

}  // namespace stackbond::radius
