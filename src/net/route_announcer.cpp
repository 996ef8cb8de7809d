#include "net/route_announcer.h"

#include <net/if.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <arpa/inet.h>
#include <linux/filter.h>
#include <algorithm>

#include <array>
#include <set>

#include "net/netlink_request.h"

namespace stackbond {
namespace {

constexpr Duration ipv6_test_interval = 500ms;

// The daemon may only be waiting for the RTNL lock in a route change. The withdrawal would need that lock too, and
// would take effect just as the daemon continues.
bool has_heartbeat_after_rtnl_wait(pollfd input, ifreq request) {
  const auto start_time = std::chrono::steady_clock::now();
  request.ifr_qlen = 1;
  ioctl(input.fd, SIOCSIFTXQLEN, &request);
  const auto wait_duration = std::chrono::steady_clock::now() - start_time;
  return poll(&input, 1, wait_duration < 1ms ? 0 : static_cast<int>(RouteAnnouncer::heartbeat_interval / 1ms)) > 0;
}

// Runs in the child of a process that may have threads, so it makes only system calls.
[[noreturn]] void run_watchdog(int socket_descriptor, ifreq device_down_request) {
  // A signal that stops the daemon's process group must not stop the watchdog.
  setpgid(0, 0);
  prctl(PR_SET_NAME, "route-watchdog");
  // The daemon's descriptors, above all the TUN device, must close when the daemon ends.
  dup2(socket_descriptor, 0);
  close_range(1, ~0U, 0);
  constexpr int timeout_ms = RouteAnnouncer::watchdog_timeout / 1ms;
  pollfd input{.fd = 0, .events = POLLIN};
  for (bool has_expired = false;;) {
    const int ready_count = poll(&input, 1, has_expired ? -1 : timeout_ms);
    char byte = 0;
    if (ready_count == 0) {
      if (has_heartbeat_after_rtnl_wait(input, device_down_request)) continue;
      // The kernel removes the routes of a device that is down.
      ioctl(0, SIOCSIFFLAGS, &device_down_request);
      send(0, &byte, 1, MSG_NOSIGNAL);
    } else if (ready_count > 0 && recv(0, &byte, 1, 0) <= 0) {
      _exit(0);
    }
    has_expired = ready_count == 0;
  }
}

std::vector<AnnouncedRoute> subtract_routes(std::vector<AnnouncedRoute> routes,
                                            const std::vector<AnnouncedRoute>& others) {
  const auto get_key = [](const AnnouncedRoute& route) {
    return std::tuple(route.prefix.address, route.prefix.length, route.metric);
  };
  std::set<std::tuple<IpAddress, uint8_t, uint32_t>> other_keys;
  for (const AnnouncedRoute& other : others) other_keys.insert(get_key(other));
  std::erase_if(routes, [&](const AnnouncedRoute& route) { return other_keys.contains(get_key(route)); });
  return routes;
}

// Passes only the device's link changes and the removals of its announced routes, so that other routes cannot overflow
// the socket. A route of several processes has no RTA_OIF, and passes too. The filter's loads are big-endian.
void filter_notifications(int descriptor, unsigned interface_index) {
  std::array<sock_filter, 17> instructions{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htons(RTM_NEWLINK), 11, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htons(RTM_DELROUTE), 0, 13),
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, sizeof(nlmsghdr) + offsetof(rtmsg, rtm_table)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, RouteAnnouncer::routing_table_id, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, RouteAnnouncer::backup_table_id, 0, 10),
      // Loads the offset of the attribute RTA_OIF, or 0.
      BPF_STMT(BPF_LD | BPF_IMM, sizeof(nlmsghdr) + sizeof(rtmsg)),
      BPF_STMT(BPF_LDX | BPF_IMM, RTA_OIF),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<uint32_t>(SKF_AD_OFF + SKF_AD_NLATTR)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 5, 0),
      BPF_STMT(BPF_MISC | BPF_TAX, 0),
      BPF_STMT(BPF_LD | BPF_W | BPF_IND, sizeof(rtattr)),
      BPF_STMT(BPF_JMP | BPF_JA, 1),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, sizeof(nlmsghdr) + offsetof(ifinfomsg, ifi_index)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, htonl(interface_index), 0, 1),
      BPF_STMT(BPF_RET | BPF_K, UINT32_MAX),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  const sock_fprog program{instructions.size(), instructions.data()};
  check_system_call(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof program),
                    "cannot filter the route notifications");
}

// Returns false if `route` is IPv6 and the device has IPv6 disabled.
bool try_add_route(Netlink& netlink, unsigned interface_index, const AnnouncedRoute& route) {
  try {
    netlink.add_route_with_metric(interface_index, route.prefix, route.metric);
    return true;
  } catch (const std::system_error& error) {
    if (!route.prefix.address.is_ipv4() && error.code() == std::errc::permission_denied) return false;
    throw;
  }
}

}  // namespace

RouteAnnouncer::RouteAnnouncer(std::string device_name)
    : device_name_(std::move(device_name)), device_(device_name_), notification_socket_(nullptr, mnl_socket_close) {
  device_.bring_up(/*queue_length=*/1);
  notification_socket_ = open_netlink_socket(SOCK_NONBLOCK, RTMGRP_LINK | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_ROUTE);
  filter_notifications(mnl_socket_get_fd(notification_socket_.get()), device_.get_interface_index());
  start_watchdog();
}

RouteAnnouncer::~RouteAnnouncer() {
  watchdog_socket_ = {};
  waitpid(watchdog_id_, nullptr, 0);
}

void RouteAnnouncer::start_watchdog() {
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()), "cannot open a socket pair");
  watchdog_socket_ = FileDescriptor(sockets[0]);
  const FileDescriptor child_socket(sockets[1]);
  ifreq device_down_request{};
  device_name_.copy(device_down_request.ifr_name, IFNAMSIZ - 1);
  watchdog_id_ = check_system_call(fork(), "cannot start the route watchdog");
  if (watchdog_id_ == 0) run_watchdog(child_socket.get(), device_down_request);
}

TimePoint RouteAnnouncer::update(const std::vector<AnnouncedRoute>& routes, TimePoint now,
                                 const std::vector<AnnouncedRoute>& backup_routes) {
  bool is_restoring = false;
  if (now >= next_heartbeat_time_) {
    next_heartbeat_time_ = now + heartbeat_interval;
    send_heartbeat();
    read_notifications(0);
    is_restoring = std::exchange(may_lack_routes_, false);
    if (is_restoring && !loss_time_) loss_time_ = check_time_;
    check_time_ = now;
    if (is_restoring) device_.bring_up(/*queue_length=*/1);
  }
  const bool has_ended_route = !ending_routes_.empty() && now >= ending_routes_.begin()->first;
  if (!is_restoring && !has_ended_route && now < retry_time_ && routes == table_.routes &&
      backup_routes == backup_table_.routes)
    return next_heartbeat_time_;
  try {
    if (now >= retry_time_ && retry_ipv6(now)) is_restoring = true;
    add_routes(table_, routes, is_restoring);
    add_routes(backup_table_, backup_routes, is_restoring);
    const std::vector<AnnouncedRoute> ending_routes = update_ending_routes(routes, now);
    add_routes(ending_table_, ending_routes, /*is_restoring=*/false);
    remove_other_routes(table_, routes);
    remove_other_routes(ending_table_, ending_routes);
    remove_other_routes(backup_table_, backup_routes);
  } catch (const std::system_error& error) {
    // The device has just gone down. The next heartbeat reads that notification.
    if (error.code() != std::errc::network_down) throw;
  }
  return next_heartbeat_time_;
}

// Thousands of routed prefixes take longer to change than watchdog_timeout.
void RouteAnnouncer::extend_watchdog() {
  const char byte = 0;
  if (send(watchdog_socket_.get(), &byte, 1, MSG_NOSIGNAL | MSG_DONTWAIT) < 0 && errno != EAGAIN) {
    throw_system_error("the route watchdog has ended");
  }
}

void RouteAnnouncer::send_heartbeat() {
  extend_watchdog();
  char byte = 0;
  if (recv(watchdog_socket_.get(), &byte, 1, MSG_DONTWAIT) <= 0) return;
  spdlog::warn("the watchdog withdrew the routes after a stall of this process: device={}", device_name_);
  may_lack_routes_ = true;
}

void RouteAnnouncer::read_notifications(int own_removal_count) {
  constexpr int max_read_count = 1024;
  // A truncated link notification still has its header.
  alignas(nlmsghdr) std::array<uint8_t, 1024> buffer{};
  const auto* message = reinterpret_cast<const nlmsghdr*>(buffer.data());
  for (int count = 0; count < max_read_count; ++count) {
    if (recv(mnl_socket_get_fd(notification_socket_.get()), buffer.data(), buffer.size(), 0) < 0) {
      if (errno != ENOBUFS) return;
      may_lack_routes_ = true;
    } else if (message->nlmsg_type == RTM_NEWLINK) {
      if ((get_header<ifinfomsg>(message).ifi_flags & IFF_UP) == 0) may_lack_routes_ = true;
    } else if (--own_removal_count < 0) {
      may_lack_routes_ = true;
    }
  }
}

// The process may have no IPv6 prefix left to try. A link-local route in the main table is never announced.
bool RouteAnnouncer::retry_ipv6(TimePoint now) {
  retry_time_ = now + ipv6_test_interval;
  const IpPrefix prefix = IpPrefix::parse("fe80::1/128").value();
  Netlink netlink;
  if (!try_add_route(netlink, device_.get_interface_index(), {prefix})) return false;
  netlink.remove_route(device_.get_interface_index(), prefix);
  retry_time_ = no_deadline;
  return true;
}

std::vector<AnnouncedRoute> RouteAnnouncer::update_ending_routes(const std::vector<AnnouncedRoute>& routes,
                                                                 TimePoint now) {
  ending_routes_.erase(ending_routes_.begin(), ending_routes_.upper_bound(now));
  for (const AnnouncedRoute& route : subtract_routes(table_.routes, routes)) {
    if (route.is_superseded) ending_routes_.emplace(now + ending_duration, route);
  }
  std::vector<AnnouncedRoute> ending_routes;
  for (const auto& [end_time, route] : ending_routes_) ending_routes.push_back(route);
  return ending_routes;
}

void RouteAnnouncer::add_routes(Table& table, const std::vector<AnnouncedRoute>& routes, bool is_restoring) {
  for (const AnnouncedRoute& route : is_restoring ? routes : subtract_routes(routes, table.routes)) {
    extend_watchdog();
    if (!try_add_route(table.netlink, device_.get_interface_index(), route)) {
      if (retry_time_ != no_deadline) continue;
      retry_time_ = next_heartbeat_time_ + ipv6_test_interval;
      spdlog::warn("cannot announce IPv6 routes, because IPv6 is disabled: device={}", device_name_);
      continue;
    }
    read_notifications(0);
    spdlog::info("announced a route: prefix={} table={} metric={}", route.prefix.to_string(), table.id, route.metric);
  }
}

void RouteAnnouncer::remove_other_routes(Table& table, const std::vector<AnnouncedRoute>& routes) {
  for (const AnnouncedRoute& route : subtract_routes(table.routes, routes)) {
    extend_watchdog();
    table.netlink.remove_route_with_metric(device_.get_interface_index(), route.prefix, route.metric);
    read_notifications(table.id == ending_table_id ? 0 : 1);
    spdlog::info("withdrew a route: prefix={} table={} metric={}", route.prefix.to_string(), table.id, route.metric);
  }
  table.routes = routes;
}

}  // namespace stackbond
