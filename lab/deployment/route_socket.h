#pragma once

#include <array>
#include <chrono>
#include <memory>
#include <optional>
#include <span>

#include "base/address.h"
#include "lab/deployment/network_namespace.h"
#include "net/route_query.h"

struct mnl_socket;
struct nlmsghdr;

namespace stackbond::lab {

// The rtnetlink requests that are too frequent, too urgent or too large for `ip`. Not thread-safe.
class RouteSocket {
 public:
  RouteSocket(const NetworkNamespace& network_namespace, const char* device_name);

  // Creates or replaces a permanent neighbour entry on the device.
  void set_neighbour(const IpAddress& address, const MacAddress& mac_address);
  // Creates or replaces a route through the device, with the MTU of a subscriber's packets. `source` is preferred for
  // the host's own packets.
  void set_route(const IpPrefix& prefix, const IpAddress& next_hop, const std::optional<IpAddress>& source);
  void remove_route(const IpPrefix& prefix);
  struct ListedRoute {
    uint8_t table_id = 0;
    uint32_t metric = 0;
    IpPrefix destination;
  };
  std::vector<ListedRoute> list_routes();
  // Creates or replaces a resilient next-hop group with the kernel's maximum of 65,535 buckets. A new member takes over
  // only buckets that have carried no packet for `idle_timeout`.
  void set_resilient_group(uint32_t group_id, std::span<const uint32_t> next_hop_ids,
                           std::chrono::seconds idle_timeout);

 private:
  nlmsghdr* start_request(uint16_t type, uint16_t flags);
  nlmsghdr* start_route_request(uint16_t type, uint16_t flags, const IpPrefix& prefix);
  // Sends the request in `buffer_` and returns the one reply. Throws std::system_error if it is an error.
  const nlmsghdr* exchange_request();

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  unsigned device_index_ = 0;
  alignas(8) std::array<char, 32768> buffer_{};
};

}  // namespace stackbond::lab
