#pragma once

#include <algorithm>
#include <map>
#include <mutex>
#include <set>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace stackbond::radius {

// A server that limits an account's sessions gives an Access-Accept only between a Stop and the next Start. This lets
// the Authorizer ask in that interval. Thread-safe.
class SessionLimits {
 public:
  // Call it when an Access-Request becomes due. It is pending until record_answer().
  void record_request(BundleId id) {
    const std::lock_guard lock(mutex_);
    pending_ids_.insert(id);
  }

  // Call it for each subscriber when an Authorizer or an Accountant starts. Their first batches cannot tell which
  // sessions have had an answer, so the next Start waits for one.
  void record_restart(BundleId id) {
    const std::lock_guard lock(mutex_);
    pending_ids_.insert(id);
    unverified_ids_.insert(id);
  }

  // Call it when an Access-Request ends without an answer. It may release a blocked Start as a probe of the
  // accounting servers, because a server that has just failed is least likely to count that session. The subscribers
  // take turns, because a server may ignore some of them.
  void record_unanswered_request(TimePoint now) {
    const std::lock_guard lock(mutex_);
    const Duration max_wait_time = probe_interval * (1 + std::ssize(retried_ids_));
    if (blocked_ids_.empty() || now < std::min(probe_time_, probe_wait_begin_time_ + max_wait_time)) return;
    const auto next_id = blocked_ids_.upper_bound(probe_id_);
    probe_id_ = next_id != blocked_ids_.end() ? *next_id : *blocked_ids_.begin();
    blocked_ids_.erase(probe_id_);
    probe_wait_begin_time_ = now;
    probe_time_ = now + probe_interval;
  }

  // Call it when an Access-Request from `request_time` has had no answer from any server, or a rejection because of the
  // limit. A Start that has waited for it then waits only for the rest of answer_timeout.
  void record_failed_request(BundleId id, TimePoint request_time, TimePoint now) {
    const std::lock_guard lock(mutex_);
    const auto entry = start_delays_.find(id);
    if (entry == start_delays_.end() || request_time < entry->second.begin_time) return;
    auto& [begin_time, end_time] = entry->second;
    end_time = std::min(end_time, std::max(now, begin_time + answer_timeout));
  }

  // Call it when a server has answered, with the subscribers whose Access-Request is due and unsent. The timeouts of
  // their waiting Starts begin again.
  void extend_start_delays(const std::vector<BundleId>& ids, TimePoint now) {
    const std::lock_guard lock(mutex_);
    for (const BundleId id : ids) {
      const auto entry = start_delays_.find(id);
      if (entry != start_delays_.end() && now < entry->second.end_time) entry->second.end_time = now + max_start_delay;
    }
  }

  // `is_at_limit` tells whether the latest answer was a rejection because of the limit.
  void record_answer(BundleId id, bool is_at_limit) {
    const std::lock_guard lock(mutex_);
    pending_ids_.erase(id);
    unverified_ids_.erase(id);
    timed_out_ids_.erase(id);
    delayed_ids_.erase(id);
    blocked_ids_.erase(id);
    if (is_at_limit) {
      start_delays_.try_emplace(id);
    } else {
      start_delays_.erase(id);
    }
  }

  // Call it when a server has acknowledged a Start.
  void record_start(BundleId id) {
    const std::lock_guard lock(mutex_);
    if (pending_ids_.contains(id)) timed_out_ids_.insert(id);
  }

  // Call it when a server has acknowledged a Stop. Returns whether the next Start waits for an answer.
  bool record_stop(BundleId id, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (!start_delays_.contains(id) && !pending_ids_.contains(id)) return false;
    if (pending_ids_.contains(id)) delayed_ids_.insert(id);
    delay_start(id, now);
    return true;
  }

  // Call it when an Accounting-Request about the subscriber has ended.
  void record_accounting_result(BundleId id, bool is_answered, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (!is_answered) {
      delayed_ids_.erase(id);
      if (!std::exchange(is_accounting_silent_, true)) probe_time_ = now + probe_interval;
    } else if (std::exchange(is_accounting_silent_, false)) {
      recovery_end_time_ = now + answer_timeout;
      retried_ids_.clear();
      for (const BundleId blocked_id : std::exchange(blocked_ids_, {})) delay_start(blocked_id, now);
    }
  }

  // Call it when a Stop or an Interim-Update has had no response. Its retry is a probe that hides no answer. A server
  // may ignore only the subscriber `id`, so each subscriber adds at most one probe_interval to the wait for a probe.
  void postpone_probe(BundleId id, TimePoint now) {
    const std::lock_guard lock(mutex_);
    retried_ids_.insert(id);
    probe_time_ = now + probe_interval;
  }

  // Call it once for each Start, when it becomes due. It waits for the pending Access-Request, or for a new one if the
  // subscriber may have been at its limit.
  void delay_start_until_answer(BundleId id, TimePoint now) {
    const std::lock_guard lock(mutex_);
    if (start_delays_.contains(id)) {
      const bool has_just_waited = now < start_delays_.at(id).end_time + answer_timeout;
      if (!has_just_waited) delay_start(id, now);
    } else if (pending_ids_.contains(id)) {
      start_delays_[id].end_time = now + max_start_delay;
    }
  }

  // Call it before may_send_start() when a Start is due. A server that returns from an outage must get a pending
  // Access-Request first, and so must any server after record_restart().
  void delay_start_during_outage(BundleId id, TimePoint now) {
    const std::lock_guard lock(mutex_);
    const bool is_unverified = unverified_ids_.contains(id);
    if (!is_unverified && !is_accounting_silent_ && now >= recovery_end_time_) return;
    if (!pending_ids_.contains(id) || !delayed_ids_.insert(id).second) return;
    if (is_accounting_silent_) {
      if (blocked_ids_.empty()) probe_wait_begin_time_ = now;
      blocked_ids_.insert(id);
      if (is_unverified) stopped_ids_.insert(id);
    } else {
      delay_start(id, now);
    }
  }

  // Returns the subscribers that need an Access-Request because their Start waits.
  std::set<BundleId> take_stopped_ids() {
    const std::lock_guard lock(mutex_);
    return std::exchange(stopped_ids_, {});
  }

  // Returns whether an Access-Request is pending, or the latest answer was a rejection because of the limit.
  [[nodiscard]] bool needs_answer(BundleId id) const {
    const std::lock_guard lock(mutex_);
    return pending_ids_.contains(id) || start_delays_.contains(id);
  }

  // A session that has ended does not wait for an answer that an earlier Start has missed, or the delays would add up.
  [[nodiscard]] bool may_send_start(BundleId id, TimePoint now, bool has_session_ended = false) const {
    const std::lock_guard lock(mutex_);
    if (has_session_ended && timed_out_ids_.contains(id)) return true;
    return !blocked_ids_.contains(id) && (!start_delays_.contains(id) || start_delays_.at(id).end_time <= now);
  }

 private:
  struct StartDelay {
    // The failure of an Access-Request from before this time does not shorten the delay.
    TimePoint begin_time = distant_past;
    TimePoint end_time = distant_past;
  };

  // A server delays a rejection by up to 5 s.
  static constexpr Duration answer_timeout = 5s;
  // It covers three silent servers.
  static constexpr Duration max_start_delay = 20s;
  static constexpr Duration probe_interval = 30s;

  void delay_start(BundleId id, TimePoint now) {
    start_delays_[id] = {now, now + max_start_delay};
    stopped_ids_.insert(id);
  }

  mutable std::mutex mutex_;
  // For each subscriber that is or may be at its limit, the latest delay of a Start.
  std::map<BundleId, StartDelay> start_delays_;
  std::set<BundleId> pending_ids_;
  // The pending subscribers that have had no answer since record_restart(). Their request may not be due yet.
  std::set<BundleId> unverified_ids_;
  // The pending subscribers with a Start that was acknowledged before the answer.
  std::set<BundleId> timed_out_ids_;
  std::set<BundleId> stopped_ids_;
  // The pending subscribers whose Start has been delayed since their latest unanswered Accounting-Request.
  std::set<BundleId> delayed_ids_;
  // Those whose Start waits until a server answers their Access-Request or any Accounting-Request.
  std::set<BundleId> blocked_ids_;
  // The latest Accounting-Request to end had no answer.
  bool is_accounting_silent_ = false;
  TimePoint probe_time_ = distant_past;
  // The time of the latest probe, or of the latest insertion into an empty blocked_ids_.
  TimePoint probe_wait_begin_time_ = distant_past;
  // The subscribers with a Stop or an Interim-Update that has failed since the latest Accounting-Response.
  std::set<BundleId> retried_ids_;
  // The subscriber of the latest probe.
  BundleId probe_id_{};
  TimePoint recovery_end_time_ = distant_past;
};

}  // namespace stackbond::radius
