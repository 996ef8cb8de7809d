#include "lab/simulator/event_queue.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace stackbond::lab {

void EventQueue::Lane::add_event(TimePoint event_time, Callback callback) {
  if (free_slots.empty()) {
    free_slots.push_back(callbacks.size());
    callbacks.emplace_back();
  }
  const size_t slot = free_slots.back();
  free_slots.pop_back();
  callbacks[slot] = std::move(callback);
  heap.emplace(std::max(event_time, time), event_count++, slot);
}

void EventQueue::Lane::run_events(TimePoint end) {
  while (!heap.empty() && std::get<0>(heap.top()) <= end) {
    const auto [event_time, order, slot] = heap.top();
    heap.pop();
    time = std::max(time, event_time);
    Callback callback = std::move(callbacks[slot]);
    free_slots.push_back(slot);
    callback();
  }
  time = std::max(time, end);
}

EventQueue::EventQueue(size_t parallel_lane_count, size_t thread_count)
    : lanes_(1 + parallel_lane_count), loop_(std::min(thread_count, parallel_lane_count)) {}

uint64_t EventQueue::get_event_count() const {
  uint64_t count = 0;
  for (const Lane& lane : lanes_) count += lane.event_count;
  return count;
}

void EventQueue::schedule_at(TimePoint time, Callback callback, LaneIndex lane) {
  if (current_lane == lane || current_lane == main_lane) return lanes_[lane].add_event(time, std::move(callback));
  lanes_[current_lane].foreign_events.push_back({time, lane, std::move(callback)});
}

void EventQueue::run_until(TimePoint end) {
  Lane& main = lanes_[main_lane];
  if (lanes_.size() == 1) return main.run_events(end);
  while (main.time < end) run_window(std::min(get_window_end(main.time + 1us), end));
}

void EventQueue::run_window(TimePoint end) {
  loop_.run_tasks(lanes_.size() - 1, [this, end](size_t index) {
    current_lane = 1 + index;
    const absl::Cleanup leave_lane = [] { current_lane = main_lane; };
    lanes_[current_lane].run_events(end);
  });
  lanes_[main_lane].time = end;
  for (Lane& lane : lanes_) {
    for (ForeignEvent& event : lane.foreign_events) lanes_[event.lane].add_event(event.time, std::move(event.callback));
    lane.foreign_events.clear();
    for (Callback& callback : lane.exclusive_callbacks) callback();
    lane.exclusive_callbacks.clear();
  }
  lanes_[main_lane].run_events(end);
}

}  // namespace stackbond::lab
