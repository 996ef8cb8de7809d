#pragma once

#include <optional>

#include "net/netlink.h"

namespace stackbond {

using MacAddress = std::array<uint8_t, 6>;

// The neighbour to which the kernel sends the packets of a flow.
struct NextHop {
  unsigned interface_index = 0;
  IpAddress address;
  // The MTU that the route sets or the kernel has learned for the path. 0 means that of the interface.
  uint32_t route_mtu = 0;

  friend bool operator==(const NextHop&, const NextHop&) = default;
};

struct EthernetLink {
  MacAddress source{};
  MacAddress destination{};
  size_t mtu = 0;
};

// Reads the routing and neighbour tables of the constructing thread's network namespace.
class RouteQuery {
 public:
  // Throws std::system_error.
  RouteQuery();

  // Returns nothing unless the UDP flow has a unicast route without encapsulation.
  std::optional<NextHop> find_next_hop(const DatagramPath& path);
  // Returns nothing unless the interface is Ethernet and the kernel has a confirmed address of the neighbour, or is
  // confirming it.
  std::optional<EthernetLink> find_link(const NextHop& next_hop);
  // Makes the kernel resolve or confirm the neighbour, as a packet for it does. It needs CAP_NET_ADMIN.
  void request_resolution(const NextHop& next_hop);
  // Returns the routers of the IPv4 default route, or none unless BIRD has installed it.
  std::vector<IpAddress> list_default_routers();
  bool is_local_address(const IpAddress& address);

 private:
  // Returns null after an error. The result is valid until the next call.
  const nlmsghdr* exchange_request(const nlmsghdr* request);

  NetlinkSocket socket_;
  Bytes reply_;
};

}  // namespace stackbond
