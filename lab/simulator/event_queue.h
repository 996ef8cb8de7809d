#pragma once

// Virtual time, with optional lanes for a large simulation.
//
// Events run on the main queue unless they name a lane. With lanes, time advances in windows. In a window the lanes run
// concurrently, and each may change only its own state. Between windows the main queue runs alone and may use any
// state; its events are delayed to the end of their window. The result does not depend on the number of threads.

#include <absl/functional/any_invocable.h>

#include <queue>
#include <tuple>
#include <utility>
#include <vector>

#include "base/time.h"
#include "lab/simulator/parallel_loop.h"

namespace stackbond::lab {

using LaneIndex = size_t;
inline constexpr LaneIndex main_lane = 0;

class EventQueue {
 public:
  using Callback = absl::AnyInvocable<void()>;

  // An event for another lane runs at the end of the current window at the earliest. A longer window forms larger
  // batches, and delays each hop more.
  static constexpr Duration window_duration = 500us;
  // Rounds `time` up to the end of a window.
  static TimePoint get_window_end(TimePoint time) {
    return time + (window_duration - time.time_since_epoch() % window_duration) % window_duration;
  }

  explicit EventQueue(size_t parallel_lane_count = 0, size_t thread_count = 1);

  [[nodiscard]] TimePoint get_time() const { return lanes_[current_lane].time; }
  [[nodiscard]] uint64_t get_event_count() const;
  // Includes main_lane.
  [[nodiscard]] size_t get_lane_count() const { return lanes_.size(); }
  [[nodiscard]] static LaneIndex get_current_lane() { return current_lane; }
  // Distributes consecutive indexes over the parallel lanes. Without any, it returns main_lane.
  [[nodiscard]] LaneIndex select_lane(size_t index) const {
    return lanes_.size() == 1 ? main_lane : 1 + index % (lanes_.size() - 1);
  }

  // Events of one lane with equal times run in the order in which it received them.
  void schedule_at(TimePoint time, Callback callback, LaneIndex lane = main_lane);
  void schedule_after(Duration delay, Callback callback, LaneIndex lane = main_lane) {
    schedule_at(get_time() + delay, std::move(callback), lane);
  }

  // Calls `function` at once on the main queue. From a lane, calls it after the window and before any main event.
  template <typename Function>
  void run_exclusively(Function function) {
    if (current_lane == main_lane) return function();
    lanes_[current_lane].exclusive_callbacks.emplace_back(std::move(function));
  }

  // Runs every event up to and including `end`. An event must not call it.
  void run_until(TimePoint end);

 private:
  struct ForeignEvent {
    TimePoint time;
    LaneIndex lane = main_lane;
    Callback callback;
  };

  struct alignas(64) Lane {
    // The time, the position in the order of arrival, and the index into `callbacks`.
    using Entry = std::tuple<TimePoint, uint64_t, size_t>;

    void add_event(TimePoint event_time, Callback callback);
    void run_events(TimePoint end);

    TimePoint time;
    uint64_t event_count = 0;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> heap;
    std::vector<Callback> callbacks;
    std::vector<size_t> free_slots;
    // The output of the current window.
    std::vector<ForeignEvent> foreign_events;
    std::vector<Callback> exclusive_callbacks;
  };

  void run_window(TimePoint end);

  static inline thread_local LaneIndex current_lane = main_lane;

  std::vector<Lane> lanes_;
  ParallelLoop loop_;
};

// One value for each lane of an EventQueue.
template <typename T>
class PerLane {
 public:
  // `make_value(LaneIndex)` returns the initial value.
  template <typename Factory>
  PerLane(const EventQueue& events, Factory make_value) {
    for (LaneIndex lane = 0; lane < events.get_lane_count(); ++lane) slots_.push_back({make_value(lane)});
  }

  [[nodiscard]] T& get_current() { return slots_[EventQueue::get_current_lane()].value; }

  template <typename Visitor>
  void visit_values(Visitor visit_value) const {
    for (const Slot& slot : slots_) visit_value(slot.value);
  }

 private:
  struct alignas(64) Slot {
    T value;
  };

  std::vector<Slot> slots_;
};

}  // namespace stackbond::lab
