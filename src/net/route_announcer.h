#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "base/time.h"
#include "net/netlink.h"
#include "net/tun_device.h"

namespace stackbond {

struct AnnouncedRoute {
  IpPrefix prefix;
  // The routing daemon announces it as the MED, so the routers prefer a lower one. At least 1.
  uint32_t metric = 1;
  // Another host announces the prefix too, so the route ends by way of RouteAnnouncer::ending_table_id.
  bool is_superseded = false;

  friend bool operator==(const AnnouncedRoute&, const AnnouncedRoute&) = default;
};

// Tells a routing daemon which prefixes this process serves, as routes in a kernel table that forwards no packet
// (docs/routing.md). The routes belong to a TUN device, so the kernel removes them when the process ends. A watchdog
// process removes them when update() has not been called for watchdog_timeout. update() restores those that
// anything else has removed.
class RouteAnnouncer {
 public:
  static constexpr uint8_t routing_table_id = 147;
  // The routing daemon announces the routes of this table with a lower preference.
  static constexpr uint8_t backup_table_id = 148;
  // The routing daemon announces these with NO_ADVERTISE. If two routers prefer a route and lose it at once, each uses
  // the other's copy for a moment, and packets loop. So they first get ending_duration to withdraw those copies.
  static constexpr uint8_t ending_table_id = 149;
  static constexpr Duration ending_duration = 400ms;
  static constexpr Duration heartbeat_interval = 100ms;
  static constexpr Duration watchdog_timeout = 500ms;

  // Forks the watchdog, so construct it before the process has allocated much memory. Throws std::system_error.
  explicit RouteAnnouncer(std::string device_name);
  RouteAnnouncer(const RouteAnnouncer&) = delete;
  RouteAnnouncer& operator=(const RouteAnnouncer&) = delete;
  ~RouteAnnouncer();

  // Announces exactly these routes, and returns the deadline of the next call. A prefix whose metric or table changes
  // stays announced. A call that changes nothing is cheap. Throws std::system_error, also if the watchdog has ended.
  TimePoint update(const std::vector<AnnouncedRoute>& routes, TimePoint now,
                   const std::vector<AnnouncedRoute>& backup_routes = {});
  // If update() has restored routes since the previous call, returns the latest time at which none was missing.
  std::optional<TimePoint> take_route_loss() { return std::exchange(loss_time_, std::nullopt); }

 private:
  // The dummy address of RFC 7600. Linux reports that a device is down before it removes its IPv4 routes, and does not
  // report their removal. BIRD's scan in between would keep them, unless they have a next hop on that device.
  static constexpr uint32_t ipv4_next_hop = 0xc0000008;

  struct Table {
    uint8_t id = 0;
    Netlink netlink{id, ipv4_next_hop};
    std::vector<AnnouncedRoute> routes;
  };

  void start_watchdog();
  void extend_watchdog();
  void send_heartbeat();
  // Sets `may_lack_routes_` if the device went down, or lost more routes than `own_removal_count`.
  void read_notifications(int own_removal_count);
  // Returns whether the device accepts IPv6 routes again.
  bool retry_ipv6(TimePoint now);
  // Returns the routes of `ending_table_` after a change of `table_` to `routes`.
  std::vector<AnnouncedRoute> update_ending_routes(const std::vector<AnnouncedRoute>& routes, TimePoint now);
  void add_routes(Table& table, const std::vector<AnnouncedRoute>& routes, bool is_restoring);
  void remove_other_routes(Table& table, const std::vector<AnnouncedRoute>& routes);

  std::string device_name_;
  TunDevice device_;
  NetlinkSocket notification_socket_;
  bool may_lack_routes_ = false;
  // When the notifications were last read.
  std::optional<TimePoint> check_time_;
  std::optional<TimePoint> loss_time_;
  // When to test whether IPv6 is enabled again.
  TimePoint retry_time_ = no_deadline;
  Table table_{routing_table_id};
  Table backup_table_{backup_table_id};
  Table ending_table_{ending_table_id};
  // By the time of their removal.
  std::multimap<TimePoint, AnnouncedRoute> ending_routes_;
  // The watchdog has the other end. It reads heartbeats, and writes a byte each time it has removed the routes.
  FileDescriptor watchdog_socket_;
  pid_t watchdog_id_ = 0;
  TimePoint next_heartbeat_time_ = distant_past;
};

}  // namespace stackbond
