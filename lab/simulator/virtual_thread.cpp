#include "lab/simulator/virtual_thread.h"

#include <fmt/core.h>

#include <cmath>
#include <stdexcept>

namespace stackbond::lab {
namespace {

// Inputs that arrive within this time form one batch.
constexpr Duration batch_duration = 20us;
// The socket buffer of a paused thread.
constexpr size_t max_deferred_datagram_count = 4096;
constexpr size_t max_expired_deadline_count = 10000;

}  // namespace

TimePoint HostClock::to_local_time(TimePoint time) const {
  return time + offset + Duration(static_cast<int64_t>(static_cast<double>(time.time_since_epoch().count()) * drift));
}

TimePoint HostClock::to_virtual_time(TimePoint local_time) const {
  const auto elapsed = static_cast<double>((local_time - offset).time_since_epoch().count());
  TimePoint time(Duration(static_cast<int64_t>(elapsed / (1 + drift))));
  while (to_local_time(time) < local_time) time += 1us;
  return time;
}

VirtualThread::VirtualThread(std::string name, EventQueue& events, const HostClock& clock, uint64_t seed,
                             LaneIndex lane)
    : name_(std::move(name)), events_(events), clock_(clock), lane_(lane), random_(seed) {}

void VirtualThread::start(PollFunction poll) {
  poll_ = std::move(poll);
  ++start_count_;
  request_poll();
}

void VirtualThread::stop() {
  poll_ = nullptr;
  deadline_ = no_deadline;
  for (auto& steps : deferred_steps_) steps.clear();
}

// The queues drain in a random order, and timers may run before any of them.
void VirtualThread::set_paused(bool is_paused) {
  if (!std::exchange(is_paused_, is_paused) || is_paused) return;
  std::vector<StepKind> kinds;
  for (size_t index = 0; index < deferred_steps_.size(); ++index) kinds.push_back(static_cast<StepKind>(index));
  random_.shuffle(kinds);
  for (const StepKind kind : kinds) {
    if (random_.draw_index(2) == 0) run_poll();
    for (DeferredStep& step : std::exchange(deferred_steps_[static_cast<size_t>(kind)], {})) {
      run_step(kind, std::move(step));
    }
  }
  request_poll();
}

void VirtualThread::call_after_step(StepKind kind, std::function<void()> callback) {
  step_callbacks_[static_cast<size_t>(kind)].push_back(std::move(callback));
}

void VirtualThread::defer_step(StepKind kind, DeferredStep step) {
  auto& steps = deferred_steps_[static_cast<size_t>(kind)];
  if (kind != StepKind::datagram || steps.size() < max_deferred_datagram_count) steps.push_back(std::move(step));
}

void VirtualThread::finish_step(StepKind kind) {
  current_thread = nullptr;
  request_poll();
  for (auto& callback : std::exchange(step_callbacks_[static_cast<size_t>(kind)], {})) {
    events_.schedule_after({}, std::move(callback));
  }
}

void VirtualThread::request_poll() {
  if (std::exchange(is_poll_queued_, true)) return;
  events_.schedule_after(
      batch_duration,
      [this] {
        is_poll_queued_ = false;
        run_poll();
      },
      lane_);
}

void VirtualThread::run_poll() {
  if (!is_started() || is_paused()) return;
  const TimePoint now = get_local_time();
  current_thread = this;
  const TimePoint deadline = poll_(now);
  current_thread = nullptr;
  expired_deadline_count_ = deadline <= now ? expired_deadline_count_ + 1 : 0;
  if (expired_deadline_count_ > max_expired_deadline_count) {
    throw std::runtime_error(
        fmt::format("{} busy-loops: poll() returned {} expired deadlines in a row", name_, expired_deadline_count_));
  }
  deadline_ = deadline == no_deadline ? no_deadline : clock_.to_virtual_time(std::max(deadline, now + 1us));
  // The timers of a window share one poll, as those of a busy daemon do.
  if (lane_ != main_lane && deadline_ != no_deadline) deadline_ = EventQueue::get_window_end(deadline_);
  arm_timer();
}

void VirtualThread::arm_timer() {
  if (deadline_ >= timer_time_) return;
  timer_time_ = deadline_;
  events_.schedule_at(
      deadline_,
      [this] {
        if (events_.get_time() < timer_time_) return;
        timer_time_ = no_deadline;
        if (deadline_ <= events_.get_time()) return run_poll();
        arm_timer();
      },
      lane_);
}

}  // namespace stackbond::lab
