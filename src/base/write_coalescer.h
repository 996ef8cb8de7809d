#pragma once

#include <vector>

#include "base/token_bucket.h"

namespace stackbond {

struct CoalescingOptions {
  // Writes that are at least this far apart on average are never delayed.
  Duration write_interval{};
  Duration max_delay{};
};

// Decides when a thread writes to each of its peers. A write costs as much as several packets, so a thread with many
// busy peers lets small outputs grow for a few milliseconds (journal/write_coalescing.md).
template <typename Peer>
class WriteCoalescer {
 public:
  explicit WriteCoalescer(CoalescingOptions options)
      : max_delay_(options.max_delay),
        max_debt_(burst_write_count * options.write_interval),
        budget_(options.write_interval, burst_write_count) {}

  // `peer` has new output and is not yet pending.
  void add_peer(Peer peer) { pending_.push_back({peer}); }

  [[nodiscard]] bool empty() const { return pending_.empty(); }

  // Calls `write(peer)` for each peer that is due or for which `is_large(peer)` holds. A peer for which
  // `has_priority(peer)` holds may borrow from the budget, at the expense of the others. Returns the next deadline.
  template <typename Predicate, typename Writer, typename PriorityPredicate = bool (*)(Peer)>
  TimePoint write_due(
      TimePoint now, Predicate is_large, Writer write, PriorityPredicate has_priority = [](Peer) { return false; }) {
    std::erase_if(pending_, [&](const Entry& entry) {
      bool has_token = budget_.try_acquire_token(now);
      // A write at its deadline borrows too. Otherwise a thread with many peers would spend the budget on top of them.
      if (!has_token && (entry.deadline <= now || has_priority(entry.peer)))
        has_token = budget_.try_acquire_token(now + max_debt_);
      const bool is_due = has_token || entry.deadline <= now || is_large(entry.peer);
      if (is_due) write(entry.peer);
      return is_due;
    });
    for (Entry& entry : pending_) entry.deadline = std::min(entry.deadline, now + max_delay_);
    return pending_.empty() ? no_deadline : pending_.front().deadline;
  }

  template <typename Writer>
  void write_all(Writer write) {
    for (const Entry& entry : pending_) write(entry.peer);
    pending_.clear();
  }

 private:
  static constexpr int burst_write_count = 64;

  struct Entry {
    Peer peer;
    TimePoint deadline = no_deadline;
  };

  Duration max_delay_;
  Duration max_debt_;
  TokenBucket budget_;
  std::vector<Entry> pending_;
};

}  // namespace stackbond
