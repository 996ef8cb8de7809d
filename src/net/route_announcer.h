#pragma once

#include <sys/types.h>

#include <vector>

#include "base/time.h"
#include "net/netlink.h"
#include "net/tun_device.h"

namespace stackbond {

// Tells a routing daemon which prefixes this process serves, as routes in a kernel table that forwards no packet
// (docs/routing.md). The routes belong to a TUN device, so the kernel removes them when the process ends. A watchdog
// process removes them when update() has not been called for watchdog_timeout.
class RouteAnnouncer {
 public:
  static constexpr uint8_t routing_table_id = 147;
  static constexpr Duration watchdog_timeout = 500ms;

  // Forks the watchdog, so construct it before the process has allocated much memory. Throws std::system_error.
  explicit RouteAnnouncer(std::string device_name);
  RouteAnnouncer(const RouteAnnouncer&) = delete;
  RouteAnnouncer& operator=(const RouteAnnouncer&) = delete;
  ~RouteAnnouncer();

  // Announces exactly `prefixes`, and returns the deadline of the next call. A call that changes nothing is cheap.
  // Throws std::system_error, also if the watchdog has ended.
  TimePoint update(const std::vector<IpPrefix>& prefixes, TimePoint now);

 private:
  void start_watchdog();
  void send_heartbeat();
  void change_routes(const std::vector<IpPrefix>& prefixes);

  std::string device_name_;
  TunDevice device_;
  Netlink netlink_{routing_table_id};
  // The watchdog has the other end. It reads heartbeats, and writes a byte each time it has removed the routes.
  FileDescriptor watchdog_socket_;
  pid_t watchdog_id_ = 0;
  std::vector<IpPrefix> announced_prefixes_;
  TimePoint next_heartbeat_time_ = distant_past;
};

}  // namespace stackbond
