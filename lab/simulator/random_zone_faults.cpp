#include "lab/simulator/random_zone_faults.h"

#include <numeric>

namespace stackbond::lab {
namespace {

// Most faults outlast the limit of a stall, and none the longest tolerated miss.
constexpr Duration min_correlated_duration = 100ms;
constexpr Duration max_correlated_duration = 8s;
constexpr Duration max_zone_round_trip = 30ms;
constexpr double max_zone_loss_percent = 0.1;

// A *machine* is the server and the gateway with one index. It has no gateway from the gateway count on.
class CorrelatedFaultGenerator {
 public:
  CorrelatedFaultGenerator(RandomStream& random, Duration start, SimulationPlan& plan)
      : random_(random),
        plan_(plan),
        layout_{plan.scenario.servers.count, plan.scenario.servers.gateway_count.value(),
                plan.scenario.servers.zones.count},
        start_(start),
        duration_(min_correlated_duration + random.draw_duration(max_correlated_duration)),
        machines_(layout_.server_count) {
    std::iota(machines_.begin(), machines_.end(), 0);
    for (size_t index = 1; index < machines_.size(); ++index)
      std::swap(machines_[index], machines_[random.draw_index(index + 1)]);
  }

  void add_fault() {
    if (layout_.zone_count > 1 && draw_chance(0.6)) return add_zone_fault();
    const std::span<const size_t> machines = machines_;
    const auto failed = machines.first(layout_.server_count >= 5 && draw_chance(0.75) ? 2 : 1);
    const size_t split_index = 1 + random_.draw_index(machines.size() / 2);
    switch (random_.draw_index(7)) {
      case 0:
        return stop_machines(failed, FaultKind::server_crash, FaultKind::gateway_crash);
      case 1:
        return stop_machines(failed, FaultKind::server_pause, FaultKind::gateway_pause);
      case 2:
        return separate_hosts(list_hosts(failed), list_hosts(machines.subspan(failed.size())), /*spares_ledger=*/false);
      case 3:
        return separate_hosts(list_hosts(machines.first(split_index)), list_hosts(machines.subspan(split_index)),
                              /*spares_ledger=*/true);
      case 4:
        return separate_hosts(list_hosts(machines.first(1)), list_hosts(machines.subspan(1, 1)), draw_chance(0.5));
      case 5:
        return filter_ledger(list_hosts(failed));
      default:
        return filter_trunk_port();
    }
  }

 private:
  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }

  [[nodiscard]] std::vector<FabricHost> list_hosts(std::span<const size_t> machines) const {
    std::vector<FabricHost> hosts;
    for (const size_t index : machines) {
      hosts.push_back(get_server_host(index));
      if (index < layout_.gateway_count) hosts.push_back(get_gateway_host(index));
    }
    return hosts;
  }

  void stop_machines(std::span<const size_t> machines, FaultKind server_kind, FaultKind gateway_kind) {
    for (const FabricHost host : list_hosts(machines)) {
      const bool is_server = host.role == FabricHost::Role::server;
      Fault fault{.kind = is_server ? server_kind : gateway_kind, .start = start_, .duration = duration_};
      if (is_server) fault.server_indexes = {host.index};
      if (!is_server) fault.gateway_index = host.index;
      plan_.scenario.faults.push_back(fault);
    }
  }

  void add_filter(std::vector<FabricHost> hosts, std::vector<FabricHost> peers, std::vector<uint16_t> ports) {
    plan_.disturbances.push_back({.kind = DisturbanceKind::host_filter,
                                  .start = start_,
                                  .duration = duration_,
                                  .host_filter = {std::move(hosts), std::move(peers), std::move(ports)}});
  }

  void separate_hosts(std::vector<FabricHost> hosts, std::vector<FabricHost> peers, bool spares_ledger) {
    const std::vector<uint16_t> group_ports{get_control_address(0).port, tunnel_port, get_trunk_address(0).port};
    add_filter(std::move(hosts), std::move(peers), spares_ledger ? group_ports : std::vector<uint16_t>());
  }

  void filter_ledger(std::vector<FabricHost> hosts) {
    add_filter(std::move(hosts), layout_.list_ledger_members(), {ledger_client_port});
  }

  // The gateway still reaches the witnesses and the ledger.
  void filter_trunk_port() {
    const FabricHost gateway = get_gateway_host(random_.draw_index(layout_.gateway_count));
    std::vector<FabricHost> peers = list_hosts(machines_);
    std::erase(peers, gateway);
    add_filter({gateway}, std::move(peers), {get_trunk_address(0).port});
  }

  void add_zone_fault() {
    const size_t zone = random_.draw_index(layout_.zone_count);
    if (draw_chance(0.2)) return separate_zone_except_for_ledger(zone);
    Fault fault{.kind = draw_chance(0.4) ? FaultKind::zone_crash : FaultKind::zone_partition,
                .start = start_,
                .duration = duration_,
                .zone_index = zone};
    if (fault.kind == FaultKind::zone_partition) {
      fault.cuts_routers = draw_chance(0.3);
      if (!fault.cuts_routers && draw_chance(0.4)) fault.peer_zone_indexes = {(zone + 1) % layout_.zone_count};
    }
    plan_.scenario.faults.push_back(fault);
  }

  void separate_zone_except_for_ledger(size_t zone) {
    std::vector<FabricHost> hosts;
    std::vector<FabricHost> peers;
    for (const FabricHost host : list_hosts(machines_))
      (layout_.find_zone(host) == zone ? hosts : peers).push_back(host);
    if (draw_chance(0.25)) {
      add_host_drains(hosts, {start_ - std::min(start_, random_.draw_duration(3s)), start_ + duration_}, plan_);
    } else if (draw_chance(0.33)) {
      add_uplink_failure(hosts, {start_, start_ + duration_}, plan_);
    }
    separate_hosts(std::move(hosts), std::move(peers), /*spares_ledger=*/true);
  }

  RandomStream& random_;
  SimulationPlan& plan_;
  HostLayout layout_;
  Duration start_;
  Duration duration_;
  // In a random order.
  std::vector<size_t> machines_;
};

// Gives the servers among `hosts` one fault of `server_kind`, and each gateway a disturbance.
void add_host_faults(std::span<const FabricHost> hosts, Interval interval, FaultKind server_kind,
                     DisturbanceKind gateway_kind, SimulationPlan& plan) {
  Fault fault{.kind = server_kind, .start = interval.begin, .duration = interval.get_length()};
  if (server_kind == FaultKind::server_partition) fault.peers = PartitionPeers::sites;
  for (const FabricHost host : hosts) {
    if (host.role == FabricHost::Role::server) {
      fault.server_indexes.push_back(host.index);
    } else {
      plan.disturbances.push_back({gateway_kind, interval.begin, interval.get_length(), host});
    }
  }
  plan.scenario.faults.push_back(fault);
}

}  // namespace

void add_host_drains(std::span<const FabricHost> hosts, Interval interval, SimulationPlan& plan) {
  add_host_faults(hosts, interval, FaultKind::server_drain, DisturbanceKind::gateway_drain, plan);
}

void add_uplink_failure(std::span<const FabricHost> hosts, Interval interval, SimulationPlan& plan) {
  add_host_faults(hosts, interval, FaultKind::server_partition, DisturbanceKind::uplink_failure, plan);
}

void draw_zone_layout(RandomStream& random, ServerSettings& servers) {
  servers.shard_count = 4;
  if (random.draw_index(2) == 0) {
    servers.count = 3 + random.draw_index(5);
    servers.gateway_count = 3 + random.draw_index(std::min<size_t>(servers.count, 5) - 2);
    servers.has_shared_hosts = true;
    return;
  }
  ZoneSettings& zones = servers.zones;
  zones.count = 2 + random.draw_index(2);
  zones.round_trip = random.draw_duration(max_zone_round_trip);
  zones.loss_percent = max_zone_loss_percent * static_cast<double>(random.draw_index(2));
  servers.count = zones.count * (2 + random.draw_index(2));
  servers.gateway_count = zones.count * (1 + random.draw_index(2));
  servers.has_shared_hosts = servers.count == servers.gateway_count;
}

void add_correlated_fault(RandomStream& random, Duration start, SimulationPlan& plan) {
  CorrelatedFaultGenerator(random, start, plan).add_fault();
}

}  // namespace stackbond::lab
