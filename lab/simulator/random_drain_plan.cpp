#include "lab/simulator/random_plan.h"

namespace stackbond::lab {
namespace {

// By then every site has joined.
constexpr Duration first_drain_time = 1s;
constexpr Duration max_drain_duration = 5s;
constexpr Duration max_route_delay = 30s;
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

}  // namespace

SimulationPlan make_random_drain_plan(uint64_t seed) {
  RandomStream random(mix_bits(~seed));
  SimulationPlan plan{
      .scenario = draw_lossless_scenario(random), .router_count = 2, .max_clock_drift = 1e-3, .is_lossless = true};
  plan.scenario.seed = seed;
  const Duration drain_end = draw_drains(random, plan);
  plan.scenario.duration = drain_end + settling_duration;
  for (size_t count = random.draw_index(8) == 0 ? 0 : 1 + random.draw_index(2); count > 0; --count) {
    const bool is_frozen = random.draw_index(4) == 0;
    Disturbance delay{.kind = DisturbanceKind::route_delay,
                      .duration = forever,
                      .core_scope = {.router_index = random.draw_index(plan.router_count)},
                      .route_delay = is_frozen ? forever : random.draw_log_uniform(10ms, max_route_delay)};
    if (random.draw_index(4) == 0) delay.core_scope.family = static_cast<RouteFamily>(random.draw_index(2));
    if (!is_frozen)
      plan.scenario.duration = std::max(plan.scenario.duration, drain_end + delay.route_delay + settling_duration);
    plan.disturbances.push_back(delay);
  }
  return plan;
}

}  // namespace stackbond::lab
