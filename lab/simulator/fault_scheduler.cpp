#include "lab/simulator/fault_scheduler.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "ledger/keys.h"

namespace stackbond::lab {
namespace {

// With this delay each way, a round trip reaches the ledger's election timeout.
constexpr Duration min_failed_delay = 100ms;
constexpr Duration drain_retry_interval = 50ms;

bool is_link_failed(Duration max_delay, double loss_probability) {
  return max_delay >= min_failed_delay || loss_probability >= min_failed_loss_probability;
}

void add_host_filter(const HostFilter& filter, FaultEffects& effects) {
  const std::set<FabricHost> hosts(filter.hosts.begin(), filter.hosts.end());
  const std::set<FabricHost> peers(filter.peers.begin(), filter.peers.end());
  const DropRule rule{.ports = filter.ports};
  effects.filters.push_back({hosts, peers, rule, /*covers_loopback=*/true});
  effects.filters.push_back({peers, hosts, rule, /*covers_loopback=*/true});
}

// A host that lacks the ledger or a peer may be replaced, and so may that peer.
std::set<FabricHost> list_impaired_hosts(const Disturbance& disturbance) {
  const HostFilter& filter = disturbance.host_filter;
  if (disturbance.kind == DisturbanceKind::one_way_partition) return {disturbance.host, disturbance.peer};
  if (disturbance.kind != DisturbanceKind::host_filter) return {disturbance.host};
  std::set<FabricHost> hosts(filter.hosts.begin(), filter.hosts.end());
  if (filter.ports.size() != 1) hosts.insert(filter.peers.begin(), filter.peers.end());
  return hosts;
}

}  // namespace

FaultScheduler::FaultScheduler(const SimulationPlan& plan, VirtualGroup& group, TimePoint origin,
                               std::function<void()> handle_change)
    : plan_(plan),
      group_(group),
      events_(group.infrastructure.events),
      origin_(origin),
      handle_change_(std::move(handle_change)) {
  for (size_t index = 0; index < plan.scenario.faults.size(); ++index) {
    const Fault& fault = plan.scenario.faults[index];
    if (fault.is_gateway_fault() && fault.gateway_index >= group.gateways.size()) {
      throw std::invalid_argument(fmt::format("{} selects gateway {}, but the gateway count is {}",
                                              get_name(fault.kind), fault.gateway_index, group.gateways.size()));
    }
    if (!fault.is_site_fault()) events_.schedule_at(origin + fault.start, [this, index] { start_fault(index); });
  }
  for (size_t index = 0; index < plan.disturbances.size(); ++index) schedule_disturbance(index);
}

template <typename Predicate>
const Disturbance* FaultScheduler::find_disturbance(DisturbanceKind kind, Predicate predicate) const {
  for (const size_t index : active_indexes_) {
    const Disturbance& disturbance = plan_.disturbances[index];
    if (disturbance.kind == kind && predicate(disturbance)) return &disturbance;
  }
  return nullptr;
}

bool FaultScheduler::is_replaying() const {
  return find_disturbance(DisturbanceKind::replay, [](const Disturbance&) { return true; }) != nullptr;
}

DeploymentState FaultScheduler::get_state() const {
  DeploymentState state{events_.get_time() - origin_, combine_effects()};
  const std::vector<FabricHost> hosts = list_fabric_hosts(group_.servers.size(), group_.gateways.size());
  for (const size_t index : active_indexes_) {
    const Disturbance& disturbance = plan_.disturbances[index];
    if (disturbance.kind <= DisturbanceKind::thread_pause) state.stopped_daemons.insert(disturbance.host);
    if (disturbance.kind == DisturbanceKind::process_kill) state.killed_daemons.insert(disturbance.host);
    if (disturbance.kind == DisturbanceKind::fabric_degradation &&
        is_link_failed(disturbance.degradation.max_delay, disturbance.degradation.loss_probability)) {
      for (const FabricHost peer : hosts) {
        if (peer != disturbance.host) state.effects.blocked_pairs.emplace(disturbance.host, peer);
      }
    }
  }
  for (const VirtualGateway& gateway : group_.gateways) {
    const FabricHost host = gateway.get_host();
    if (!group_.core.is_connected(host.index)) state.effects.blocked_pairs.emplace(host, core_host);
  }
  return state;
}

void FaultScheduler::record_faults(std::span<const DeploymentState> states, EventSink& sink) const {
  record_deployment_faults(plan_.scenario, selections_, group_.layout.list_ledger_members(), states, sink);
  for (const auto& [index, start] : start_times_) {
    const Disturbance& disturbance = plan_.disturbances[index];
    record_disturbance(disturbance, {start, disturbance.start + disturbance.duration}, sink);
  }
}

void FaultScheduler::record_disturbance(const Disturbance& disturbance, Interval interval, EventSink& sink) const {
  using enum DisturbanceKind;
  const DisturbanceKind kind = disturbance.kind;
  if (kind == route_delay) sink.record_event({interval.begin, 0, RoutesDelayed{interval.end}});
  if (kind >= ledger_degradation && kind <= route_delay && kind != host_filter) return;
  std::set<FabricHost> hosts = list_impaired_hosts(disturbance);
  if (kind == router_failure) {
    hosts.clear();
    for (const VirtualGateway& gateway : group_.gateways) hosts.insert(gateway.get_host());
  }
  for (const FabricHost host : hosts) {
    record_impairment(host, interval, sink, /*is_crash=*/kind == process_kill);
    if (host.role != FabricHost::Role::gateway) continue;
    const auto gateway_id = static_cast<GatewayId>(host.index + 1);
    sink.record_event({interval.begin, 0,
                       GatewayFaulted{interval.end, gateway_id, static_cast<uint8_t>(kind == process_kill),
                                      static_cast<uint8_t>(kind == thread_pause)}});
    if (disturbance.is_core_fault() && disturbance.core_scope.direction != FaultDirection::outbound) {
      sink.record_event(
          {interval.begin, 0, CoreLinkFailed{interval.end, gateway_id, disturbance.core_scope.get_detection_time()}});
    }
  }
}

void FaultScheduler::schedule_disturbance(size_t index) {
  const Disturbance& disturbance = plan_.disturbances[index];
  const TimePoint end_time = origin_ + disturbance.start + disturbance.duration;
  const auto start_disturbance = [this, index, end_time] {
    if (events_.get_time() >= end_time) return;
    active_indexes_.insert(index);
    start_times_[index] = events_.get_time() - origin_;
    apply_effects();
  };
  events_.schedule_at(origin_ + disturbance.start, [this, &disturbance, start_disturbance] {
    if (!disturbance.trigger) return start_disturbance();
    group_.get_process(disturbance.host)
        .get_thread(disturbance.thread_index)
        .call_after_step(*disturbance.trigger, start_disturbance);
  });
  events_.schedule_at(end_time, [this, index] {
    active_indexes_.erase(index);
    apply_effects();
  });
}

void FaultScheduler::start_fault(size_t fault_index) {
  const Fault& fault = plan_.scenario.faults[fault_index];
  const std::vector<size_t> server_indexes =
      fault.is_server_fault() ? select_fault_servers(fault, collect_candidates(), plan_.scenario.servers.zones.count)
                              : std::vector<size_t>{};
  spdlog::info("{} starts on the servers [{}]", get_name(fault.kind), fmt::join(server_indexes, ", "));
  if (fault.duration) {
    events_.schedule_after(*fault.duration, [this, index = applied_faults_.size()] {
      applied_faults_[index].end_time = events_.get_time();
      apply_effects();
    });
  }
  applied_faults_.push_back({fault, server_indexes, events_.get_time(), events_.get_time()});
  selections_.push_back({fault_index, server_indexes});
  // Faults with the same start select their servers before any of them takes effect.
  events_.schedule_after({}, [this] { apply_effects(); });
}

std::vector<ServerCandidate> FaultScheduler::collect_candidates() const {
  std::vector<ServerCandidate> candidates;
  for (const size_t bundle_count : group_.count_bundles()) candidates.push_back({bundle_count});
  const LedgerModel& ledger = group_.infrastructure.ledger;
  for (const FabricHost host : ledger.get_hosts()) {
    if (host == ledger_host) continue;
    candidates[host.index].ledger_role = host == ledger.get_leader_host() ? LedgerRole::leader : LedgerRole::follower;
  }
  for (const AppliedFault& applied : applied_faults_) {
    for (const size_t index : applied.server_indexes) candidates[index].has_active_fault |= !applied.end_time;
  }
  return candidates;
}

FaultEffects FaultScheduler::combine_effects() const {
  FaultEffects effects = combine_fault_effects(applied_faults_, group_.layout);
  for (const size_t index : active_indexes_) {
    const Disturbance& disturbance = plan_.disturbances[index];
    if (disturbance.kind == DisturbanceKind::one_way_partition) {
      effects.blocked_pairs.emplace(disturbance.host, disturbance.peer);
    }
    if (disturbance.kind == DisturbanceKind::host_filter) add_host_filter(disturbance.host_filter, effects);
  }
  return effects;
}

void FaultScheduler::apply_effects() {
  const FaultEffects effects = combine_effects();
  for (VirtualServer& server : group_.servers)
    apply_host_effects(server, effects.server_states[server.get_host().index]);
  for (VirtualGateway& gateway : group_.gateways) {
    apply_host_effects(gateway, effects.gateway_states[gateway.get_host().index]);
  }
  group_.infrastructure.fabric.get_host_state(ledger_host).has_power = effects.ledger_host_state != RunState::killed;
  group_.infrastructure.fabric.set_zone_round_trip(
      effects.zone_round_trip.value_or(plan_.scenario.servers.zones.round_trip));
  group_.infrastructure.fabric.set_blocked_pairs(effects.blocked_pairs);
  group_.infrastructure.fabric.set_filters(effects.filters);
  apply_core_effects(effects);

  LedgerModel& ledger = group_.infrastructure.ledger;
  const auto* slow = find_disturbance(DisturbanceKind::ledger_degradation, [](const Disturbance&) { return true; });
  ledger.degradation = slow != nullptr ? slow->ledger_degradation : LedgerDegradation{};
  ledger.is_stopped = effects.is_ledger_stopped;
  ledger.update_leader();
  apply_drains();
  handle_change_();
}

void FaultScheduler::apply_core_effects(const FaultEffects& effects) {
  std::set<size_t> unannounced_indexes = effects.unannounced_gateway_indexes;
  // BFD needs both directions.
  for (const VirtualGateway& gateway : group_.gateways) {
    const FabricHost host = gateway.get_host();
    if (effects.blocked_pairs.contains({host, core_host}) || effects.blocked_pairs.contains({core_host, host})) {
      unannounced_indexes.insert(host.index);
    }
  }
  std::vector<Disturbance> disturbances;
  for (const size_t index : active_indexes_) {
    if (plan_.disturbances[index].is_core_fault()) disturbances.push_back(plan_.disturbances[index]);
  }
  group_.core.set_faults(std::move(unannounced_indexes), std::move(disturbances));
}

// The operator's command waits for a quorum. Returns true if a drain has begun or ended.
bool FaultScheduler::apply_drains() {
  const std::set<size_t> drained_indexes = combine_effects().drained_server_indexes;
  LedgerModel& ledger = group_.infrastructure.ledger;
  bool has_change = false;
  bool needs_retry = false;
  const auto set_drained = [&](VirtualProcess& process, const std::string& key, bool is_drained) {
    if (process.is_drained == is_drained) return;
    needs_retry = !ledger.get_leader_host();
    if (needs_retry) return;
    process.is_drained = is_drained;
    has_change = true;
    ledger.apply_transaction({.writes = {{key, is_drained ? std::optional(std::string()) : std::nullopt}}});
  };
  for (VirtualServer& server : group_.servers) {
    const size_t index = server.get_host().index;
    set_drained(server, make_drain_key(static_cast<ServerId>(index + 1)), drained_indexes.contains(index));
  }
  for (VirtualGateway& gateway : group_.gateways) {
    const auto is_on_host = [&](const Disturbance& disturbance) { return disturbance.host == gateway.get_host(); };
    set_drained(gateway, make_drain_key(static_cast<GatewayId>(gateway.get_host().index + 1)),
                find_disturbance(DisturbanceKind::gateway_drain, is_on_host) != nullptr);
  }
  if (needs_retry) {
    events_.schedule_after(drain_retry_interval, [this] {
      if (apply_drains()) handle_change_();
    });
  }
  return has_change;
}

void FaultScheduler::apply_host_effects(VirtualProcess& process, RunState state) {
  const auto is_on_host = [&](const Disturbance& disturbance) { return disturbance.host == process.get_host(); };
  const bool is_killed = find_disturbance(DisturbanceKind::process_kill, is_on_host) != nullptr;
  const bool is_running = state != RunState::killed && !is_killed;
  if (plan_.is_crash_announced && !is_running) process.set_running(false);

  const Disturbance* degraded = find_disturbance(DisturbanceKind::fabric_degradation, is_on_host);
  group_.infrastructure.fabric.get_host_state(process.get_host()) = {
      .has_power = state != RunState::killed,
      .is_paused = state == RunState::paused,
      .degradation = degraded != nullptr ? std::optional(degraded->degradation) : std::nullopt};
  process.set_running(is_running);

  for (size_t index = 0; index < process.get_thread_count(); ++index) {
    const Disturbance* pause = find_disturbance(DisturbanceKind::thread_pause, [&](const Disturbance& disturbance) {
      return is_on_host(disturbance) && disturbance.thread_index == index;
    });
    process.get_thread(index).set_paused(state == RunState::paused || pause != nullptr);
  }
}

}  // namespace stackbond::lab
