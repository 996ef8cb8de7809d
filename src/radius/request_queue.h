#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <optional>

#include "base/time.h"

namespace stackbond::radius {

// A session waits for the result of an awaited_retry.
enum class Priority : uint8_t { urgent, periodic, awaited_retry, retry };

// When a request is due.
struct Demand {
  TimePoint due_time = no_deadline;
  Priority priority = Priority::periodic;

  void replace_unless_urgent(TimePoint new_due_time, Priority new_priority) {
    if (priority != Priority::urgent) *this = {new_due_time, new_priority};
  }
};

// The keys whose request is due. Urgent ones precede periodic ones. Each kind of retry gets a quarter of the requests,
// and what the others leave, so subscribers that a server ignores delay nobody else.
template <typename Key>
class RequestQueue {
 public:
  // A key that is queued with another priority moves.
  void push_key(Key key, Priority priority) {
    const auto [entry, is_new] = priorities_.try_emplace(key, priority);
    if (!is_new && entry->second == priority) return;
    entry->second = priority;
    get_queue(priority).push_back(key);
  }

  // Returns nothing if the queue is empty, or its rate is used up.
  std::optional<Key> pop_key(TimePoint now) {
    while (!is_empty() && next_request_time_ <= now) {
      const Priority priority = select_priority();
      const Key key = get_queue(priority).front();
      get_queue(priority).pop_front();
      const auto entry = priorities_.find(key);
      if (entry == priorities_.end() || entry->second != priority) continue;
      priorities_.erase(entry);
      return key;
    }
    return std::nullopt;
  }

  // Call it if the result of pop_key() has led to a request.
  void count_request(TimePoint now) {
    ++request_count_;
    next_request_time_ = std::max(next_request_time_, now - max_burst_size * request_interval) + request_interval;
  }

  [[nodiscard]] bool is_empty() const { return priorities_.empty(); }

 private:
  // 1,000 requests per second leave the ledger to the joins.
  static constexpr Duration request_interval = 1ms;
  static constexpr int max_burst_size = 250;

  std::deque<Key>& get_queue(Priority priority) { return queues_.at(static_cast<size_t>(priority)); }

  Priority select_priority() {
    using enum Priority;
    constexpr std::array turns{urgent, awaited_retry, urgent, retry};
    for (const Priority priority : {turns.at(request_count_ % turns.size()), urgent, periodic, awaited_retry}) {
      if (!get_queue(priority).empty()) return priority;
    }
    return retry;
  }

  // An element counts only in the queue of its entry in priorities_.
  std::array<std::deque<Key>, 4> queues_;
  absl::flat_hash_map<Key, Priority> priorities_;
  uint64_t request_count_ = 0;
  TimePoint next_request_time_ = distant_past;
};

}  // namespace stackbond::radius
