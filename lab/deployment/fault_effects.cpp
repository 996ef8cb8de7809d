#include "lab/deployment/fault_effects.h"

#include <algorithm>

namespace stackbond::lab {
namespace {

bool contains_index(const std::vector<size_t>& indexes, size_t index) {
  return std::ranges::find(indexes, index) != indexes.end();
}

bool is_partition_peer(const AppliedFault& partition, FabricHost host) {
  const PartitionPeers peers = partition.fault.peers;
  switch (host.role) {
    case FabricHost::Role::server:
      if (peers == PartitionPeers::listed) return contains_index(partition.fault.peer_indexes, host.index);
      return (peers == PartitionPeers::servers || peers == PartitionPeers::all) &&
             !contains_index(partition.server_indexes, host.index);
    case FabricHost::Role::gateway:
    case FabricHost::Role::core:
      return peers == PartitionPeers::core || peers == PartitionPeers::all;
    case FabricHost::Role::sites:
      return peers == PartitionPeers::sites || peers == PartitionPeers::all;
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

// The gateway keeps its link to the core, where it can do the most harm.
void separate_gateway(const Fault& fault, std::span<const FabricHost> hosts, HostPairs& blocked_pairs) {
  for (const FabricHost peer : hosts) {
    if (peer.role == FabricHost::Role::server ||
        (peer.role == FabricHost::Role::gateway && fault.peers == PartitionPeers::all)) {
      separate_hosts(get_gateway_host(fault.gateway_index), peer, fault.direction, blocked_pairs);
    }
  }
}

}  // namespace

FaultEffects combine_fault_effects(std::span<const AppliedFault> faults, size_t server_count, size_t gateway_count) {
  FaultEffects effects{std::vector<RunState>(server_count), std::vector<RunState>(gateway_count)};
  const std::vector<FabricHost> hosts = list_fabric_hosts(server_count, gateway_count);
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
      if (fault.kind == FaultKind::gateway_partition) separate_gateway(fault, hosts, effects.blocked_pairs);
    }
    for (const size_t index : applied.server_indexes) {
      RunState& state = effects.server_states.at(index);
      if (fault.kind == FaultKind::server_crash) crash_host(get_server_host(index), state);
      if (fault.kind == FaultKind::server_drain) effects.drained_server_indexes.insert(index);
      if (fault.kind == FaultKind::server_pause) state = std::max(state, RunState::paused);
      if (fault.kind != FaultKind::server_partition) continue;
      for (const FabricHost peer : hosts) {
        if (!is_partition_peer(applied, peer)) continue;
        separate_hosts(get_server_host(index), peer, fault.direction, effects.blocked_pairs);
      }
    }
  }
  return effects;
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

bool has_standby(const management::GatewayStatus& status) {
  return !status.shards().empty() && std::ranges::count(status.shards(), 0, &management::ShardStatus::standby_id) == 0;
}

bool has_restarted(const management::Response& response) {
  return response.server().is_ready() || response.server().is_draining() || response.gateway().is_ready();
}

}  // namespace stackbond::lab
