#pragma once

#include <algorithm>
#include <array>

#include "base/timer_queue.h"

namespace stackbond {

// A TimerQueue for thousands of entries that mostly expire within half a second. It appends those to buckets and sorts
// each bucket when it is due, which touches far fewer cache lines than a heap does.
template <typename Key>
class TimerWheel {
 public:
  using Entry = std::pair<TimePoint, Key>;

  // Queues `deadline` if it precedes `queued_deadline`, and then updates `queued_deadline`.
  void schedule(Key key, TimePoint deadline, TimePoint& queued_deadline) {
    if (deadline >= queued_deadline) return;
    const int64_t tick = get_tick(deadline);
    if (tick < first_tick_ || tick >= first_tick_ + bucket_count)
      return others_.schedule(key, deadline, queued_deadline);
    queued_deadline = deadline;
    Bucket& bucket = buckets_[get_index(tick)];
    bucket.entries.emplace_back(deadline, key);
    bucket.min_deadline = std::min(bucket.min_deadline, deadline);
    next_bucket_deadline_ = std::min(next_bucket_deadline_, deadline);
  }

  // Returns the entries in ascending order.
  std::optional<Entry> pop_expired(TimePoint now) {
    if (sorted_.empty()) open_next_bucket(now);
    if (sorted_.empty() || others_.precedes(sorted_.back())) return others_.pop_expired(now);
    if (sorted_.back().first > now) return std::nullopt;
    const Entry entry = sorted_.back();
    sorted_.pop_back();
    return entry;
  }

  [[nodiscard]] TimePoint get_next_deadline() const {
    return std::min(sorted_.empty() ? next_bucket_deadline_ : sorted_.back().first, others_.get_next_deadline());
  }

 private:
  static constexpr int64_t bucket_count = 512;

  struct Bucket {
    std::vector<Entry> entries;
    TimePoint min_deadline = no_deadline;
  };

  // A tick is 1,024 us.
  static int64_t get_tick(TimePoint time) { return time.time_since_epoch().count() >> 10; }
  static size_t get_index(int64_t tick) { return static_cast<size_t>(tick & (bucket_count - 1)); }

  void open_next_bucket(TimePoint now) {
    if (next_bucket_deadline_ > now) {
      first_tick_ = std::max(first_tick_, get_tick(now));
      return;
    }
    first_tick_ = get_tick(next_bucket_deadline_);
    Bucket& bucket = buckets_[get_index(first_tick_++)];
    std::swap(sorted_, bucket.entries);
    std::ranges::sort(sorted_, std::greater<>());
    next_bucket_deadline_ = bucket.min_deadline = no_deadline;
    for (int64_t offset = 0; offset < bucket_count && next_bucket_deadline_ == no_deadline; ++offset) {
      next_bucket_deadline_ = buckets_[get_index(first_tick_ + offset)].min_deadline;
    }
  }

  // The buckets hold the ticks from first_tick_ on.
  std::array<Bucket, bucket_count> buckets_;
  int64_t first_tick_ = 0;
  TimePoint next_bucket_deadline_ = no_deadline;
  // The rest of the latest opened bucket, in descending order.
  std::vector<Entry> sorted_;
  // The entries that were outside the buckets' range.
  TimerQueue<Key> others_;
};

}  // namespace stackbond
