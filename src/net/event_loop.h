#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "base/time.h"
#include "net/file_descriptor.h"
#include "net/iteration_pacer.h"

namespace stackbond {

// A level-triggered epoll loop for one thread. A handler does a bounded amount of work and is called again in the next
// iteration if its descriptor is still ready, so no descriptor starves another.
class EventLoop {
 public:
  using Handler = std::function<void()>;

  // A wake-up costs as much as several packets. With a `batch_interval`, a loop that would wake more often than once
  // per interval sleeps out the rest of it, so that input and timers accumulate. A loop that wakes less often on
  // average is never delayed, nor are the first `burst_iteration_count` extra iterations. See IterationPacer.
  explicit EventLoop(Duration batch_interval = {}, int burst_iteration_count = 16);

  void set_min_batch_interval(Duration interval) { pacer_.set_min_interval(interval); }

  // `handle_readable` is also called for an error or a hang-up. `handle_writable` is called only while
  // set_write_interest() is on. Handlers may add and remove descriptors, their own included.
  void add_descriptor(int descriptor, Handler handle_readable, Handler handle_writable = {});
  // `read_input` returns true if it stopped at its work limit, which counts as report_backlog().
  void add_reader(int descriptor, std::function<bool()> read_input);
  void set_write_interest(int descriptor, bool is_interested);
  // Call this before closing the descriptor.
  void remove_descriptor(int descriptor);

  // Calls `handler` in the next run_once(), which then does not block.
  void defer_call(Handler handler);

  // Lets the next iteration start without a batching delay. For a handler that stopped at its work limit.
  void report_backlog() { has_backlog_ = true; }
  [[nodiscard]] bool has_backlog() const { return has_backlog_; }
  // Readable while a descriptor is ready, so that another loop can run this one as a single handler.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }
  // Returns the time from the previous call until `now` in which run_once() has not waited.
  Duration take_busy_time(TimePoint now);

  // Waits until a descriptor is ready or `deadline` has passed, and calls the handlers. Returns the number of ready
  // descriptors.
  size_t run_once(TimePoint deadline);

 private:
  struct Registration {
    Handler handle_readable;
    Handler handle_writable;
    bool has_write_interest = false;
    bool is_removed = false;
  };

  void wait_for_batch();

  FileDescriptor epoll_;
  IterationPacer pacer_;
  bool has_backlog_ = false;
  TimePoint busy_sample_time_ = read_monotonic_clock();
  // Since then.
  Duration idle_time_{};
  // Indexed by descriptor.
  std::vector<std::unique_ptr<Registration>> registrations_;
  // Kept until the end of the iteration, because its events may still point to them.
  std::vector<std::unique_ptr<Registration>> removed_registrations_;
  std::vector<Handler> deferred_calls_;
};

// An eventfd with which any thread wakes an event loop.
class Notifier {
 public:
  Notifier();

  void notify() const;
  // Makes the descriptor unreadable until the next notify().
  void reset() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace stackbond
