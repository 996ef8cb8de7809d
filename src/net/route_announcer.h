#pragma once

#include <sys/types.h>

#include <vector>

#include "base/time.h"
#include "net/netlink.h"
#include "net/next_hop_selector.h"
#include "net/tun_device.h"

namespace stackbond {

// Tells a routing daemon which prefixes this process serves, as routes in a kernel table that forwards no packet
// (docs/routing.md). The routes belong to a TUN device, so the kernel removes them when the process ends. A watchdog
// process removes them when update() has not been called for watchdog_timeout. update() restores those that
// anything else has removed.
class RouteAnnouncer {
 public:
  static constexpr uint8_t routing_table_id = 147;
  // The routing daemon announces the routes of this table with a lower preference.
  static constexpr uint8_t backup_table_id = 148;
  static constexpr Duration watchdog_timeout = 500ms;

  // Forks the watchdog, so construct it before the process has allocated much memory. Throws std::system_error.
  // While BIRD may know no link-local address of the interface of `local_address`, the IPv6 routes have a global one
  // as their preferred source, which BIRD announces as the next hop.
  explicit RouteAnnouncer(std::string device_name, const IpAddress& local_address = {});
  RouteAnnouncer(const RouteAnnouncer&) = delete;
  RouteAnnouncer& operator=(const RouteAnnouncer&) = delete;
  ~RouteAnnouncer();

  // Announces exactly these prefixes, and returns the deadline of the next call. A call that changes nothing is cheap.
  // Throws std::system_error, also if the watchdog has ended.
  TimePoint update(const std::vector<IpPrefix>& prefixes, TimePoint now,
                   const std::vector<IpPrefix>& backup_prefixes = {});
  // Returns whether the kernel has refused a route because IPv6 is disabled, and has not been seen to accept one since.
  // That does not depend on the current prefixes.
  [[nodiscard]] bool lacks_ipv6() const { return retry_time_ != no_deadline; }

 private:
  // The dummy address of RFC 7600. Linux reports that a device is down before it removes its IPv4 routes, and does not
  // report their removal. BIRD's scan in between would keep them, unless they have a next hop on that device.
  static constexpr uint32_t ipv4_next_hop = 0xc0000008;

  struct Table {
    uint8_t id = 0;
    Netlink netlink{id, ipv4_next_hop};
    std::vector<IpPrefix> prefixes;
  };

  void start_watchdog();
  void extend_watchdog();
  void send_heartbeat();
  // Sets `may_lack_routes_` if the device went down, or lost more routes than `own_removal_count`.
  void read_notifications(int own_removal_count);
  // Returns whether the device accepts IPv6 routes again.
  bool retry_ipv6(TimePoint now);
  void replace_ipv6_routes();
  void add_routes(Table& table, const std::vector<IpPrefix>& prefixes, bool is_restoring);
  void remove_other_routes(Table& table, const std::vector<IpPrefix>& prefixes);

  std::string device_name_;
  TunDevice device_;
  NextHopSelector next_hop_selector_;
  std::optional<IpAddress> ipv6_next_hop_;
  NetlinkSocket notification_socket_;
  bool may_lack_routes_ = false;
  // When to test whether IPv6 is enabled again.
  TimePoint retry_time_ = no_deadline;
  Table table_{routing_table_id};
  Table backup_table_{backup_table_id};
  // The watchdog has the other end. It reads heartbeats, and writes a byte each time it has removed the routes.
  FileDescriptor watchdog_socket_;
  pid_t watchdog_id_ = 0;
  TimePoint next_heartbeat_time_ = distant_past;
};

}  // namespace stackbond
