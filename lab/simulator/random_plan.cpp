#include "lab/simulator/random_plan.h"

#include "gateway/gateway.h"
#include "lab/simulator/random_profiles.h"
#include "lab/simulator/random_zone_faults.h"

namespace stackbond::lab {
namespace {

// Faults and dials start within this time.
constexpr Duration fault_window = 6s;
constexpr Duration min_fault_duration = 2ms;
constexpr Duration max_fault_duration = 6s;
// A few faults outlast the default idle timeout and the lifetime of a silent channel.
constexpr Duration max_long_fault_duration = 70s;
// A server that can move no bundle exits this soon after SIGTERM.
constexpr Duration max_shutdown_duration = 6s;
constexpr size_t max_fault_count = 10;
constexpr size_t ample_max_bundles = 100;
// From the end of the last fault until every site must carry traffic.
constexpr Duration recovery_limit = 5s;
// How long the traffic continues after the recovery deadline.
constexpr Duration observation_duration = 2s;

std::vector<ChannelProfile> make_profiles() {
  std::vector<ChannelProfile> profiles;
  profiles.push_back(
      {.name = "dsl", .rate_mbps = {25, 5}, .delay = 12ms, .jitter = 2ms, .queue_duration = 60ms, .mtu_bytes = 1492});
  profiles.push_back({.name = "cellular",
                      .rate_mbps = {10, 2},
                      .delay = 35ms,
                      .jitter = 15ms,
                      .spread_percent = 20,
                      .loss_percent = 1,
                      .loss_burst_packets = 2,
                      .queue_duration = 250ms,
                      .mtu_bytes = 1280,
                      .nat_rebind_period = 30s});
  profiles.push_back(
      {.name = "satellite", .rate_mbps = {25, 3}, .delay = 312ms, .jitter = 10ms, .queue_duration = 300ms});
  profiles.push_back(
      {.name = "slow", .rate_mbps = {0.5, 0.25}, .delay = 20ms, .loss_percent = 0.2, .queue_duration = 200ms});
  return profiles;
}

Duration find_last_fault_end(const SimulationPlan& plan) {
  Duration end{};
  for (const SiteGroup& group : plan.scenario.groups) end = std::max(end, group.dial_start + group.dial_window);
  for (const Disturbance& disturbance : plan.disturbances)
    end = std::max(end, disturbance.start + disturbance.duration);
  for (const Fault& fault : plan.scenario.faults) {
    const size_t restart_count = fault.restarts_gateways ? plan.scenario.servers.gateway_count.value() : 0;
    const Duration restart_duration =
        max_shutdown_duration + Gateway::shutdown_timeout * static_cast<int>(restart_count);
    end = std::max(
        end, fault.start + fault.redial_window +
                 (fault.kind == FaultKind::rolling_restart ? restart_duration : fault.duration.value_or(Duration{})));
  }
  return end;
}

class PlanGenerator {
 public:
  explicit PlanGenerator(uint64_t seed) : random_(mix_bits(~seed)) { scenario_.seed = seed; }

  SimulationPlan generate_plan(PlanFamily family) {
    scenario_.profiles = make_profiles();
    draw_sites();
    draw_traffic();
    draw_servers();
    is_large_ = family == PlanFamily::large;
    if (family == PlanFamily::zones || (is_large_ && draw_chance(0.5))) return generate_zone_plan();
    if (family == PlanFamily::stalls) return generate_stall_plan();
    if (is_large_) enlarge_group();
    const bool has_disturbances = draw_chance(0.5);
    for (size_t count = draw_between(1, family == PlanFamily::core ? 3 : max_fault_count); count > 0; --count) {
      has_disturbances&& draw_chance(0.5) ? draw_disturbance() : draw_fault();
    }
    if (draw_chance(0.25)) plan_.disturbances.push_back({DisturbanceKind::replay, {}, find_last_fault_end(plan_)});
    plan_.max_clock_drift = 1e-3;
    plan_.is_crash_announced = draw_chance(0.5);
    if (draw_chance(0.4)) draw_maintenance();
    // New kinds of faults are drawn last, so that a seed keeps the rest of its plan.
    while (draw_chance(0.3)) draw_partial_fault();
    while (draw_chance(0.5)) draw_change();
    draw_core(family);
    if (draw_chance(0.4)) share_hosts();
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::start);
    add_random_profiles(plan_);
    set_run_end(plan_);
    return plan_;
  }

 private:
  SimulationPlan generate_zone_plan() {
    draw_zone_layout(random_, scenario_.servers);
    if (is_large_) enlarge_group();
    while (draw_chance(0.35)) draw_chance(0.3) ? draw_disturbance() : draw_fault();
    if (draw_chance(0.15)) draw_partial_fault();
    if (scenario_.servers.has_shared_hosts) share_hosts();
    do {
      add_correlated_fault(random_, draw_start(), plan_);
    } while (draw_chance(0.3));
    plan_.max_clock_drift = 1e-3;
    plan_.is_crash_announced = draw_chance(0.3);
    if (draw_chance(0.15)) draw_maintenance();
    draw_core(PlanFamily::zones);
    if (draw_chance(0.15)) draw_core_fault();
    std::ranges::stable_sort(scenario_.faults, {}, &Fault::start);
    add_random_profiles(plan_);
    set_run_end(plan_);
    return plan_;
  }

  SimulationPlan generate_stall_plan() {
    generate_zone_plan();
    const ServerSettings& servers = scenario_.servers;
    const Duration max_pause = draw_log_uniform(100ms, 800ms);
    // The stalls take about 3 to 25% of the time.
    const Duration max_interval = draw_log_uniform(2 * max_pause, 20 * max_pause);
    for (size_t index = 0; index < servers.count; ++index)
      draw_stalls(get_server_host(index), 1 + servers.get_worker_count(), max_pause, max_interval);
    for (size_t index = 0; index < servers.gateway_count.value(); ++index)
      draw_stalls(get_gateway_host(index), 1, max_pause, max_interval);
    set_run_end(plan_);
    return plan_;
  }

  // Half of the stalls stop one thread, and the others the whole process.
  void draw_stalls(FabricHost host, size_t thread_count, Duration max_pause, Duration max_interval) {
    for (Duration time = random_.draw_duration(max_interval); time < fault_window;) {
      Disturbance pause{DisturbanceKind::thread_pause, time, draw_log_uniform(20ms, max_pause), host};
      const bool stops_process = draw_chance(0.5);
      const size_t stopped_index = random_.draw_index(thread_count);
      for (; pause.thread_index < thread_count; ++pause.thread_index) {
        if (stops_process || pause.thread_index == stopped_index) plan_.disturbances.push_back(pause);
      }
      time += pause.duration + random_.draw_duration(max_interval);
    }
  }

  void enlarge_group() {
    ServerSettings& servers = scenario_.servers;
    const size_t zone_count = std::max<size_t>(servers.zones.count, 1);
    servers.count = draw_between(12, 42) / zone_count * zone_count;
    servers.gateway_count = draw_between(3, 8) / zone_count * zone_count;
    servers.shard_count = 8;
  }

  bool draw_chance(double probability) { return random_.draw_uniform() < probability; }
  size_t draw_between(size_t min, size_t max) { return min + random_.draw_index(max - min + 1); }

  template <typename Enum>
  Enum draw_enumerator() {
    return static_cast<Enum>(random_.draw_index(enumerator_count<Enum>));
  }

  Duration draw_log_uniform(Duration min, Duration max) { return random_.draw_log_uniform(min, max); }

  void draw_sites() {
    for (size_t group_count = draw_between(1, 3); group_count > 0; --group_count) {
      SiteGroup group{.name = std::to_string(group_count), .count = draw_between(1, 3)};
      for (size_t count = draw_between(2, 4); count > 0; --count) {
        group.profile_indexes.push_back(random_.draw_index(scenario_.profiles.size()));
      }
      group.dial_start = draw_chance(0.5) ? Duration{} : draw_start();
      group.dial_window = draw_log_uniform(1ms, 1s);
      site_count_ += group.count;
      channel_count_ += group.count * group.profile_indexes.size();
      scenario_.groups.push_back(group);
    }
  }

  void draw_traffic() {
    const double site_mbps = draw_chance(0.1) ? 0.3 : 0.03;
    const double total_mbps = site_mbps * static_cast<double>(site_count_);
    TrafficModel& traffic = scenario_.traffic;
    traffic.rate_mbps = {total_mbps, total_mbps};
    traffic.zipf_exponent = 1;
    traffic.site_cap_percent = 300;
    traffic.burst_on = 100ms;
    traffic.burst_off = 900ms;
    traffic.interactive_sites_percent = 100;
    traffic.interactive_packet_size = 200;
    traffic.interactive_interval = draw_chance(0.75) ? 100ms : 700ms;
    for (const Direction direction : both_directions) traffic.packet_mix[direction] = {{64, 50}, {576, 20}, {1500, 30}};
  }

  void draw_servers() {
    ServerSettings& servers = scenario_.servers;
    servers.count = draw_chance(0.9) ? draw_between(3, 7) : draw_between(2, 12);
    servers.worker_count = draw_between(1, 2);
    servers.gateway_count = draw_between(1, 3);
    if (mix_bits(scenario_.seed) % 2 == 0) servers.shard_count = 4;
    // The smaller limit admits every site, and makes servers refuse awards.
    servers.max_bundles = draw_chance(0.25) ? site_count_ + 1 : ample_max_bundles;
    servers.is_direct_return_enabled = draw_chance(0.75);
    servers.fabric_mtu = draw_chance(0.5) ? 1500 : 9000;
    if (draw_chance(0.15)) servers.publication = Publication::dns;
    if (draw_chance(0.25)) servers.seed_bids = {"offload"};
    if (draw_chance(0.15)) servers.max_channels = channel_count_;
    if (draw_chance(0.15)) servers.max_buffer_mib = 1;
    if (draw_chance(0.25)) plan_.idle_timeout = 3s;
  }

  // A third of the faults follow another one closely, while the group still reacts to it.
  Duration draw_start() {
    if (starts_.empty() || draw_chance(0.67)) return starts_.emplace_back(random_.draw_duration(fault_window));
    return starts_.emplace_back(starts_[random_.draw_index(starts_.size())] + draw_log_uniform(1ms, 1s));
  }

  Duration draw_fault_duration() {
    const Duration max_duration = draw_chance(0.01) ? max_long_fault_duration : max_fault_duration;
    return draw_chance(0.5) ? draw_log_uniform(min_fault_duration, max_duration)
                            : min_fault_duration + random_.draw_duration(max_duration);
  }

  std::vector<size_t> draw_server_indexes() {
    std::vector<size_t> indexes{random_.draw_index(scenario_.servers.count)};
    if (draw_chance(0.25)) indexes.push_back((indexes[0] + draw_between(1, 2)) % scenario_.servers.count);
    return indexes;
  }

  void draw_fault() {
    constexpr std::array kinds{FaultKind::server_crash,     FaultKind::server_crash,     FaultKind::server_crash,
                               FaultKind::server_pause,     FaultKind::server_pause,     FaultKind::server_partition,
                               FaultKind::server_partition, FaultKind::server_partition, FaultKind::server_partition,
                               FaultKind::channel_stall,    FaultKind::channel_slowdown, FaultKind::channel_blackhole,
                               FaultKind::site_power_loss,  FaultKind::site_power_loss,  FaultKind::ledger_stop,
                               FaultKind::gateway_crash,    FaultKind::gateway_crash,    FaultKind::gateway_pause,
                               FaultKind::gateway_partition};
    Fault fault{.kind = kinds[random_.draw_index(kinds.size())], .start = draw_start()};
    fault.duration = draw_fault_duration();
    if (fault.is_server_fault()) draw_server_arguments(fault);
    if (fault.is_site_fault()) draw_site_arguments(fault);
    if (fault.is_gateway_fault()) fault.gateway_index = draw_gateway().index;
    if (fault.kind == FaultKind::gateway_partition) {
      fault.direction = draw_enumerator<FaultDirection>();
      if (draw_chance(0.5)) fault.peers = PartitionPeers::servers;
    }
    scenario_.faults.push_back(fault);
  }

  void draw_partial_fault() {
    constexpr std::array kinds{FaultKind::fabric_loss, FaultKind::fabric_mtu_mismatch, FaultKind::port_block,
                               FaultKind::port_block,  FaultKind::gateway_partition,   FaultKind::gateway_route_loss};
    Fault fault{.kind = kinds[random_.draw_index(kinds.size())], .start = draw_start()};
    fault.duration = draw_fault_duration();
    fault.gateway_index = draw_gateway().index;
    if (fault.has_peers() && draw_chance(0.5)) fault.direction = draw_enumerator<FaultDirection>();
    if (fault.kind == FaultKind::gateway_partition) fault.peers = PartitionPeers::core;
    if (fault.is_filter_fault()) draw_filter_arguments(fault);
    scenario_.faults.push_back(fault);
  }

  void draw_filter_arguments(Fault& fault) {
    if (draw_chance(0.4)) fault.filter_scope = draw_chance(0.5) ? FilterScope::gateway : FilterScope::fabric;
    if (fault.is_server_fault()) draw_server_arguments(fault);
    if (draw_chance(0.25)) {
      fault.peers = PartitionPeers::listed;
      fault.peer_indexes = draw_server_indexes();
    }
    DropRule& rule = fault.drop_rule;
    if (fault.kind == FaultKind::fabric_loss) {
      const double share = random_.draw_uniform();
      rule.loss_percent = fault.filter_scope == FilterScope::fabric ? 1 + 4 * share : 10 + 40 * share;
    } else if (fault.kind == FaultKind::fabric_mtu_mismatch) {
      rule.mtu_bytes = scenario_.servers.fabric_mtu > max_packet_size ? max_packet_size : 1280;
    } else {
      const std::array ports{published_port,     get_control_address(0).port,
                             tunnel_port,        get_trunk_address(0).port,
                             ledger_client_port, ledger_peer_port};
      for (size_t count = draw_between(1, 2); count > 0; --count)
        rule.ports.push_back(ports[random_.draw_index(ports.size())]);
    }
  }

  // Half of the moves start just before a fault, which then hits them in progress.
  Duration draw_maintenance_start() {
    if (draw_chance(0.5)) return draw_start();
    return std::max(starts_[random_.draw_index(starts_.size())] - draw_log_uniform(1ms, 500ms), Duration{});
  }

  void draw_maintenance() {
    for (size_t count = draw_between(1, 2); count > 0; --count) {
      Fault fault{.kind = draw_chance(0.67) ? FaultKind::server_drain : FaultKind::rebalance,
                  .start = draw_maintenance_start()};
      fault.duration = draw_fault_duration();
      if (fault.is_server_fault()) draw_server_arguments(fault);
      scenario_.faults.push_back(fault);
    }
    if (draw_chance(0.5)) {
      scenario_.faults.push_back({.kind = FaultKind::rolling_restart,
                                  .start = draw_maintenance_start(),
                                  .server_indexes = {random_.draw_index(scenario_.servers.count)}});
      scenario_.faults.back().restarts_gateways = *scenario_.servers.gateway_count > 1 && draw_chance(0.5);
    }
    if (draw_chance(0.25)) plan_.max_term_datagram_count = 200;
  }

  // Even the lowest rate plan has room for the interactive flow.
  void draw_change() {
    plan_.changes.push_back({.kind = static_cast<ChangeKind>(random_.draw_index(to_underlying(ChangeKind::profile))),
                             .start = draw_chance(0.25) ? Duration{} : draw_maintenance_start(),
                             .site_index = random_.draw_index(site_count_),
                             .rate_kbps = uint32_t{200} << random_.draw_index(6)});
  }

  void draw_server_arguments(Fault& fault) {
    if (draw_chance(0.5)) {
      fault.server_indexes = draw_server_indexes();
    } else {
      fault.server_selector = draw_chance(0.75) ? ServerSelector::most_bundles : ServerSelector::ledger_leader;
    }
    if (fault.kind != FaultKind::server_partition) return;
    fault.direction = draw_enumerator<FaultDirection>();
    fault.peers = draw_enumerator<PartitionPeers>();
    if (fault.peers == PartitionPeers::listed) fault.peer_indexes = draw_server_indexes();
  }

  void draw_site_arguments(Fault& fault) {
    fault.sites_percent = 1 + 99 * random_.draw_uniform();
    if (fault.kind == FaultKind::site_power_loss) {
      fault.redial_window = draw_log_uniform(1ms, 1s);
      return;
    }
    fault.direction = draw_enumerator<FaultDirection>();
    fault.profile_index = random_.draw_index(scenario_.profiles.size());
    if (fault.kind == FaultKind::channel_slowdown) fault.rate_percent = 5 + 45 * random_.draw_uniform();
  }

  FabricHost draw_gateway() { return get_gateway_host(random_.draw_index(scenario_.servers.gateway_count.value())); }

  FabricHost draw_host() {
    return draw_chance(0.2) ? draw_gateway() : get_server_host(random_.draw_index(scenario_.servers.count));
  }

  void draw_disturbance() {
    const auto kind = static_cast<DisturbanceKind>(draw_between(0, to_underlying(DisturbanceKind::replay)));
    Disturbance disturbance{.kind = kind, .start = draw_start()};
    disturbance.duration = draw_fault_duration();
    disturbance.host = draw_host();
    if (disturbance.host.role == FabricHost::Role::server) {
      disturbance.thread_index = draw_between(0, scenario_.servers.get_worker_count());
    }
    if (disturbance.kind <= DisturbanceKind::thread_pause && draw_chance(0.75)) {
      disturbance.trigger = draw_enumerator<StepKind>();
      if (disturbance.trigger == StepKind::ledger_callback) disturbance.thread_index = 0;
    }
    do {
      disturbance.peer = draw_chance(0.2) ? sites_host : draw_host();
    } while (disturbance.peer == disturbance.host);
    if (disturbance.kind == DisturbanceKind::one_way_partition && draw_chance(0.5)) {
      std::swap(disturbance.host, disturbance.peer);
    }
    disturbance.degradation = {draw_log_uniform(1ms, 600ms), 0.3 * random_.draw_uniform(),
                               0.5 * random_.draw_uniform()};
    disturbance.ledger_degradation = {draw_log_uniform(1ms, 600ms), 0.7 * random_.draw_uniform(),
                                      0.5 * random_.draw_uniform()};
    plan_.disturbances.push_back(disturbance);
  }

  void draw_core(PlanFamily family) {
    plan_.router_count = draw_chance(0.6) ? 2 : 1;
    scenario_.traffic.has_ipv6 = draw_chance(0.6);
    while (draw_chance(0.15)) {
      plan_.disturbances.push_back(
          {DisturbanceKind::gateway_drain, draw_maintenance_start(), draw_fault_duration(), draw_gateway()});
    }
    if (family != PlanFamily::core) return;
    for (size_t count = draw_between(1, 3); count > 0; --count) draw_core_fault();
  }

  // Most crashes and pauses of a gateway then hit its host's server too.
  void share_hosts() {
    scenario_.servers.has_shared_hosts = true;
    for (Fault fault : std::vector(scenario_.faults)) {
      const bool is_crash = fault.kind == FaultKind::gateway_crash;
      if ((!is_crash && fault.kind != FaultKind::gateway_pause) || draw_chance(0.3)) continue;
      fault.kind = is_crash ? FaultKind::server_crash : FaultKind::server_pause;
      fault.server_indexes = {std::exchange(fault.gateway_index, 0)};
      if (fault.server_indexes[0] < scenario_.servers.count) scenario_.faults.push_back(fault);
    }
  }

  void draw_core_fault() {
    using enum DisturbanceKind;
    constexpr std::array kinds{route_delay, router_failure, core_link_failure, core_blackhole, core_blackhole};
    Disturbance fault{kinds[random_.draw_index(kinds.size())], draw_start(), draw_fault_duration(), draw_gateway()};
    CoreScope& scope = fault.core_scope;
    if (fault.kind == router_failure || draw_chance(0.6)) scope.router_index = random_.draw_index(plan_.router_count);
    if ((fault.kind == route_delay || fault.kind == core_blackhole) && draw_chance(0.5))
      scope.family = draw_enumerator<RouteFamily>();
    // A router that is later sends packets to a failed gateway for longer than a stall may last.
    if (fault.kind == route_delay) fault.route_delay = draw_log_uniform(10ms, 1s);
    if (fault.kind == core_blackhole) {
      scope.direction = draw_enumerator<FaultDirection>();
      if (draw_chance(0.4)) scope.bucket_count = size_t{2} << random_.draw_index(2);
      scope.bucket_index = random_.draw_index(scope.bucket_count);
    }
    plan_.disturbances.push_back(fault);
  }

  RandomStream random_;
  bool is_large_ = false;
  SimulationPlan plan_;
  Scenario& scenario_ = plan_.scenario;
  size_t site_count_ = 0;
  size_t channel_count_ = 0;
  std::vector<Duration> starts_;
};

}  // namespace

SimulationPlan make_random_plan(uint64_t seed, PlanFamily family) {
  if (family == PlanFamily::handovers) return make_random_handover_plan(seed);
  return family == PlanFamily::drains ? make_random_drain_plan(seed) : PlanGenerator(seed).generate_plan(family);
}

void set_run_end(SimulationPlan& plan) {
  plan.recovery_deadline = find_last_fault_end(plan) + recovery_limit;
  plan.scenario.duration = *plan.recovery_deadline + observation_duration;
}

}  // namespace stackbond::lab
