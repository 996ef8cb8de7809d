#include "net/service_notifier.h"

#include <absl/strings/numbers.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/un.h>

#include <cstddef>
#include <cstdlib>

#include "net/native_time.h"

namespace stackbond {
namespace {

constexpr uint64_t keepalives_per_timeout = 4;

}  // namespace

void notify_service_manager(const std::string& state) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  // The abstract namespace.
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  sendto(descriptor.get(), state.data(), state.size(), MSG_DONTWAIT, reinterpret_cast<const sockaddr*>(&address),
         static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path_size));
}

ServiceNotifier::ServiceNotifier(EventLoop& loop, std::function<bool()> check_progress)
    : loop_(loop), check_progress_(std::move(check_progress)) {
  notify_service_manager("READY=1");
  const char* timeout_text = std::getenv("WATCHDOG_USEC");
  uint64_t timeout_us = 0;
  if (timeout_text == nullptr || !absl::SimpleAtoi(timeout_text, &timeout_us)) return;
  const timespec interval = to_timespec(Duration(timeout_us / keepalives_per_timeout));
  const itimerspec schedule{.it_interval = interval, .it_value = interval};
  timer_ = FileDescriptor(
      check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "cannot create a timerfd"));
  check_system_call(timerfd_settime(timer_.get(), 0, &schedule, nullptr), "cannot start the watchdog timer");
  loop_.add_descriptor(timer_.get(), [this] {
    uint64_t expiry_count = 0;
    if (read(timer_.get(), &expiry_count, sizeof expiry_count) <= 0) return;
    if (!check_progress_ || check_progress_()) notify_service_manager("WATCHDOG=1");
  });
}

ServiceNotifier::~ServiceNotifier() {
  if (timer_.is_open()) loop_.remove_descriptor(timer_.get());
}

}  // namespace stackbond
