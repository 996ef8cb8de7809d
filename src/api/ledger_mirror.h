#pragma once

#include <mutex>

#include "operations/group_observation.h"

namespace stackbond::ctl {

// A copy of the ledger that follows its changes, and keeps the last known state during an outage. Thread-safe.
class LedgerMirror {
 public:
  using Records = std::map<BundleId, ledger::BundleRecord>;

  // Only the mirror may use `context.store` afterwards. Until the ledger answers, the layout is not known.
  explicit LedgerMirror(Context& context);

  // Applies the pending changes. Call it several times a second, from one thread.
  void follow_ledger();

  [[nodiscard]] GroupLayout get_layout() const;
  // Returns the age of the copy, or nothing while it is current.
  [[nodiscard]] std::optional<Duration> get_age() const;
  // Returns whether the first copy is complete.
  [[nodiscard]] bool has_records() const;
  // Returns the result of `read(records)`. Throws std::runtime_error until the first copy is complete.
  auto read_records(const auto& read) const {
    const std::lock_guard lock(mutex_);
    if (!records_) throw std::runtime_error("the subscribers are still being read from the ledger");
    return read(*records_);
  }

 private:
  void apply_update(const WatchUpdate& update);

  Context& context_;
  bool has_layout_changed_ = true;
  bool has_binding_changed_ = false;
  TimePoint binding_refresh_time_;
  // Guards the members below. It is never held during a request to the ledger.
  mutable std::mutex mutex_;
  GroupLayout layout_;
  std::optional<Records> records_;
  TimePoint current_time_ = read_monotonic_clock();
};

}  // namespace stackbond::ctl
