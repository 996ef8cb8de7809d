#pragma once

#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond::radius {

// A server that limits an account's sessions gives an Access-Accept only between a Stop and the next Start. This lets
// the Authorizer ask in that interval. Thread-safe.
class SessionLimits {
 public:
  // Call it when an Access-Request starts, and when it ends without an answer.
  void set_request_pending(BundleId id, bool is_pending) {
    const std::lock_guard lock(mutex_);
    if (is_pending) {
      pending_ids_.insert(id);
    } else {
      pending_ids_.erase(id);
    }
  }

  // `is_at_limit` tells whether the latest answer was a rejection because of the limit.
  void record_answer(BundleId id, bool is_at_limit) {
    const std::lock_guard lock(mutex_);
    pending_ids_.erase(id);
    if (is_at_limit) {
      start_times_.try_emplace(id, distant_past);
    } else {
      start_times_.erase(id);
    }
  }

  // Call it when a server has acknowledged a Stop. Returns whether the next Start waits for an answer.
  bool record_stop(BundleId id, TimePoint now) {
    constexpr Duration answer_timeout = 5s;
    const std::lock_guard lock(mutex_);
    // A server delays a rejection by up to 5 s.
    if (!start_times_.contains(id) && !pending_ids_.contains(id)) return false;
    start_times_[id] = now + answer_timeout;
    stopped_ids_.insert(id);
    return true;
  }

  // Returns the subscribers that need an Access-Request because of record_stop().
  std::set<BundleId> take_stopped_ids() {
    const std::lock_guard lock(mutex_);
    return std::exchange(stopped_ids_, {});
  }

  [[nodiscard]] bool may_send_start(BundleId id, TimePoint now) const {
    const std::lock_guard lock(mutex_);
    return !start_times_.contains(id) || start_times_.at(id) <= now;
  }

 private:
  mutable std::mutex mutex_;
  // For each subscriber at its limit, the earliest time of the next Start.
  std::map<BundleId, TimePoint> start_times_;
  std::set<BundleId> pending_ids_;
  std::set<BundleId> stopped_ids_;
};

}  // namespace stackbond::radius
