#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/counters.h"
#include "gateway/gateway.h"

namespace stackbond::lab {

STACKBOND_NAMED_ENUM(RouteFamily, ipv4, ipv6);

inline RouteFamily get_route_family(const IpAddress& address) {
  return address.is_ipv4() ? RouteFamily::ipv4 : RouteFamily::ipv6;
}

// One router's routes of one address family. As in BGP, a backup route loses by its longer AS path, then the takeover
// number decides through the MED, then a direct route beats one through the other router, and then the oldest stays.
class RouteTable {
 public:
  struct NextHop {
    size_t gateway_index = 0;
    // The router whose link to that gateway carries the packets.
    size_t router_index = 0;

    friend bool operator==(const NextHop&, const NextHop&) = default;
  };

  RouteTable(size_t router_index, RouteFamily family) : router_index_(router_index), family_(family) {}

  // Replaces all routes of the gateway of `next_hop`, and ignores those of the other family.
  void set_routes(const NextHop& next_hop, const GatewayRoutes& routes);
  // Matches the longest prefix.
  [[nodiscard]] std::optional<NextHop> find_next_hop(const IpAddress& address) const;

 private:
  struct Route {
    NextHop next_hop;
    bool is_preferred = false;
    uint32_t takeover_number = 0;
  };
  // The prefix length, and the address without its host bits.
  using PrefixKey = std::pair<uint8_t, IpAddress>;

  static PrefixKey make_prefix_key(IpAddress address, uint8_t length);

  size_t router_index_;
  RouteFamily family_;
  // The oldest route of a prefix is first. No vector is empty.
  std::map<PrefixKey, std::vector<Route>> routes_;
  std::set<uint8_t, std::greater<>> prefix_lengths_;
};

}  // namespace stackbond::lab
