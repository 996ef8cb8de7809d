#include "lab/simulator/core_routes.h"

#include <spdlog/spdlog.h>

#include "wire/ip_packet.h"

namespace stackbond::lab {
namespace {

// A change of an announcement takes effect within this time.
constexpr Duration update_interval = 10ms;
// That of the BIRD files that `stackbondctl init` writes, and that of RouteAnnouncer's watchdog.
constexpr Duration bfd_timeout = 200ms;
constexpr Duration watchdog_timeout = 500ms;

}  // namespace

CoreRoutes::CoreRoutes(EventQueue& events, std::deque<VirtualGateway>& gateways, std::vector<PoolBlock> blocks)
    : events_(events), gateways_(gateways), blocks_(std::move(blocks)), routes_(blocks_.size()) {
  events_.schedule_after(update_interval, [this] { update_routes(); });
}

void CoreRoutes::route_packet(ByteView packet) {
  const std::optional<IpAddress> address = read_ip_destination(packet);
  const auto block = std::ranges::find_if(blocks_, [&](const PoolBlock& candidate) {
    return address && address->is_ipv4() && candidate.contains(address->to_ipv4());
  });
  if (block == blocks_.end()) return;
  const ShardRoute& route = routes_[block - blocks_.begin()];
  const bool has_host_route = route.standby_probe && address == block->get_standby_probe_address();
  if (const auto index = has_host_route ? route.standby_probe : route.block) gateways_[*index].send_core_packet(packet);
}

void CoreRoutes::update_routes() {
  events_.schedule_after(update_interval, [this] { update_routes(); });
  const TimePoint now = events_.get_time();
  peers_.resize(gateways_.size());
  bool has_change = false;
  for (size_t index = 0; index < gateways_.size(); ++index) {
    VirtualGateway& gateway = gateways_[index];
    Peer& peer = peers_[index];
    const bool has_session = gateway.is_running() && !unannounced_indexes_.contains(index);
    const bool is_announcing = has_session && !gateway.get_thread(0).is_paused();
    if (is_announcing) peer.last_session_time = now;
    if (!is_announcing && now - peer.last_session_time < (has_session ? watchdog_timeout : bfd_timeout)) continue;
    const GatewayRoutes no_routes;
    const GatewayRoutes& routes = is_announcing ? gateway.get_routes() : no_routes;
    if (routes == peer.routes) continue;
    peer.routes = routes;
    has_change = true;
  }
  for (size_t index = 0; index < blocks_.size(); ++index) {
    ShardRoute& route = routes_[index];
    const bool is_dead = route.block && (!gateways_[*route.block].is_running() ||
                                         gateways_[*route.block].get_start_count() != route.start_count);
    if (!has_change && !is_dead) continue;
    const std::optional<size_t> gateway_index = select_gateway(blocks_[index].ipv4_prefix, route.block);
    if ((gateway_index || is_dead) && std::exchange(route.block, gateway_index) != gateway_index) report_route(index);
    if (gateway_index) route.start_count = gateways_[*gateway_index].get_start_count();
    route.standby_probe = select_gateway({blocks_[index].get_standby_probe_address(), 32}, route.standby_probe);
  }
}

void CoreRoutes::observe_routes(std::function<void(ShardId, GatewayId)> handle_route) {
  handle_route_ = std::move(handle_route);
  for (size_t index = 0; index < blocks_.size(); ++index) report_route(index);
}

void CoreRoutes::report_route(size_t shard_index) const {
  const std::optional<size_t> gateway_index = routes_[shard_index].block;
  const size_t gateway_id = gateway_index ? *gateway_index + 1 : 0;
  spdlog::debug("core: route of shard_id={} to gateway_id={}", shard_index + 1, gateway_id);
  if (handle_route_) handle_route_(blocks_[shard_index].shard_id, static_cast<GatewayId>(gateway_id));
}

// Among equal routes the oldest stays.
std::optional<size_t> CoreRoutes::select_gateway(const IpPrefix& prefix, std::optional<size_t> current_index) const {
  for (const auto list : {&GatewayRoutes::preferred, &GatewayRoutes::backup}) {
    const auto announces = [&](const Peer& peer) { return std::ranges::count(peer.routes.*list, prefix) > 0; };
    if (current_index && announces(peers_[*current_index])) return current_index;
    const auto peer = std::ranges::find_if(peers_, announces);
    if (peer != peers_.end()) return peer - peers_.begin();
  }
  return std::nullopt;
}

}  // namespace stackbond::lab
