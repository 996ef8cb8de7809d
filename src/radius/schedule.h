#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "provisioning/usage_query.h"

namespace stackbond::radius {

// Returns the identifier of the site's session, or 0 while it is offline. A change of owner keeps it.
uint64_t get_online_session_id(const ledger::BundleRecord& record);

// Decides when each subscriber is processed: at first, after its session has changed, and periodically.
class Schedule {
 public:
  Schedule(Duration interval, Duration change_delay) : interval_(interval), change_delay_(change_delay) {}

  // Returns a batch of due subscribers. Those that are new or have a changed session come first, and unanswered ones
  // get the rest, or a quarter of the batch. Each is due again after a short retry delay, unless it is marked.
  BundleRecords take_due_subscribers(const BundleRecords& records, TimePoint now);
  // Returns the subscribers with a session that the latest take_due_subscribers() saw for the first time, unless that
  // was its first call.
  [[nodiscard]] const std::vector<BundleId>& get_changed_ids() const { return changed_ids_; }
  // Returns the due subscribers for which the latest batch had no room, except the unanswered ones.
  [[nodiscard]] const std::vector<BundleId>& get_postponed_ids() const { return postponed_ids_; }
  // Returns the removed subscribers with `name` that take_due_subscribers() has seen.
  [[nodiscard]] std::set<BundleId> list_removed_ids(const std::string& name) const;
  // Returns the latest subscriber with `name` that take_due_subscribers() has seen while it was not removed.
  [[nodiscard]] std::optional<BundleId> find_latest_id(const std::string& name) const;
  // Returns get_online_session_id() of the record that take_due_subscribers() last applied.
  [[nodiscard]] uint64_t get_session_id(BundleId id) const {
    return entries_.contains(id) ? entries_.at(id).session_id : 0;
  }
  // Makes the subscriber due after the interval, or after `max_delay` if that is shorter.
  void mark_processed(BundleId id, TimePoint now, Duration max_delay = Duration::max());
  // The subscriber is not due until it is marked again. A change of its session takes effect then.
  void mark_pending(BundleId id) { entries_[id].is_pending = true; }
  // Makes the subscriber due like one whose session has changed. Returns false, and does nothing, if it is pending.
  bool mark_urgent(BundleId id, TimePoint now);
  void mark_unanswered(BundleId id, TimePoint now);
  // Batches have at most `size` subscribers, and never more than max_batch_size.
  void set_batch_size(size_t size) { batch_size_ = size; }

 private:
  struct Entry {
    uint64_t session_id = 0;
    TimePoint due_time;
    bool is_periodic = false;
    bool is_pending = false;
    bool is_unanswered = false;
  };

  Duration interval_;
  Duration change_delay_;
  size_t batch_size_ = SIZE_MAX;
  absl::flat_hash_map<BundleId, Entry> entries_;
  std::vector<BundleId> changed_ids_;
  std::vector<BundleId> postponed_ids_;
  absl::flat_hash_map<std::string, std::set<BundleId>> removed_ids_by_name_;
  absl::flat_hash_map<std::string, BundleId> ids_by_name_;
};

}  // namespace stackbond::radius
