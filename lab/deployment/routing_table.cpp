#include "lab/deployment/routing_table.h"

#include "wire/ip_packet.h"

namespace stackbond::lab {

RoutingTable::RoutingTable(const GatewayRouteMap& routes, std::set<size_t> unreachable_indexes)
    : unreachable_indexes_(std::move(unreachable_indexes)) {
  for (const auto& [prefix, gateway_index] : routes) {
    routes_by_length_[prefix.second + (prefix.first.is_ipv4() ? 96 : 0)][prefix.first] = gateway_index;
  }
}

std::optional<size_t> RoutingTable::find_gateway(const IpAddress& address) const {
  const __uint128_t number = __uint128_t{address.get_word(0)} << 64 | address.get_word(1);
  for (const auto& [length, routes] : routes_by_length_) {
    const __uint128_t masked = length == 0 ? 0 : number & ~__uint128_t{0} << (128 - length);
    IpAddress key;
    boost::endian::store_big_u64(key.bytes.data(), static_cast<uint64_t>(masked >> 64));
    boost::endian::store_big_u64(&key.bytes[8], static_cast<uint64_t>(masked));
    if (const auto route = routes.find(key); route != routes.end()) return route->second;
  }
  return std::nullopt;
}

std::optional<size_t> RoutingTable::find_gateway(ByteView packet) const {
  const std::optional<IpAddress> destination = read_ip_destination(packet);
  return destination ? find_gateway(*destination) : std::nullopt;
}

}  // namespace stackbond::lab
