#include "net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>
#include <thread>

#include "net/native_time.h"

namespace stackbond {
namespace {

constexpr int max_event_count = 64;

timespec get_timeout(TimePoint deadline) {
  constexpr Duration max_timeout = 3600s;
  const TimePoint now = read_monotonic_clock();
  return to_timespec(std::clamp(deadline, now, now + max_timeout) - now);
}

}  // namespace

EventLoop::EventLoop(Duration batch_interval, int burst_iteration_count)
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "cannot create an epoll instance")),
      pacer_(batch_interval, burst_iteration_count) {}

void EventLoop::add_descriptor(int descriptor, Handler handle_readable, Handler handle_writable) {
  auto registration = std::make_unique<Registration>();
  registration->handle_readable = std::move(handle_readable);
  registration->handle_writable = std::move(handle_writable);
  epoll_event event{.events = EPOLLIN, .data = {.ptr = registration.get()}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "cannot add a descriptor to epoll");
  registrations_.resize(std::max(registrations_.size(), static_cast<size_t>(descriptor) + 1));
  registrations_[descriptor] = std::move(registration);
}

void EventLoop::add_reader(int descriptor, std::function<bool()> read_input) {
  add_descriptor(descriptor, [this, read_input = std::move(read_input)] {
    if (read_input()) report_backlog();
  });
}

void EventLoop::set_write_interest(int descriptor, bool is_interested) {
  Registration& registration = *registrations_.at(descriptor);
  if (std::exchange(registration.has_write_interest, is_interested) == is_interested) return;
  epoll_event event{.events = is_interested ? EPOLLIN | EPOLLOUT : EPOLLIN, .data = {.ptr = &registration}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event), "cannot modify an epoll registration");
}

void EventLoop::remove_descriptor(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
  registrations_.at(descriptor)->is_removed = true;
  removed_registrations_.push_back(std::move(registrations_[descriptor]));
}

void EventLoop::defer_call(Handler handler) { deferred_calls_.push_back(std::move(handler)); }

Duration EventLoop::take_busy_time(TimePoint now) {
  return now - std::exchange(busy_sample_time_, now) - std::exchange(idle_time_, {});
}

void EventLoop::wait_for_batch() {
  if (std::exchange(has_backlog_, false)) return;
  const TimePoint now = read_monotonic_clock();
  const TimePoint start_time = pacer_.reserve_iteration(now);
  if (start_time <= now) return;
  std::this_thread::sleep_for(start_time - now);
  pacer_.record_wake_time(read_monotonic_clock());
}

size_t EventLoop::run_once(TimePoint deadline) {
  const TimePoint wait_start_time = read_monotonic_clock();
  wait_for_batch();
  std::array<epoll_event, max_event_count> events;
  const timespec timeout = deferred_calls_.empty() ? get_timeout(deadline) : timespec{};
  int event_count = epoll_pwait2(epoll_.get(), events.data(), max_event_count, &timeout, nullptr);
  // SIGSTOP and SIGCONT interrupt the wait. What arrived in between must be read before the caller runs its timers.
  while (event_count < 0 && errno == EINTR) event_count = epoll_wait(epoll_.get(), events.data(), max_event_count, 0);
  check_system_call(event_count, "epoll_pwait2 failed (it needs Linux 5.11 or later)");
  idle_time_ += read_monotonic_clock() - wait_start_time;
  if (event_count == max_event_count) report_backlog();

  for (const epoll_event& event : std::span(events).first(event_count)) {
    const auto& registration = *static_cast<Registration*>(event.data.ptr);
    if (!registration.is_removed && (event.events & ~uint32_t{EPOLLOUT}) != 0) registration.handle_readable();
    if (!registration.is_removed && (event.events & EPOLLOUT) != 0) registration.handle_writable();
  }
  for (const Handler& handler : std::exchange(deferred_calls_, {})) handler();
  removed_registrations_.clear();
  return event_count;
}

Notifier::Notifier()
    : descriptor_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")) {}

void Notifier::notify() const { eventfd_write(descriptor_.get(), 1); }

void Notifier::reset() const {
  eventfd_t value = 0;
  eventfd_read(descriptor_.get(), &value);
}

}  // namespace stackbond
