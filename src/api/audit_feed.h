#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "operations/context.h"
#include "operations/report.h"

namespace stackbond::ctl {

// The audit log in the order of its commits, so that a client that continues after its last record misses none. It
// keeps only the keys in memory, from the first request on. Thread-safe.
class AuditFeed {
 public:
  explicit AuditFeed(const Context& context) : create_context_(context.create_copy) {}

  // Call it several times a second.
  void follow_ledger();
  // Returns "events", each with an "event_id". `previous_id` is one of those, or empty. Throws ApiError.
  Json list_events(const std::string& previous_id, size_t max_count);

 private:
  void start_watch();
  // Returns the revision of `entry`. A restore writes the earlier records in the order of their keys, so for those it
  // returns a negative number that rises with their time.
  [[nodiscard]] int64_t get_order(const KeyValue& entry) const;
  void apply_update(const WatchUpdate& update);
  void erase_pruned_positions();

  std::function<std::unique_ptr<Context>()> create_context_;
  std::timed_mutex mutex_;
  // The result of get_order(), and the key without audit_prefix.
  absl::btree_set<std::pair<int64_t, std::string>> positions_;
  // The revision at which the restore of this ledger ended, or 0.
  Revision restore_revision_ = 0;
  // Deleted keys that `positions_` still has.
  absl::flat_hash_set<std::string> pruned_keys_;
  bool is_loaded_ = false;
  std::unique_ptr<Context> context_;
};

}  // namespace stackbond::ctl
