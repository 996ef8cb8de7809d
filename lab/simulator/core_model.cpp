#include "lab/simulator/core_model.h"

#include <spdlog/spdlog.h>

#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

// That of RouteAnnouncer's watchdog.
constexpr Duration watchdog_timeout = 500ms;

// Covers the addresses and the ports.
uint64_t hash_flow(ByteView packet) {
  const IpAddress source = read_ip_source(packet).value();
  const IpAddress destination = read_ip_destination(packet).value();
  uint64_t hash = boost::endian::load_big_u32(&packet[source.is_ipv4() ? ipv4_header_size : ipv6_header_size]);
  for (const IpAddress& address : {source, destination})
    hash = mix_bits(mix_bits(hash + address.get_word(0)) + address.get_word(1));
  return hash;
}

}  // namespace

CoreModel::CoreModel(const SimulationPlan& plan, Infrastructure& infrastructure, std::deque<VirtualGateway>& gateways,
                     CorePort& core_port)
    : session_timeout_(plan.session_timeout),
      update_interval_(plan.route_update_interval),
      extra_delays_(plan.extra_core_delays),
      events_(infrastructure.events),
      fabric_(infrastructure.fabric),
      gateways_(gateways),
      core_port_(core_port) {
  for (size_t index = 0; index < plan.router_count; ++index) {
    routers_.push_back({.tables = {{{index, RouteFamily::ipv4}}, {{index, RouteFamily::ipv6}}}});
  }
  events_.schedule_after(update_interval_, [this] { update_routers(); });
}

void CoreModel::set_faults(std::set<size_t> unannounced_indexes, std::vector<Disturbance> disturbances) {
  unannounced_indexes_ = std::move(unannounced_indexes);
  disturbances_ = std::move(disturbances);
  fault_change_time_ = events_.get_time();
  std::map<size_t, TimePoint> previous_times = std::exchange(uplink_failure_times_, {});
  for (const Disturbance& disturbance : disturbances_) {
    if (disturbance.kind != DisturbanceKind::uplink_failure) continue;
    const size_t index = disturbance.host.index;
    uplink_failure_times_[index] = previous_times.try_emplace(index, fault_change_time_).first->second;
  }
}

// The routers need BFD to notice it, and the gateway reads its routes every 100 ms.
bool CoreModel::has_lost_uplink(size_t gateway_index) const {
  const auto entry = uplink_failure_times_.find(gateway_index);
  return entry != uplink_failure_times_.end() && events_.get_time() >= entry->second + session_timeout_ + 100ms;
}

CoreDelivery CoreModel::route_packet(ByteView packet) {
  const uint64_t hash = mix_bits(hash_flow(packet)) % routers_.size() +
                        std::ranges::count(disturbances_, DisturbanceKind::flow_rehash, &Disturbance::kind);
  for (size_t offset = 0; offset < routers_.size(); ++offset) {
    const size_t router_index = (hash + offset) % routers_.size();
    if (is_router_running(router_index)) return forward_packet(router_index, packet);
  }
  return forward_packet(0, packet);
}

void CoreModel::send_packet(size_t gateway_index, size_t router_index, const CorePacket& packet) {
  if (draw_link_loss({gateway_index, router_index}, FaultDirection::outbound, packet.packet,
                     packet.bundle_id == BundleId{}))
    return;
  if (packet.bundle_id == BundleId{} && uplink_failure_times_.contains(gateway_index))
    return gateways_[gateway_index].send_core_packet(packet.packet, find_link_delay({gateway_index, router_index}));
  // An earlier packet is a drop inside the core, which counts as having reached the router.
  if (has_lost_uplink(gateway_index)) return;
  if (packet.bundle_id == BundleId{}) return static_cast<void>(forward_packet(router_index, packet.packet));
  CorePacket copy = packet;
  core_port_.write_packets({&copy, 1}, {});
}

std::optional<size_t> CoreModel::find_gateway(size_t router_index, const IpAddress& address) const {
  const auto next_hop = find_next_hop(router_index, address);
  return next_hop ? std::optional(next_hop->gateway_index) : std::nullopt;
}

bool CoreModel::is_connected(size_t gateway_index) const {
  const auto is_blackhole = [&](const Disturbance& disturbance) {
    return disturbance.kind == DisturbanceKind::core_blackhole && disturbance.host == get_gateway_host(gateway_index);
  };
  if (std::ranges::any_of(disturbances_, is_blackhole) || uplink_failure_times_.contains(gateway_index)) return false;
  for (size_t index = 0; index < routers_.size(); ++index) {
    if (has_link({gateway_index, index})) return true;
  }
  return false;
}

// 10.1.ROUTER.GATEWAY, or the same last two bytes in fd01::/112.
IpAddress CoreModel::get_link_address(size_t gateway_index, size_t router_index, RouteFamily family) const {
  IpAddress address = family == RouteFamily::ipv4 ? IpAddress::from_ipv4(0x0a010000) : IpAddress{{0xfd, 0x01}};
  address.bytes[14] = static_cast<uint8_t>(router_index);
  address.bytes[15] = static_cast<uint8_t>(gateway_index);
  return address;
}

// A link's address has a connected route, which needs no BGP session.
std::optional<RouteTable::NextHop> CoreModel::find_next_hop(size_t router_index, const IpAddress& address) const {
  const RouteFamily family = get_route_family(address);
  const RouteTable::NextHop link{address.bytes[15], router_index};
  if (link.gateway_index < gateways_.size() && address == get_link_address(link.gateway_index, router_index, family))
    return link;
  return routers_.at(router_index).tables[to_underlying(family)].routes.find_next_hop(address);
}

CoreDelivery CoreModel::forward_packet(size_t router_index, ByteView packet) {
  const auto next_hop = find_next_hop(router_index, read_ip_destination(packet).value());
  if (!next_hop) return {};
  const bool has_arrived = !draw_link_loss(*next_hop, FaultDirection::inbound, packet, /*is_probe=*/false);
  if (has_arrived) gateways_[next_hop->gateway_index].send_core_packet(packet, find_link_delay(*next_hop));
  return {next_hop->gateway_index, has_arrived};
}

bool CoreModel::is_router_running(size_t router_index) const {
  return std::ranges::none_of(disturbances_, [&](const Disturbance& disturbance) {
    return disturbance.kind == DisturbanceKind::router_failure && disturbance.core_scope.covers_router(router_index);
  });
}

bool CoreModel::has_link(const RouteTable::NextHop& link) const {
  const auto cuts_link = [&](const Disturbance& disturbance) {
    return disturbance.kind == DisturbanceKind::core_link_failure &&
           disturbance.host == get_gateway_host(link.gateway_index) &&
           disturbance.core_scope.covers_router(link.router_index);
  };
  return is_router_running(link.router_index) && std::ranges::none_of(disturbances_, cuts_link);
}

Duration CoreModel::find_link_delay(const RouteTable::NextHop& link) const {
  return core_link_delay + (link.gateway_index < extra_delays_.size() ? extra_delays_[link.gateway_index] : 0s);
}

bool CoreModel::draw_link_loss(const RouteTable::NextHop& link, FaultDirection direction, ByteView packet,
                               bool is_probe) {
  const FabricHost gateway = get_gateway_host(link.gateway_index);
  const auto drops_packet = [&](const Disturbance& disturbance) {
    const CoreScope& scope = disturbance.core_scope;
    // Until the probes can have found a dead hash bucket, its upstream packets are a drop inside the core, which no
    // counter is promised to have. They count as having reached the router. Another fault may restart that time.
    if (scope.bucket_count > 1 && direction == FaultDirection::outbound && !is_probe &&
        events_.get_time() < fault_change_time_ + scope.get_detection_time()) {
      return false;
    }
    return disturbance.kind == DisturbanceKind::core_blackhole && disturbance.host == gateway &&
           scope.covers_router(link.router_index) &&
           (scope.direction == FaultDirection::both || scope.direction == direction) &&
           scope.covers_family(get_route_family(read_ip_destination(packet).value())) &&
           hash_flow(packet) % scope.bucket_count == scope.bucket_index;
  };
  if (!has_link(link) || std::ranges::any_of(disturbances_, drops_packet)) return true;
  return direction == FaultDirection::inbound ? fabric_.draw_loss(core_host, gateway, {.size = packet.size()})
                                              : fabric_.draw_loss(gateway, core_host, {.size = packet.size()});
}

void CoreModel::update_routers() {
  events_.schedule_after(update_interval_, [this] { update_routers(); });
  for (size_t router_index = 0; router_index < routers_.size(); ++router_index) {
    routers_[router_index].sessions.resize(gateways_.size());
    for (size_t index = 0; index < gateways_.size(); ++index) update_session(router_index, index);
  }
  for (size_t router_index = 0; router_index < routers_.size(); ++router_index) {
    for (size_t index = 0; index < gateways_.size(); ++index) queue_announcement(router_index, index);
    for (const RouteFamily family : {RouteFamily::ipv4, RouteFamily::ipv6}) apply_updates(router_index, family);
  }
}

void CoreModel::update_session(size_t router_index, size_t gateway_index) {
  Session& session = routers_[router_index].sessions[gateway_index];
  VirtualGateway& gateway = gateways_[gateway_index];
  const bool has_session =
      gateway.is_running() && !unannounced_indexes_.contains(gateway_index) && has_link({gateway_index, router_index});
  const TimePoint now = events_.get_time();
  if (uplink_failure_times_.contains(gateway_index)) {
    session.routes.reset();
  } else if (has_session && !gateway.get_thread(0).is_paused()) {
    session.last_update_time = now;
    if (session.routes != gateway.get_routes()) session.routes = gateway.get_routes();
  } else if (session.last_update_time <= now - (has_session ? watchdog_timeout : session_timeout_)) {
    session.routes.reset();
  }
}

// A router without a session learns the gateway's routes from another router, as with internal BGP.
void CoreModel::queue_announcement(size_t router_index, size_t gateway_index) {
  size_t source_index = router_index;
  for (size_t index = 0; index < routers_.size() && !routers_[source_index].sessions[gateway_index].routes; ++index) {
    if (is_router_running(index)) source_index = index;
  }
  static const GatewayRoutes no_routes;
  const std::optional<GatewayRoutes>& source_routes = routers_[source_index].sessions[gateway_index].routes;
  const GatewayRoutes& routes = source_routes ? *source_routes : no_routes;
  const RouteTable::NextHop next_hop{gateway_index, source_index};
  Announcement& announcement = routers_[router_index].sessions[gateway_index].announcement;
  if (announcement.next_hop == next_hop && announcement.routes == routes) return;
  announcement = {next_hop, routes};
  for (Table& table : routers_[router_index].tables)
    table.pending_updates.emplace_back(events_.get_time(), announcement);
}

Duration CoreModel::find_route_delay(size_t router_index, RouteFamily family, size_t gateway_index) const {
  Duration delay{};
  for (const Disturbance& disturbance : disturbances_) {
    const CoreScope& scope = disturbance.core_scope;
    if (disturbance.kind == DisturbanceKind::route_delay && scope.covers_router(router_index) &&
        scope.covers_family(family) && scope.gateway_index.value_or(gateway_index) == gateway_index) {
      delay = std::max(delay, disturbance.route_delay);
    }
  }
  return delay;
}

void CoreModel::apply_updates(size_t router_index, RouteFamily family) {
  auto& [routes, updates] = routers_[router_index].tables[to_underlying(family)];
  for (auto entry = updates.begin(); entry != updates.end();) {
    if (events_.get_time() - entry->first <
        find_route_delay(router_index, family, entry->second.next_hop.gateway_index)) {
      ++entry;
      continue;
    }
    const Announcement update = std::move(entry->second);
    entry = updates.erase(entry);
    routes.set_routes(update.next_hop, update.routes);
    spdlog::debug("router-{} applies {} routes of gateway-{} through router-{}: preferred_count={} backup_count={}",
                  router_index, get_name(family), update.next_hop.gateway_index, update.next_hop.router_index,
                  update.routes.preferred.size(), update.routes.backup.size());
  }
}

}  // namespace stackbond::lab
