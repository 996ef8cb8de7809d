#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/counters.h"
#include "lab/scenario/random_stream.h"
#include "lab/simulator/event_queue.h"

namespace stackbond::lab {

// The inputs of a thread. Each kind has its own queue.
STACKBOND_NAMED_ENUM(StepKind, datagram, stream_data, ledger_callback, thread_message);

// A host's monotonic clock as a function of virtual time.
struct HostClock {
  Duration offset{};
  // 1e-6 gains one microsecond per second.
  double drift = 0;

  [[nodiscard]] TimePoint to_local_time(TimePoint time) const;
  // Returns the earliest virtual time at which the clock reads at least `local_time`.
  [[nodiscard]] TimePoint to_virtual_time(TimePoint local_time) const;
};

// The event loop of one thread: it handles inputs, polls after each batch and at the deadline, and can be paused
// between any two steps. Steps take no virtual time.
class VirtualThread {
 public:
  // Polls the component, transmits its output and returns its deadline.
  using PollFunction = std::function<TimePoint(TimePoint now)>;

  VirtualThread(std::string name, EventQueue& events, const HostClock& clock, uint64_t seed,
                LaneIndex lane = main_lane);
  VirtualThread(const VirtualThread&) = delete;
  VirtualThread& operator=(const VirtualThread&) = delete;

  void start(PollFunction poll);
  // Discards every queued input.
  void stop();
  void set_paused(bool is_paused);
  // Calls `callback` once, after the next step of `kind` and before the thread transmits that step's output.
  void call_after_step(StepKind kind, std::function<void()> callback);

  // Calls `step(now)` at once, or when the pause ends. It must be called from an event of the main queue or of the
  // thread's lane, not from another step.
  template <typename Step>
  void run_step(StepKind kind, Step step) {
    if (!is_started()) return;
    if (is_paused_) return defer_step(kind, std::move(step));
    current_thread = this;
    step(get_local_time());
    finish_step(kind);
  }

  // Like run_step() after `delay`, unless the thread stops first.
  template <typename Step>
  void post_step(Duration delay, StepKind kind, Step step) {
    events_.schedule_after(
        delay,
        [this, kind, start_count = start_count_, step = std::move(step)]() mutable {
          if (start_count == start_count_) run_step(kind, std::move(step));
        },
        lane_);
  }

  [[nodiscard]] LaneIndex get_lane() const { return lane_; }
  [[nodiscard]] bool is_started() const { return poll_ != nullptr; }
  [[nodiscard]] bool is_paused() const { return is_paused_; }
  [[nodiscard]] TimePoint get_local_time() const { return clock_.to_local_time(events_.get_time()); }

  // Returns the name of the thread whose step or poll is running, for log messages.
  static std::string_view get_current_name() {
    return current_thread != nullptr ? current_thread->name_ : std::string_view();
  }

 private:
  using DeferredStep = absl::AnyInvocable<void(TimePoint)>;

  void defer_step(StepKind kind, DeferredStep step);
  void finish_step(StepKind kind);
  void request_poll();
  void run_poll();
  void arm_timer();

  static inline thread_local const VirtualThread* current_thread = nullptr;

  std::string name_;
  EventQueue& events_;
  const HostClock& clock_;
  LaneIndex lane_;
  RandomStream random_;
  PollFunction poll_;
  uint64_t start_count_ = 0;
  bool is_paused_ = false;
  std::array<std::vector<DeferredStep>, enumerator_count<StepKind>> deferred_steps_;
  std::array<std::vector<std::function<void()>>, enumerator_count<StepKind>> step_callbacks_;
  bool is_poll_queued_ = false;
  // Both are virtual times.
  TimePoint deadline_ = no_deadline;
  TimePoint timer_time_ = no_deadline;
  size_t expired_deadline_count_ = 0;
};

}  // namespace stackbond::lab
