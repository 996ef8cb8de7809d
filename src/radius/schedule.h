#pragma once

#include <absl/container/flat_hash_map.h>

#include "ctl/cli/subscriber_usage.h"

namespace stackbond::radius {

using ctl::BundleRecords;

// Returns the identifier of the site's session, or 0 while it is offline. A change of owner keeps it.
uint64_t get_online_session_id(const ledger::BundleRecord& record);

// Decides when each subscriber is processed: at first, after its session has changed, and periodically.
class Schedule {
 public:
  Schedule(Duration interval, Duration change_delay) : interval_(interval), change_delay_(change_delay) {}

  // Returns at most max_batch_size due subscribers. Those that are new or have a changed session come first. Each is
  // due again after a short retry delay, unless mark_processed() is called.
  BundleRecords take_due_subscribers(const BundleRecords& records, TimePoint now);
  // Makes the subscriber due after the interval, or after `max_delay` if that is shorter.
  void mark_processed(BundleId id, TimePoint now, Duration max_delay = Duration::max());

 private:
  struct Entry {
    uint64_t session_id = 0;
    TimePoint due_time;
    bool is_periodic = false;
  };

  Duration interval_;
  Duration change_delay_;
  absl::flat_hash_map<BundleId, Entry> entries_;
};

}  // namespace stackbond::radius
