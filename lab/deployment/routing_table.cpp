#include "lab/deployment/routing_table.h"

#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

absl::uint128 mask_address(const IpAddress& address, int length) {
  return length == 0 ? 0 : absl::MakeUint128(address.get_word(0), address.get_word(1)) >> (128 - length);
}

}  // namespace

RoutingTable::RoutingTable(const GatewayRouteMap& routes, std::set<size_t> unreachable_indexes)
    : unreachable_indexes_(std::move(unreachable_indexes)) {
  for (const auto& [prefix, gateway_index] : routes) {
    const int length = prefix.second + (prefix.first.is_ipv4() ? 96 : 0);
    routes_by_length_[length][mask_address(prefix.first, length)] = gateway_index;
  }
}

std::optional<size_t> RoutingTable::find_gateway(const IpAddress& address) const {
  for (const auto& [length, routes] : routes_by_length_) {
    if (const auto route = routes.find(mask_address(address, length)); route != routes.end()) return route->second;
  }
  return std::nullopt;
}

std::optional<size_t> RoutingTable::find_gateway(ByteView packet) const {
  const std::optional<IpAddress> destination = read_ip_destination(packet);
  return destination ? find_gateway(*destination) : std::nullopt;
}

}  // namespace stackbond::lab
