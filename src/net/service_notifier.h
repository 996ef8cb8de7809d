#pragma once

#include <functional>
#include <string>

#include "net/event_loop.h"

namespace stackbond {

// Sends `state`, such as "READY=1", to the socket in NOTIFY_SOCKET (sd_notify(3)). Does nothing without that variable.
// The protocol is one datagram, and implementing it here keeps libsystemd off site routers.
void notify_service_manager(const std::string& state);
// Has the service manager keep a copy of `descriptor` for the next process, in place of an earlier one of that `name`.
void store_descriptor(const std::string& name, int descriptor);
// Call it at most once per `name`. The service manager closes its copy. The result is closed if the previous process
// has stored none.
FileDescriptor take_stored_descriptor(const std::string& name);

// Reports readiness when it is constructed. With WATCHDOG_USEC, it then sends keepalives from `loop`, so that the
// service manager restarts a process whose loop has stopped. `check_progress`, unless it is empty, is called before
// each keepalive and suppresses it by returning false.
class ServiceNotifier {
 public:
  explicit ServiceNotifier(EventLoop& loop, std::function<bool()> check_progress = {});
  ServiceNotifier(const ServiceNotifier&) = delete;
  ServiceNotifier& operator=(const ServiceNotifier&) = delete;
  ~ServiceNotifier();

 private:
  EventLoop& loop_;
  std::function<bool()> check_progress_;
  FileDescriptor timer_;
};

}  // namespace stackbond
