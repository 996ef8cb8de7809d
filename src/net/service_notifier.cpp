#include "net/service_notifier.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstdlib>
#include <cstring>
#include <optional>

#include "net/native_time.h"

namespace stackbond {
namespace {

constexpr uint64_t keepalives_per_timeout = 4;

// The first descriptor that the service manager passes.
constexpr int first_passed_descriptor = 3;

void send_notification(const std::string& state, std::optional<int> passed_descriptor) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) return;
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t path_size = std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  // The abstract namespace.
  if (address.sun_path[0] == '@') address.sun_path[0] = '\0';
  const FileDescriptor descriptor(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  iovec data{const_cast<char*>(state.data()), state.size()};
  msghdr message{.msg_name = &address,
                 .msg_namelen = static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path_size),
                 .msg_iov = &data,
                 .msg_iovlen = 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  if (passed_descriptor) {
    message.msg_control = control.data();
    message.msg_controllen = control.size();
    cmsghdr* const header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(sizeof(int));
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), &*passed_descriptor, sizeof(int));
  }
  sendmsg(descriptor.get(), &message, MSG_DONTWAIT);
}

void remove_stored_descriptor(const std::string& name) { notify_service_manager("FDSTOREREMOVE=1\nFDNAME=" + name); }

}  // namespace

void notify_service_manager(const std::string& state) { send_notification(state, std::nullopt); }

void store_descriptor(const std::string& name, int descriptor) {
  remove_stored_descriptor(name);
  send_notification("FDSTORE=1\nFDPOLL=0\nFDNAME=" + name, descriptor);
}

FileDescriptor take_stored_descriptor(const std::string& name) {
  const char* const process_id = std::getenv("LISTEN_PID");
  const char* const names = std::getenv("LISTEN_FDNAMES");
  if (process_id == nullptr || process_id != std::to_string(getpid()) || names == nullptr) return {};
  const std::vector<std::string> passed_names = absl::StrSplit(names, ':');
  const auto position = std::ranges::find(passed_names, name);
  if (position == passed_names.end()) return {};
  remove_stored_descriptor(name);
  return FileDescriptor(first_passed_descriptor + static_cast<int>(position - passed_names.begin()));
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
