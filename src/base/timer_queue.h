#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <utility>
#include <vector>

#include "base/time.h"

namespace stackbond {

// A min-heap of deadlines without cancellation. The owner of each key stores its earliest queued deadline, queues
// only earlier ones, and ignores an expired entry that differs from the stored deadline.
template <typename Key>
class TimerQueue {
 public:
  using Entry = std::pair<TimePoint, Key>;

  // Queues `deadline` if it precedes `queued_deadline`, and then updates `queued_deadline`.
  void schedule(Key key, TimePoint deadline, TimePoint& queued_deadline) {
    if (deadline >= queued_deadline) return;
    queued_deadline = deadline;
    heap_.emplace(deadline, key);
  }

  std::optional<Entry> pop_expired(TimePoint now) {
    if (get_next_deadline() > now) return std::nullopt;
    const Entry entry = heap_.top();
    heap_.pop();
    return entry;
  }

  [[nodiscard]] TimePoint get_next_deadline() const { return heap_.empty() ? no_deadline : heap_.top().first; }
  [[nodiscard]] bool precedes(const Entry& entry) const { return !heap_.empty() && heap_.top() < entry; }

 private:
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
};

// The deadline of one key of a TimerQueue or TimerWheel. A deadline that has moved later is queued again when the
// earlier entry expires, so the key's owner is not called before it is due.
class MovableTimer {
 public:
  template <typename Key, typename Queue>
  void set_deadline(Key key, TimePoint deadline, Queue& queue) {
    deadline_ = deadline;
    queue.schedule(key, deadline, queued_deadline_);
  }

  // `entry` has expired in `queue`. Returns true, and clears the deadline, if the deadline has passed.
  template <typename Queue>
  bool handle_expiry(const typename Queue::Entry& entry, Queue& queue, TimePoint now) {
    if (entry.first != queued_deadline_) return false;
    queued_deadline_ = no_deadline;
    const bool is_due = deadline_ <= now;
    set_deadline(entry.second, is_due ? no_deadline : deadline_, queue);
    return is_due;
  }

  [[nodiscard]] TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint deadline_ = no_deadline;
  TimePoint queued_deadline_ = no_deadline;
};

}  // namespace stackbond
