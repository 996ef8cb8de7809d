#include "lab/deployment/core_router.h"

#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "net/route_announcer.h"
#include "net/udp_sender.h"
#include "wire/geneve.h"

namespace stackbond::lab {
namespace {

constexpr Duration idle_interval = 50ms;
constexpr Duration active_interval = 4ms;
constexpr Duration reread_duration = 100ms;
// Several hundred milliseconds of traffic, so that a thread that is late loses nothing.
constexpr int geneve_buffer_size = 256 << 20;
// The second byte after Geneve's base header is odd in the position option, and even in a probe's padding option.
constexpr size_t probe_selector_offset = geneve_base_header_size - 2;
static_assert((geneve_position_option >> 8) % 2 == 1 && (geneve_padding_option >> 8) % 2 == 0);

// A router has processors of its own. Without CAP_SYS_NICE this has no effect.
void raise_thread_priority() { setpriority(PRIO_PROCESS, static_cast<id_t>(gettid()), -15); }

}  // namespace

CoreRouter::Peer::Peer(const NetworkNamespace& host) : tables(host, "eth0") {
  host.run_inside([&] { monitor.emplace(InterfaceMonitor::Scope::with_routes); });
}

CoreRouter::CoreRouter(const DeploymentOptions& options, Fabric& fabric) : options_(options), fabric_(fabric) {
  for (size_t index = 0; index < options.get_gateway_count(); ++index) {
    peers_.emplace_back(fabric.get_namespace(get_gateway_host(index)));
  }
  // With the other ports, the kernel of the core's namespace forwards the probes.
  if (options.core_port == CorePortKind::geneve) {
    const UdpOptions socket_options{.local_address = get_core_geneve_address(),
                                    .is_fragmentation_allowed = true,
                                    .buffer_size = geneve_buffer_size};
    fabric.get_namespace(core_host).run_inside(
        [&] { sockets_ = open_steered_sockets(socket_options, 2, probe_selector_offset, /*selector_mask=*/1); });
    probe_thread_ = std::jthread([this](const std::stop_token& stop_token) { return_probes(stop_token); });
  } else if (options.has_local_channel_addresses) {
    ring_ = std::make_unique<CoreRing>(fabric.get_namespace(core_host));
  }
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    try {
      run_router(stop_token);
    } catch (const std::runtime_error& error) {
      const std::scoped_lock lock(mutex_);
      failure_ = fmt::format("the core's router has failed: {}", error.what());
    }
  });
}

void CoreRouter::apply_fault_effects(const FaultEffects& effects) {
  const std::scoped_lock lock(mutex_);
  effects_ = effects;
  fault_notifier_.notify();
}

std::optional<std::string> CoreRouter::find_failure() const {
  const std::scoped_lock lock(mutex_);
  return failure_;
}

void CoreRouter::return_probes(const std::stop_token& stop_token) const {
  raise_thread_priority();
  EventLoop loop;
  UdpReceiver receiver;
  UdpSender sender(sockets_.front());
  loop.add_descriptor(sockets_.front().get_descriptor(), [&] {
    const auto table = routes_.get_table();
    for (const ReceivedDatagram& received : receiver.receive_batch(sockets_.front())) {
      const auto datagram = parse_geneve_datagram(received.payload);
      if (const auto index = datagram ? table->find_gateway(datagram->packet) : std::nullopt) {
        sender.send_datagram({.remote = get_gateway_geneve_address(*index)}, received.payload);
      }
    }
    sender.flush();
  });
  while (!stop_token.stop_requested()) loop.run_once(read_monotonic_clock() + idle_interval);
}

void CoreRouter::run_router(const std::stop_token& stop_token) {
  raise_thread_priority();
  EventLoop loop;
  FaultEffects effects;
  loop.add_descriptor(fault_notifier_.get_descriptor(), [&] {
    fault_notifier_.reset();
    const std::scoped_lock lock(mutex_);
    effects = effects_;
    for (Peer& peer : peers_) peer.read_deadline = read_monotonic_clock() + bfd_timeout + reread_duration;
  });
  for (Peer& peer : peers_) {
    loop.add_descriptor(peer.monitor->get_descriptor(), [&peer] {
      peer.monitor->discard_notifications();
      peer.read_deadline = std::max(peer.read_deadline, read_monotonic_clock() + reread_duration);
    });
  }
  for (Duration interval = idle_interval; !stop_token.stop_requested();) {
    loop.run_once(read_monotonic_clock() + interval);
    const TimePoint now = read_monotonic_clock();
    interval = idle_interval;
    for (size_t index = 0; index < peers_.size(); ++index) {
      if (peers_[index].read_deadline == distant_past) continue;
      if (now >= peers_[index].read_deadline) peers_[index].read_deadline = distant_past;
      update_announcements(index, effects, now);
      interval = active_interval;
    }
    if (interval == active_interval) install_routes(effects);
  }
}

void CoreRouter::update_announcements(size_t index, const FaultEffects& effects, TimePoint now) {
  Peer& peer = peers_[index];
  const FabricHost host = get_gateway_host(index);
  const bool has_link =
      !effects.blocked_pairs.contains({core_host, host}) && !effects.blocked_pairs.contains({host, core_host});
  peer.link_loss_time = has_link ? no_deadline : std::min(peer.link_loss_time, now);
  if (effects.unannounced_gateway_indexes.contains(index) || peer.link_loss_time <= now - bfd_timeout) {
    peer.announcements.clear();
  } else if (has_link) {
    peer.announcements.clear();
    for (const auto& [table_id, metric, prefix] : peer.tables.list_routes()) {
      if (table_id != RouteAnnouncer::routing_table_id && table_id != RouteAnnouncer::routing_table_id + 1) continue;
      const std::pair cost(table_id, metric);
      auto& best_cost = peer.announcements.try_emplace({prefix.address, prefix.length}, cost).first->second;
      best_cost = std::min(best_cost, cost);
    }
  }
}

GatewayRouteMap CoreRouter::select_routes() const {
  GatewayRouteMap routes;
  for (size_t index = 0; index < peers_.size(); ++index) {
    for (const auto& [prefix, cost] : peers_[index].announcements) {
      size_t& best_index = routes.try_emplace(prefix, index).first->second;
      const auto best_cost = peers_[best_index].announcements.at(prefix);
      // Among equal routes, BGP keeps the current one.
      const auto current = selected_routes_.find(prefix);
      const bool is_current = current != selected_routes_.end() && current->second == index;
      if (cost < best_cost || (cost == best_cost && is_current)) best_index = index;
    }
  }
  // A prefix without any route keeps its last, so that the checker can expect every packet at a gateway's host.
  const RoutingTable announced(routes);
  for (const auto& [prefix, index] : selected_routes_) {
    if (!announced.find_gateway(prefix.first)) routes.emplace(prefix, index);
  }
  return routes;
}

void CoreRouter::install_routes(const FaultEffects& effects) {
  const GatewayRouteMap routes = select_routes();
  std::set<size_t> unreachable_indexes;
  for (size_t index = 0; index < peers_.size(); ++index) {
    if (effects.blocked_pairs.contains({core_host, get_gateway_host(index)})) unreachable_indexes.insert(index);
  }
  if (routes == selected_routes_ && unreachable_indexes == unreachable_indexes_) return;
  unreachable_indexes_ = unreachable_indexes;
  routes_.set_table(RoutingTable(routes, unreachable_indexes));
  GatewayRouteMap previous_routes = std::exchange(selected_routes_, routes);
  for (const auto& [key, index] : routes) {
    const auto previous = previous_routes.extract(key);
    if (previous && previous.mapped() == index) continue;
    const IpPrefix prefix{key.first, key.second};
    spdlog::debug("the core routes {} to gateway-{}", prefix.to_string(), index);
    if (options_.core_port != CorePortKind::geneve) fabric_.set_core_route(prefix, index);
  }
  if (options_.core_port == CorePortKind::geneve) return;
  for (const auto& [key, index] : previous_routes) fabric_.set_core_route({key.first, key.second}, std::nullopt);
}

}  // namespace stackbond::lab
