#include "lab/simulator/route_table.h"

#include <algorithm>

namespace stackbond::lab {

RouteTable::PrefixKey RouteTable::make_prefix_key(IpAddress address, uint8_t length) {
  const size_t bit_count = length + (address.is_ipv4() ? 96 : 0);
  for (size_t index = bit_count / 8; index < address.bytes.size(); ++index) {
    address.bytes[index] &= index == bit_count / 8 ? 0xff00 >> bit_count % 8 : 0;
  }
  return {length, address};
}

void RouteTable::set_routes(const NextHop& next_hop, const GatewayRoutes& routes) {
  std::map<PrefixKey, Route> new_routes;
  for (const bool is_preferred : {true, false}) {
    for (const RankedRoute& route : is_preferred ? routes.preferred : routes.backup) {
      if (get_route_family(route.address) != family_) continue;
      new_routes.try_emplace(make_prefix_key(route.address, route.length),
                             Route{next_hop, is_preferred, route.takeover_number});
    }
  }
  for (auto& [key, candidates] : routes_) {
    const auto old_route = std::ranges::find_if(
        candidates, [&](const Route& route) { return route.next_hop.gateway_index == next_hop.gateway_index; });
    if (old_route == candidates.end()) continue;
    if (const auto node = new_routes.extract(key)) {
      *old_route = node.mapped();
    } else {
      candidates.erase(old_route);
    }
  }
  std::erase_if(routes_, [](const auto& entry) { return entry.second.empty(); });
  for (const auto& [key, route] : new_routes) {
    routes_[key].push_back(route);
    prefix_lengths_.insert(key.first);
  }
}

std::optional<RouteTable::NextHop> RouteTable::find_next_hop(const IpAddress& address) const {
  const auto get_preference = [this](const Route& route) {
    return std::tuple(route.is_preferred, route.takeover_number, route.next_hop.router_index == router_index_);
  };
  for (const uint8_t length : prefix_lengths_) {
    const auto entry = routes_.find(make_prefix_key(address, length));
    if (entry != routes_.end()) return std::ranges::max_element(entry->second, {}, get_preference)->next_hop;
  }
  return std::nullopt;
}

}  // namespace stackbond::lab
