#pragma once

// Small plans for directed tests.

#include <gmock/gmock.h>

#include "lab/simulator/simulation.h"
#include "ledger/keys.h"

namespace stackbond::lab {

inline constexpr size_t dsl_profile = 0;
inline constexpr size_t cellular_profile = 1;
inline constexpr Duration geostationary_delay = 312ms;

// The sites have two lossless channels, dial within 100 ms, and send a packet every 20 ms in each direction.
inline SimulationPlan make_test_plan(size_t server_count, size_t site_count, Duration duration) {
  Scenario scenario;
  scenario.seed = 1;
  scenario.duration = duration;
  scenario.servers = {.count = server_count, .max_bundles = 100};
  scenario.profiles.push_back({.name = "dsl", .rate_mbps = {25, 5}, .delay = 12ms, .queue_duration = 60ms});
  scenario.profiles.push_back({.name = "cellular", .rate_mbps = {25, 5}, .delay = 35ms, .queue_duration = 250ms});
  scenario.groups.push_back(
      {.name = "first", .count = site_count, .profile_indexes = {dsl_profile, cellular_profile}, .dial_window = 100ms});
  TrafficModel& traffic = scenario.traffic;
  traffic.site_cap_percent = 80;
  traffic.burst_on = 1s;
  traffic.interactive_sites_percent = 100;
  traffic.interactive_packet_size = 200;
  traffic.interactive_interval = 20ms;
  for (const Direction direction : both_directions) traffic.packet_mix[direction] = {{1500, 100}};
  return {scenario};
}

inline SimulationPlan make_satellite_plan(size_t site_count, Duration duration) {
  SimulationPlan plan = make_test_plan(3, site_count, duration);
  for (ChannelProfile& profile : plan.scenario.profiles) profile.delay = geostationary_delay;
  plan.scenario.groups[0].dial_window = {};
  return plan;
}

inline void add_site_group(SimulationPlan& plan, size_t site_count, Duration dial_start) {
  SiteGroup group = plan.scenario.groups.front();
  group.name = std::to_string(plan.scenario.groups.size());
  group.count = site_count;
  group.dial_start = dial_start;
  plan.scenario.groups.push_back(group);
}

// Server 0 wins every auction in which it can bid.
inline void prefer_first_server(SimulationPlan& plan) { plan.scenario.servers.seed_bids = {"offload"}; }

// Faults are added in the order of their starts. A channel or site fault selects every site.
inline Fault& add_fault(SimulationPlan& plan, FaultKind kind, Duration start, std::optional<Duration> duration,
                        std::vector<size_t> server_indexes = {}) {
  return plan.scenario.faults.emplace_back(Fault{.kind = kind,
                                                 .start = start,
                                                 .duration = duration,
                                                 .server_indexes = std::move(server_indexes),
                                                 .sites_percent = 100});
}

inline Fault& add_partition(SimulationPlan& plan, Duration start, std::optional<Duration> duration,
                            std::vector<size_t> server_indexes, PartitionPeers peers,
                            FaultDirection direction = FaultDirection::both) {
  Fault& fault = add_fault(plan, FaultKind::server_partition, start, duration, std::move(server_indexes));
  fault.peers = peers;
  fault.direction = direction;
  return fault;
}

// Blocks every channel of every site.
inline void add_blackhole(SimulationPlan& plan, Duration start, Duration duration,
                          FaultDirection direction = FaultDirection::both) {
  for (const size_t profile_index : {dsl_profile, cellular_profile}) {
    Fault& fault = add_fault(plan, FaultKind::channel_blackhole, start, duration);
    fault.profile_index = profile_index;
    fault.direction = direction;
  }
}

// The routers apply no change of their routes in this interval.
inline void freeze_routes(SimulationPlan& plan, Duration start, Duration duration) {
  plan.disturbances.push_back(
      {.kind = DisturbanceKind::route_delay, .start = start, .duration = duration, .route_delay = duration});
}

// Runs the simulation to its end and expects no violation and no failure.
inline Report finish_and_expect_pass(Simulation& simulation) {
  Report report = simulation.finish();
  EXPECT_EQ(get_exit_status(report), 0) << format_summary(report);
  return report;
}

inline Report run_and_expect_pass(SimulationPlan plan) {
  Simulation simulation(std::move(plan));
  return finish_and_expect_pass(simulation);
}

inline ledger::ShardRecord read_first_shard(Simulation& simulation) {
  ledger::ShardRecord record;
  EXPECT_TRUE(
      record.ParseFromString(simulation.get_group().infrastructure.ledger.read_key(make_shard_key(ShardId{1})).value));
  return record;
}

}  // namespace stackbond::lab
