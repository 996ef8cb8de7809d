#pragma once

#include <absl/functional/any_invocable.h>

#include <queue>
#include <tuple>
#include <utility>
#include <vector>

#include "base/time.h"

namespace stackbond::lab {

// Virtual time. Events with equal times run in the order in which they were scheduled.
class EventQueue {
 public:
  using Callback = absl::AnyInvocable<void()>;

  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] uint64_t get_event_count() const { return event_count_; }

  void schedule_at(TimePoint time, Callback callback) {
    if (free_slots_.empty()) {
      free_slots_.push_back(callbacks_.size());
      callbacks_.emplace_back();
    }
    const size_t slot = free_slots_.back();
    free_slots_.pop_back();
    callbacks_[slot] = std::move(callback);
    heap_.emplace(std::max(time, time_), event_count_++, slot);
  }

  void schedule_after(Duration delay, Callback callback) { schedule_at(time_ + delay, std::move(callback)); }

  // Runs every event up to and including `end`. An event must not call it.
  void run_until(TimePoint end) {
    while (!heap_.empty() && std::get<0>(heap_.top()) <= end) {
      const auto [time, order, slot] = heap_.top();
      heap_.pop();
      time_ = time;
      Callback callback = std::move(callbacks_[slot]);
      free_slots_.push_back(slot);
      callback();
    }
    time_ = std::max(time_, end);
  }

 private:
  using Entry = std::tuple<TimePoint, uint64_t, size_t>;

  TimePoint time_;
  uint64_t event_count_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap_;
  std::vector<Callback> callbacks_;
  std::vector<size_t> free_slots_;
};

}  // namespace stackbond::lab
