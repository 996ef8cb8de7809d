#pragma once

#include <optional>
#include <set>
#include <vector>

#include "net/netlink.h"

namespace stackbond {

struct KernelHop {
  unsigned interface_index = 0;
  std::optional<IpAddress> gateway;

  friend auto operator<=>(const KernelHop&, const KernelHop&) = default;
};

struct KernelRoute {
  uint32_t table_id = 0;
  IpAddress destination;
  uint8_t prefix_length = 0;
  // In a route to add, 0 makes a throw route, which passes the lookup on to the next rule.
  unsigned interface_index = 0;
  std::optional<IpAddress> gateway;
  uint32_t metric = 0;
  // In an IPv4 route to add, these make it a multipath route.
  std::vector<KernelHop> further_hops;
  // With no interface: an unreachable route instead of a throw route.
  bool is_unreachable = false;
  // The source address of a socket that is bound to none.
  std::optional<IpAddress> preferred_source;
  // In a listed IPv6 route, the router preference of RFC 4191: -1 is low, and 1 is high.
  int router_preference = 0;
  // In a listed route of the main table: it comes from an address, from DHCP or from a router advertisement.
  bool is_learned = false;
  // In such a route: it comes from an address, and has no expiry time. Only IPv6 routes can have one.
  bool is_permanent_network = false;

  friend auto operator<=>(const KernelRoute&, const KernelRoute&) = default;
};

// Includes both ends. A rule can name only the ports 1 to 65534.
using PortRange = std::pair<uint16_t, uint16_t>;

inline constexpr uint32_t rule_priority_modulus = 100'000;

// Selects the table `table_id`. The rule's priority is `table_id` modulo rule_priority_modulus.
struct KernelRule {
  uint32_t table_id = 0;
  bool is_ipv4 = true;
  // Removing a rule that has none of the following removes any one rule for the table.
  std::optional<IpAddress> source_address;
  std::string output_interface;
  bool is_tcp_only = false;
  std::optional<PortRange> source_ports;
  std::optional<PortRange> destination_ports;
  bool is_forwarded_only = false;
  // Selects the main table instead.
  bool selects_main_table = false;
  // Selects the main table instead, without its default routes.
  bool is_exception = false;

  friend auto operator<=>(const KernelRule&, const KernelRule&) = default;
};

// Reads and changes the routes and rules of all tables. Every function throws std::system_error.
class RoutingTables {
 public:
  RoutingTables();

  // Lists a multipath route once for each next hop.
  std::vector<KernelRoute> list_routes();
  // Lists the IPv6 neighbours that have a link-layer address. The kernel clears that of an unreachable one.
  std::set<KernelHop> list_resolved_ipv6_neighbours();
  // Starts the address resolution of `address`, as a packet to it would.
  void resolve_ipv6_neighbour(unsigned interface_index, const IpAddress& address);
  // Each returns false if the entry already exists, or if there is none to remove.
  bool add_entry(const KernelRoute& route);
  bool remove_entry(const KernelRoute& route);
  bool add_entry(const KernelRule& rule);
  bool remove_entry(const KernelRule& rule);

 private:
  bool change_route(uint16_t type, const KernelRoute& route);
  bool change_rule(uint16_t type, const KernelRule& rule);
  // Calls `handle_reply` with each reply of a dump and `output`.
  bool exchange_request(const nlmsghdr* request, std::string_view action,
                        int (*handle_reply)(const nlmsghdr*, void*) = nullptr, void* output = nullptr);

  NetlinkSocket socket_;
};

}  // namespace stackbond
