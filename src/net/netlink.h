#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"

struct mnl_socket;
struct nlmsghdr;

namespace stackbond {

using NetlinkSocket = std::unique_ptr<mnl_socket, int (*)(mnl_socket*)>;

struct Qdisc {
  unsigned interface_index = 0;
  uint32_t parent = 0;
  uint32_t handle = 0;
  std::string kind;
  // Includes the drops of its children.
  uint32_t drop_count = 0;
};

struct NetworkDevice {
  unsigned index = 0;
  std::string name;
  // Such as "vlan" or "bond". Empty for a network card.
  std::string kind;
  // The device of this namespace through which it sends, and the bond or bridge that it is a member of. 0 means none.
  unsigned lower_index = 0;
  unsigned master_index = 0;
};

// These two list those of the calling thread's network namespace, and throw std::system_error.
std::vector<NetworkDevice> list_network_devices();
std::vector<Qdisc> list_qdiscs();

// Turns large receive offload off, and returns whether it was on. Throws std::system_error.
bool disable_lro(const std::string& device_name);

// Configures interfaces in the network namespace of the constructing thread. Every function throws std::system_error.
// Adding what exists, or removing what does not, succeeds.
class Netlink {
 public:
  static constexpr uint8_t main_table_id = 254;

  // Routes are in the table `table_id`. IPv4 routes have the on-link next hop `ipv4_next_hop`, unless that is 0.
  explicit Netlink(uint8_t table_id = main_table_id, uint32_t ipv4_next_hop = 0);

  void set_link_up(unsigned interface_index, uint32_t mtu, uint32_t queue_length);
  // Without a link-local address the kernel sends no router solicitations. Call this before set_link_up().
  void disable_link_local_address(unsigned interface_index);

  // Replaces the root qdisc with `noqueue`, so that each packet is transmitted at once on its sender's CPU.
  void remove_queue(unsigned interface_index);

  void replace_qdisc(const Qdisc& qdisc);

  // Removes the interface's neighbours that are being resolved, which drops the packets that wait for them.
  void remove_unresolved_neighbours(unsigned interface_index);

  void add_address(unsigned interface_index, const IpPrefix& address);
  void remove_address(unsigned interface_index, const IpPrefix& address);

  // The route takes precedence over the table's other routes with that destination and metric, which stay in place.
  void add_route_with_metric(unsigned interface_index, const IpPrefix& destination, uint32_t metric);
  void remove_route_with_metric(unsigned interface_index, const IpPrefix& destination, uint32_t metric);
  // These two use the lowest metric.
  void add_route(unsigned index, const IpPrefix& destination) { add_route_with_metric(index, destination, 0); }
  void remove_route(unsigned index, const IpPrefix& destination) { remove_route_with_metric(index, destination, 0); }

 private:
  void change_address(uint16_t type, unsigned interface_index, const IpPrefix& address, std::string_view action);
  void change_route(uint16_t type, unsigned interface_index, const IpPrefix& destination, uint32_t metric,
                    std::string_view action);
  void send_request(nlmsghdr* message, std::string_view action);

  NetlinkSocket socket_;
  uint8_t table_id_;
  uint32_t ipv4_next_hop_;
  uint32_t last_sequence_ = 0;
};

// A descriptor that becomes readable when an interface or an address of the network namespace changes.
class InterfaceMonitor {
 public:
  // `with_routes` includes the rules.
  enum class Scope { without_routes, with_routes };

  // Throws std::system_error.
  explicit InterfaceMonitor(Scope scope = Scope::without_routes);

  [[nodiscard]] int get_descriptor() const;
  // The caller reads the current state afterwards, so a notification lost to an overflow does no harm.
  void discard_notifications();

 private:
  NetlinkSocket socket_;
};

}  // namespace stackbond
