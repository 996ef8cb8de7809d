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

 private:
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
};

}  // namespace stackbond
