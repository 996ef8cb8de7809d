#pragma once

#include <string>

#include "net/event_loop.h"

namespace stackbond {

// Sends `state`, such as "READY=1", to the socket in NOTIFY_SOCKET (sd_notify(3)). Does nothing without that variable.
// The protocol is one datagram, and implementing it here keeps libsystemd off site routers.
void notify_service_manager(const std::string& state);

// Reports readiness when it is constructed. With WATCHDOG_USEC, it then sends keepalives from `loop`, so that the
// service manager restarts a process whose loop has stopped.
class ServiceNotifier {
 public:
  explicit ServiceNotifier(EventLoop& loop);
  ServiceNotifier(const ServiceNotifier&) = delete;
  ServiceNotifier& operator=(const ServiceNotifier&) = delete;
  ~ServiceNotifier();

 private:
  EventLoop& loop_;
  FileDescriptor timer_;
};

}  // namespace stackbond
