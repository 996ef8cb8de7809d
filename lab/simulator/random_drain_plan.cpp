#include "base/timing.h"
#include "lab/simulator/random_plan.h"

namespace stackbond::lab {
namespace {

// By then every site has joined.
constexpr Duration first_drain_time = 1s;
constexpr Duration max_drain_duration = 5s;
constexpr Duration max_route_delay = 30s;
// Beyond Gateway::shutdown_timeout. Each restarted gateway waits for it.
constexpr Duration max_restart_route_delay = 13s;
constexpr Duration max_extra_core_delay = 25ms;
// docs/guarantees.md: a flow may use one route for any time if its previous route has lasted long_route_duration and
// the paths have equal delays. Otherwise it cannot be told from a flow that has left a slower path.
constexpr Duration shortest_route_duration = 2ms;
constexpr Duration short_route_duration = 32ms;
constexpr Duration long_route_duration = 100ms;
// A shorter route cannot be told from the tail of a slower path, if the delays differ or the flow pauses.
constexpr Duration unambiguous_route_duration = 61ms;
constexpr Duration max_handover_round_trip = 30ms;
// Longer than any run.
constexpr Duration forever = 1000s;
// After the last route change.
constexpr Duration settling_duration = 3s;

Scenario draw_lossless_scenario(RandomStream& random) {
  Scenario scenario;
  scenario.stall_limit = 1s;
  scenario.servers = {.count = 3 + random.draw_index(2), .max_bundles = 100, .gateway_count = 2 + random.draw_index(2)};
  if (random.draw_index(2) == 0) scenario.servers.shard_count = 4;
  scenario.profiles.push_back({.name = "dsl", .rate_mbps = {25, 5}, .delay = 12ms, .queue_duration = 60ms});
  scenario.profiles.push_back({.name = "cellular", .rate_mbps = {25, 5}, .delay = 35ms, .queue_duration = 250ms});
  scenario.groups.push_back(
      {.name = "1", .count = 2 + random.draw_index(3), .profile_indexes = {0, 1}, .dial_window = 100ms});
  const std::vector<PacketMixEntry> packet_mix{{64, 70}, {1500, 30}};
  scenario.traffic = {.rate_mbps = {0.4, 0.1},
                      .site_cap_percent = 80,
                      .burst_on = 500ms,
                      .burst_off = 100ms,
                      .packet_mix = {packet_mix, packet_mix},
                      .interactive_sites_percent = 100,
                      .interactive_packet_size = 200,
                      .interactive_interval = 20ms,
                      .has_ipv6 = true};
  return scenario;
}

// One gateway is drained at a time. Returns the end of the last drain.
Duration draw_drains(RandomStream& random, SimulationPlan& plan) {
  Duration time = first_drain_time;
  for (size_t count = 1 + random.draw_index(3); count > 0; --count) {
    const Disturbance drain{.kind = DisturbanceKind::gateway_drain,
                            .start = time + random.draw_duration(2s),
                            .duration = random.draw_log_uniform(50ms, max_drain_duration),
                            .host = get_gateway_host(random.draw_index(plan.scenario.servers.gateway_count.value()))};
    plan.disturbances.push_back(drain);
    time = drain.start + drain.duration;
  }
  return time;
}

// One router is late, or the kernel of one gateway.
Disturbance draw_route_delay(RandomStream& random, const SimulationPlan& plan, Duration delay) {
  CoreScope scope;
  const size_t kind = random.draw_index(4);
  if (kind != 0) scope.router_index = random.draw_index(plan.router_count);
  if (kind <= 1) scope.gateway_index = random.draw_index(plan.scenario.servers.gateway_count.value());
  if (random.draw_index(4) == 0) scope.family = static_cast<RouteFamily>(random.draw_index(2));
  return {.kind = DisturbanceKind::route_delay, .duration = forever, .core_scope = scope, .route_delay = delay};
}

void add_late_drains(RandomStream& random, SimulationPlan& plan) {
  const Duration drain_end = draw_drains(random, plan);
  plan.scenario.duration = drain_end + settling_duration;
  if (random.draw_index(8) == 0) return;
  const bool is_frozen = random.draw_index(4) == 0;
  const Duration delay = is_frozen ? forever : random.draw_log_uniform(10ms, max_route_delay);
  plan.disturbances.push_back(draw_route_delay(random, plan, delay));
  if (!is_frozen) plan.scenario.duration += delay;
  if (random.draw_index(2) == 0)
    plan.disturbances.push_back(draw_route_delay(random, plan, random.draw_log_uniform(10ms, max_route_delay)));
}

// The flows move between a router that uses the successor and one that still uses the previous holder.
void add_returning_flows(RandomStream& random, SimulationPlan& plan) {
  const bool has_skew = !plan.extra_core_delays.empty();
  const bool has_inexact_times = has_skew || plan.scenario.servers.zones.round_trip > 0s;
  // A pause shortens the time for which a flow uses a route, and inexact times then cause a counted drop.
  if (has_inexact_times && plan.is_lossless) plan.scenario.traffic.rate_mbps = {};
  Duration duration = long_route_duration;
  const auto draw_route_duration = [&] {
    Duration minimum = duration >= long_route_duration ? shortest_route_duration : short_route_duration;
    if (has_skew || (!plan.is_lossless && duration < long_route_duration)) minimum = unambiguous_route_duration;
    if (has_inexact_times && plan.is_lossless) minimum = long_route_duration;
    return duration = random.draw_log_uniform(minimum, 2s);
  };
  plan.scenario.traffic.interactive_interval = random.draw_log_uniform(2ms, 20ms);
  Duration time = first_drain_time + plan.scenario.stall_limit;
  for (size_t count = 1 + random.draw_index(4); count > 0; --count) {
    plan.disturbances.push_back(
        {.kind = DisturbanceKind::flow_rehash, .start = time, .duration = draw_route_duration()});
    time += duration;
    time += draw_route_duration();
  }
  plan.disturbances.push_back(
      {.kind = DisturbanceKind::gateway_drain,
       .start = first_drain_time,
       .duration = time,
       .host = get_gateway_host(random.draw_index(plan.scenario.servers.gateway_count.value()))});
  plan.disturbances.push_back({.kind = DisturbanceKind::route_delay,
                               .duration = forever,
                               .core_scope = {.router_index = random.draw_index(plan.router_count)},
                               .route_delay = forever});
  plan.scenario.duration = first_drain_time + time + 2 * settling_duration;
}

// Each gateway gets SIGTERM in turn, after one server.
void add_late_restarts(RandomStream& random, SimulationPlan& plan) {
  const Duration delay = random.draw_log_uniform(10ms, max_restart_route_delay);
  plan.disturbances.push_back(draw_route_delay(random, plan, delay));
  plan.scenario.faults.push_back({.kind = FaultKind::rolling_restart,
                                  .start = first_drain_time + random.draw_duration(1s),
                                  .server_indexes = {0},
                                  .restarts_gateways = true});
  const auto gateway_count = static_cast<int>(plan.scenario.servers.gateway_count.value());
  plan.scenario.duration = 2 * settling_duration + gateway_count * (2 * delay + settling_duration);
}

void add_path_skew(RandomStream& random, SimulationPlan& plan) {
  while (plan.extra_core_delays.size() < plan.scenario.servers.gateway_count.value())
    plan.extra_core_delays.push_back(random.draw_log_uniform(100us, max_extra_core_delay));
}

void add_zones(RandomStream& random, SimulationPlan& plan) {
  ServerSettings& servers = plan.scenario.servers;
  servers.zones.count = 2 + random.draw_index(2);
  servers.zones.round_trip = std::min(random.draw_duration(2 * max_handover_round_trip), max_handover_round_trip);
  servers.count = 2 * servers.zones.count;
  servers.gateway_count = servers.zones.count * (servers.zones.count == 2 ? 1 + random.draw_index(2) : 1);
  servers.fabric_mtu = max_packet_size;
  plan.has_slow_start = true;
}

size_t draw_gateway_index(RandomStream& random, const SimulationPlan& plan) {
  return random.draw_index(plan.scenario.servers.gateway_count.value());
}

// The longer stalls abort the handovers.
void add_ledger_stalls(RandomStream& random, SimulationPlan& plan) {
  plan.scenario.duration = draw_drains(random, plan) + 2 * settling_duration;
  for (const Disturbance& drain : plan.disturbances) {
    const Duration window = 40ms + 10 * plan.scenario.servers.zones.round_trip;
    plan.scenario.faults.push_back({.kind = FaultKind::ledger_stop,
                                    .start = drain.start + random.draw_duration(window),
                                    .duration = random.draw_duration(3s)});
  }
}

// The watchdogs withdraw the routes of most of these pauses. A pause of all gateways ends at different times.
void add_gateway_pauses(RandomStream& random, SimulationPlan& plan) {
  Duration time = first_drain_time;
  for (size_t count = 1 + random.draw_index(3); count > 0; --count, time += settling_duration) {
    const Duration duration = 400ms + random.draw_log_uniform(50ms, 1s);
    const bool pauses_all = random.draw_index(2) == 0;
    const size_t paused_index = draw_gateway_index(random, plan);
    for (size_t index = 0; index < plan.scenario.servers.gateway_count; ++index) {
      if (!pauses_all && index != paused_index) continue;
      plan.scenario.faults.push_back({.kind = FaultKind::gateway_pause,
                                      .start = time,
                                      .duration = duration + random.draw_duration(80ms),
                                      .gateway_index = index});
    }
  }
  plan.scenario.duration = time + settling_duration;
}

// The routers lack a gateway's routes only after session_timeout.
void add_route_losses(RandomStream& random, SimulationPlan& plan) {
  const Duration minimum = plan.extra_core_delays.empty() ? plan.route_update_interval : unambiguous_route_duration;
  Duration time = first_drain_time;
  for (size_t count = 2 + random.draw_index(6); count > 0; --count, time += 1s) {
    plan.scenario.faults.push_back({.kind = FaultKind::gateway_route_loss,
                                    .start = time,
                                    .duration = plan.session_timeout + random.draw_log_uniform(minimum, 300ms),
                                    .gateway_index = draw_gateway_index(random, plan)});
  }
  plan.scenario.duration = time + settling_duration;
}

}  // namespace

SimulationPlan make_random_handover_plan(uint64_t seed) {
  RandomStream random(mix_bits(~seed));
  SimulationPlan plan{.scenario = draw_lossless_scenario(random),
                      .router_count = 2,
                      .max_clock_drift = 1e-3,
                      .is_lossless = random.draw_index(2) == 0};
  plan.scenario.seed = seed;
  if (random.draw_index(4) != 0) add_zones(random, plan);
  if (random.draw_index(4) == 0) add_path_skew(random, plan);
  TrafficModel& traffic = plan.scenario.traffic;
  if (random.draw_index(2) == 0) {
    traffic.burst_on = 20ms;
    traffic.burst_off = 200ms;
  }
  // A handover's backlog then exceeds the first window of a connection.
  if (random.draw_index(4) == 0) traffic.rate_mbps.down = 3;
  if (plan.is_lossless) {
    const size_t kind = random.draw_index(6);
    (kind == 0 ? add_returning_flows : kind == 1 ? add_late_restarts : add_late_drains)(random, plan);
  } else {
    plan.scenario.stall_limit = timing::resume_limit;
    const std::array add_faults{add_returning_flows, add_ledger_stalls, add_gateway_pauses, add_route_losses};
    add_faults[random.draw_index(add_faults.size())](random, plan);
  }
  return plan;
}

SimulationPlan make_random_drain_plan(uint64_t seed) {
  RandomStream random(mix_bits(~seed));
  SimulationPlan plan{.scenario = draw_lossless_scenario(random),
                      .router_count = 2,
                      .max_clock_drift = 1e-3,
                      .is_lossless = true,
                      .max_added_delay = 200ms};
  plan.scenario.seed = seed;
  const size_t kind = random.draw_index(6);
  if (random.draw_index(4) == 0) {
    plan.route_update_interval = long_route_duration;
    add_path_skew(random, plan);
  }
  (kind == 0 ? add_returning_flows : kind == 1 ? add_late_restarts : add_late_drains)(random, plan);
  return plan;
}

}  // namespace stackbond::lab
