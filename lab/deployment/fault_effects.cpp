#include "lab/deployment/fault_effects.h"

#include <algorithm>

namespace stackbond::lab {
namespace {

bool contains_index(const std::vector<size_t>& indexes, size_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

bool is_selected_host(const AppliedFault& applied, FabricHost host) {
  const Fault& fault = applied.fault;
  if (fault.is_gateway_fault()) return host == get_gateway_host(fault.gateway_index);
  if (!fault.is_server_fault()) return host.role <= FabricHost::Role::gateway;
  return host.role == FabricHost::Role::server && contains_index(applied.server_indexes, host.index);
}

// For a server, `core` is the gateways. For a gateway it is the link to the core, which `all` leaves intact, because a
// gateway can do the most harm there.
bool is_peer_host(const AppliedFault& applied, FabricHost host) {
  const Fault& fault = applied.fault;
  const PartitionPeers peers = fault.peers;
  switch (host.role) {
    case FabricHost::Role::server:
      if (peers == PartitionPeers::listed) return contains_index(fault.peer_indexes, host.index);
      return (peers == PartitionPeers::servers || peers == PartitionPeers::all) &&
             !contains_index(applied.server_indexes, host.index);
    case FabricHost::Role::gateway:
      return peers == PartitionPeers::all || (peers == PartitionPeers::core && !fault.is_gateway_fault());
    case FabricHost::Role::core:
      return peers == PartitionPeers::core && fault.is_gateway_fault();
    case FabricHost::Role::sites:
      return (peers == PartitionPeers::sites || peers == PartitionPeers::all) && !fault.is_gateway_fault();
    case FabricHost::Role::ledger:
      return peers == PartitionPeers::servers || peers == PartitionPeers::all;
    case FabricHost::Role::management:
      break;
  }
  return false;
}

void separate_hosts(FabricHost host, FabricHost peer, FaultDirection direction, HostPairs& blocked_pairs) {
  if (host == peer) return;
  if (direction != FaultDirection::inbound) blocked_pairs.emplace(host, peer);
  if (direction != FaultDirection::outbound) blocked_pairs.emplace(peer, host);
}

// Adds a partition or a filter fault.
void add_link_fault(const AppliedFault& applied, std::span<const FabricHost> hosts, FaultEffects& effects) {
  const Fault& fault = applied.fault;
  std::set<FabricHost> selected;
  std::set<FabricHost> peers;
  for (const FabricHost host : hosts) {
    if (is_selected_host(applied, host)) selected.insert(host);
    if (is_peer_host(applied, host)) peers.insert(host);
  }
  if (!fault.is_filter_fault()) {
    for (const FabricHost host : selected) {
      for (const FabricHost peer : peers) separate_hosts(host, peer, fault.direction, effects.blocked_pairs);
    }
    return;
  }
  if (fault.direction != FaultDirection::inbound) effects.filters.push_back({selected, peers, fault.drop_rule});
  if (fault.direction == FaultDirection::outbound) return;
  if (fault.direction == FaultDirection::both) {
    // A packet between two hosts that are both selected and peers meets the rule only once.
    std::set<FabricHost> selected_peers;
    for (const FabricHost host : selected) selected_peers.insert(peers.extract(host));
    for (const FabricHost host : selected_peers) selected.erase(host);
    effects.filters.push_back({peers, selected_peers, fault.drop_rule});
    peers.merge(selected_peers);
  }
  effects.filters.push_back({peers, selected, fault.drop_rule});
}

bool is_peer_of_zone(const Fault& fault, FabricHost host, const HostLayout& layout) {
  const std::optional<size_t> zone = layout.find_zone(host);
  if (!zone) return fault.cuts_routers && host != management_host;
  return fault.peer_zone_indexes.empty() ? *zone != fault.zone_index : contains_index(fault.peer_zone_indexes, *zone);
}

void add_zone_fault(const Fault& fault, const HostLayout& layout, FaultEffects& effects) {
  const bool is_crash = fault.kind == FaultKind::zone_crash;
  const std::vector<FabricHost> hosts = layout.list_hosts();
  for (const FabricHost host : hosts) {
    if (layout.find_zone(host) != fault.zone_index) continue;
    for (const FabricHost peer : hosts) {
      if (is_crash || is_peer_of_zone(fault, peer, layout))
        separate_hosts(host, peer, fault.direction, effects.blocked_pairs);
    }
    if (!is_crash) continue;
    if (host == ledger_host) effects.ledger_host_state = RunState::killed;
    if (host.role == FabricHost::Role::server) effects.server_states[host.index] = RunState::killed;
    if (host.role == FabricHost::Role::gateway) effects.gateway_states[host.index] = RunState::killed;
  }
}

}  // namespace

double compute_loss_probability(std::span<const PacketFilter> filters, FabricHost sender, FabricHost receiver,
                                const PacketTraits& packet) {
  const auto is_packet_port = [&](uint16_t port) {
    return port == packet.source_port || port == packet.destination_port;
  };
  double pass_probability = 1;
  for (const PacketFilter& filter : filters) {
    const DropRule& rule = filter.rule;
    if (packet.size > rule.mtu_bytes && rule.protocol.value_or(packet.protocol) == packet.protocol &&
        (rule.ports.empty() || std::ranges::any_of(rule.ports, is_packet_port)) &&
        filter.covers_pair(sender, receiver)) {
      pass_probability *= 1 - rule.loss_percent / 100;
    }
  }
  return 1 - pass_probability;
}

FaultEffects combine_fault_effects(std::span<const AppliedFault> faults, const HostLayout& layout) {
  FaultEffects effects{std::vector<RunState>(layout.server_count), std::vector<RunState>(layout.gateway_count)};
  const std::vector<FabricHost> hosts = layout.list_hosts();
  // The kernel of a crashed host would otherwise announce the crash with TCP resets and ICMP errors.
  const auto crash_host = [&](FabricHost host, RunState& state) {
    state = RunState::killed;
    for (const FabricHost peer : hosts) separate_hosts(host, peer, FaultDirection::both, effects.blocked_pairs);
  };

  for (const AppliedFault& applied : faults) {
    if (applied.end_time) continue;
    const Fault& fault = applied.fault;
    if (fault.kind == FaultKind::ledger_stop) effects.is_ledger_stopped = true;
    if (fault.is_gateway_fault()) {
      RunState& state = effects.gateway_states.at(fault.gateway_index);
      if (fault.kind == FaultKind::gateway_crash) crash_host(get_gateway_host(fault.gateway_index), state);
      if (fault.kind == FaultKind::gateway_pause) state = std::max(state, RunState::paused);
      if (fault.kind == FaultKind::gateway_route_loss) {
        effects.unannounced_gateway_indexes.insert(fault.gateway_index);
        effects.blocked_pairs.emplace(core_host, get_gateway_host(fault.gateway_index));
      }
    }
    if (fault.kind == FaultKind::zone_reroute) effects.zone_round_trip = fault.zone_round_trip;
    if (fault.is_zone_fault()) add_zone_fault(fault, layout, effects);
    if (fault.has_peers()) add_link_fault(applied, hosts, effects);
    for (const size_t index : applied.server_indexes) {
      RunState& state = effects.server_states.at(index);
      if (fault.kind == FaultKind::server_crash) crash_host(get_server_host(index), state);
      if (fault.kind == FaultKind::server_drain) effects.drained_server_indexes.insert(index);
      if (fault.kind == FaultKind::server_pause) state = std::max(state, RunState::paused);
    }
  }
  return effects;
}

bool is_gateway_affected(const Fault& fault, size_t gateway_index, const HostLayout& layout) {
  if (!fault.is_zone_fault()) return fault.is_gateway_fault() && fault.gateway_index == gateway_index;
  // If only the link between two zones fails, either may be the one that stops serving.
  const size_t zone = get_zone_index(gateway_index, layout.gateway_count, layout.zone_count);
  return zone == fault.zone_index || contains_index(fault.peer_zone_indexes, zone);
}

std::vector<FabricHost> list_restarted_hosts(const Fault& fault, size_t server_count, size_t gateway_count) {
  std::vector<FabricHost> hosts;
  hosts.reserve(server_count + gateway_count);
  for (const size_t index : fault.server_indexes) hosts.push_back(get_server_host(index));
  for (size_t index = 0; fault.server_indexes.empty() && index < server_count; ++index)
    hosts.push_back(get_server_host(index));
  for (size_t index = 0; fault.restarts_gateways && index < gateway_count; ++index)
    hosts.push_back(get_gateway_host(index));
  return hosts;
}

bool is_placement_settled(const management::GatewayStatus& status) {
  return status.is_ready() && std::ranges::all_of(status.shards(), &management::ShardStatus::has_preferred_gateways);
}

bool has_restarted(const management::Response& response) {
  return response.server().is_ready() || response.server().is_draining() || response.gateway().is_ready();
}

}  // namespace stackbond::lab
