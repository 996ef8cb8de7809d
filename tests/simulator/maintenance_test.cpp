#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

using testing::Each;
using testing::ElementsAre;

// Server 0 owns the bundles of all six sites at first. Their fastest channel has a round trip of 24 ms.
class MaintenanceTest : public testing::Test {
 protected:
  MaintenanceTest() {
    prefer_first_server(plan);
    plan.scenario.warmup = 900ms;
  }

  static Report expect_hitless(Simulation& simulation, double round_trip_ms = 24) {
    Report report = finish_and_expect_pass(simulation);
    for (const char* direction : {"down", "up"}) {
      const Report& traffic = report["traffic"][direction];
      EXPECT_EQ(traffic["delivered_packets"], traffic["offered_packets"]) << direction;
    }
    EXPECT_LE(report["interactive_delay_ms"]["max"], round_trip_ms + 200);
    EXPECT_EQ(report["sites"]["sessions"], report["sites"]["total"]);
    EXPECT_EQ(report["eviction_count"], 0);
    return report;
  }

  Report expect_hitless(double round_trip_ms = 24) {
    Simulation simulation(plan);
    return expect_hitless(simulation, round_trip_ms);
  }

  SimulationPlan plan = make_test_plan(5, 6, 5s);
};

TEST_F(MaintenanceTest, DrainMovesEveryBundleWithoutLoss) {
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  Simulation simulation(plan);
  simulation.run_until(1300ms);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  EXPECT_EQ(expect_hitless(simulation)["server_counters"]["moves_completed"], 6);
}

TEST_F(MaintenanceTest, DrainUnderHeavyLoadLosesNothing) {
  plan.scenario.groups[0].count = 2;
  plan.scenario.traffic.rate_mbps = {50, 8};
  plan.scenario.warmup = 2500ms;
  add_fault(plan, FaultKind::server_drain, 3s, std::nullopt, {0});
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["owner_changes"], 2);
  EXPECT_EQ(report["delivery_ratio"]["down"], 1.0);
  EXPECT_EQ(report["delivery_ratio"]["up"], 1.0);
  EXPECT_LE(report["interactive_delay_ms"]["max"], 224);
}

TEST_F(MaintenanceTest, GeostationarySiteStallsForOneRoundTrip) {
  for (ChannelProfile& profile : plan.scenario.profiles) profile.delay = 312ms;
  plan.scenario.warmup = 2500ms;
  add_fault(plan, FaultKind::server_drain, 3s, std::nullopt, {0});
  EXPECT_EQ(expect_hitless(624)["sites"]["owner_changes"], 6);
}

TEST_F(MaintenanceTest, QueueOfASaturatedBundleReturnsToTheGateway) {
  plan.scenario.profiles[cellular_profile].delay = 312ms;
  plan.scenario.groups[0].count = 1;
  plan.scenario.groups[0].has_bulk_tcp.down = true;
  plan.scenario.duration = 8s;
  plan.scenario.warmup = 5500ms;
  add_fault(plan, FaultKind::server_drain, 6s, std::nullopt, {0});
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["owner_changes"], 1);
  EXPECT_EQ(report["traffic"]["down"]["lost_packets"], 0);
  EXPECT_LE(report["interactive_delay_ms"]["max"], 224);
}

TEST_F(MaintenanceTest, MoveWaitsForTheEndOfASitesOutage) {
  plan.scenario.duration = 8s;
  plan.is_lossless = true;
  add_blackhole(plan, 990ms, 2500ms);
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 6);
}

TEST_F(MaintenanceTest, SilentSiteDelaysADrainByUnderFiveSeconds) {
  plan.scenario.duration = 8s;
  add_blackhole(plan, 990ms, 20s);
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  Simulation simulation(plan);
  simulation.run_until(5800ms);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
}

Duration find_handover_commit_time(const SimulationPlan& plan) {
  Simulation simulation(plan);
  Duration time = plan.disturbances.front().start;
  simulation.run_until(time);
  while (time < plan.scenario.duration && read_first_shard(simulation).source() != ledger::ShardRecord::HANDOVER)
    simulation.run_until(time += 100us);
  return time;
}

// The parameter is the duration of the ledger's outage, which starts between the handover and its commit.
class StalledGatewayDrainTest : public testing::TestWithParam<Duration> {};

TEST_P(StalledGatewayDrainTest, QueuedPacketsArrive) {
  SimulationPlan plan = make_test_plan(4, 12, 7s);
  plan.scenario.servers.gateway_count = 3;
  plan.is_lossless = true;
  plan.disturbances.push_back(
      {.kind = DisturbanceKind::gateway_drain, .start = 2s, .duration = 10s, .host = get_gateway_host(0)});
  add_fault(plan, FaultKind::ledger_stop, find_handover_commit_time(plan) - 300us, GetParam());
  EXPECT_GT(run_and_expect_pass(plan)["interactive_delay_ms"]["max"], 1000);
}

// The last one aborts the handover.
INSTANTIATE_TEST_SUITE_P(Outages, StalledGatewayDrainTest, testing::Values(1200ms, 1300ms, 1400ms, 1500ms, 20s));

TEST_F(MaintenanceTest, RollingRestartIsHitless) {
  plan.scenario.servers.seed_bids.clear();
  plan.scenario.duration = 14s;
  add_fault(plan, FaultKind::rolling_restart, 1s, std::nullopt);
  Simulation simulation(plan);
  EXPECT_GE(expect_hitless(simulation)["sites"]["owner_changes"], 6);
  for (const VirtualServer& server : simulation.get_group().servers) EXPECT_EQ(server.get_start_count(), 2);
}

TEST_F(MaintenanceTest, JoinsAreAcceptedDuringARollingRestart) {
  plan.scenario.duration = 14s;
  add_site_group(plan, 40, 1s);
  plan.scenario.groups.back().dial_window = 11s;
  plan.scenario.traffic.interactive_interval = 100ms;
  add_fault(plan, FaultKind::rolling_restart, 1s, std::nullopt);
  const Report report = expect_hitless(70);
  EXPECT_EQ(report["sites"]["connected"], 46);
  EXPECT_EQ(report["joins"]["refused"], 0);
}

TEST_F(MaintenanceTest, DrainOutlastsARestartAndRebalanceRefillsTheServer) {
  plan.scenario.servers = {.count = 3, .max_bundles = 100};
  plan.scenario.duration = 8s;
  add_fault(plan, FaultKind::server_drain, 1s, 4s, {0});
  add_fault(plan, FaultKind::rolling_restart, 2s, std::nullopt, {0});
  add_fault(plan, FaultKind::rebalance, 4500ms, std::nullopt);
  add_fault(plan, FaultKind::rebalance, 6s, std::nullopt);
  Simulation simulation(plan);
  simulation.run_until(5900ms);
  EXPECT_THAT(simulation.get_group().count_bundles(), ElementsAre(0, 3, 3));
  expect_hitless(simulation);
  EXPECT_THAT(simulation.get_group().count_bundles(), Each(2));
}

TEST_F(MaintenanceTest, BundlesStayWhileNoServerHasASlot) {
  plan.scenario.servers = {.count = 2, .max_bundles = 100, .seed_bids = {"default", "forward-only"}};
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  const Report report = expect_hitless();
  EXPECT_EQ(report["sites"]["owner_changes"], 0);
  EXPECT_EQ(report["server_counters"]["moves_cancelled"], 0);
}

TEST_F(MaintenanceTest, ShutdownWaitsForNoSlotThatNoServerHas) {
  plan.scenario.servers = {.count = 2, .max_bundles = 100, .seed_bids = {"default", "forward-only"}};
  Simulation simulation(plan);
  simulation.run_until(1s);
  simulation.get_group().servers[0].start_shutdown();
  simulation.run_until(4s);
  EXPECT_TRUE(simulation.get_group().servers[0].is_finished());
}

TEST_F(MaintenanceTest, ServersThatShutDownTogetherDoNotWaitForEachOther) {
  Simulation simulation(plan);
  simulation.run_until(1s);
  for (VirtualServer& server : simulation.get_group().servers) server.start_shutdown();
  simulation.run_until(1500ms);
  for (const VirtualServer& server : simulation.get_group().servers) EXPECT_TRUE(server.is_finished());
}

TEST_F(MaintenanceTest, ShutdownWithoutAGatewayWaitsOnlyForATakeover) {
  Simulation simulation(plan);
  simulation.run_until(1s);
  for (VirtualGateway& gateway : simulation.get_group().gateways) gateway.set_running(false);
  VirtualServer& server = simulation.get_group().servers[0];
  server.start_shutdown();
  simulation.run_until(2s);
  EXPECT_FALSE(server.is_finished());
  simulation.run_until(2700ms);
  EXPECT_TRUE(server.is_finished());
}

TEST_F(MaintenanceTest, DrainingServerThatReachesOnlyDrainedOnesLosesItsStalledBundles) {
  plan.scenario.servers.count = 3;
  add_partition(plan, 1s, std::nullopt, {0}, PartitionPeers::listed, FaultDirection::outbound).peer_indexes = {2};
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0, 1});
  // At 2 s the router moves the channels to server 2. A site that had no channel there loses its service.
  plan.recovery_deadline = 5s;
  plan.scenario.duration = 7s;
  plan.scenario.stall_limit = 2s;
  EXPECT_GT(run_and_expect_pass(plan)["server_counters"]["stall_moves"], 0);
}

// Server 0 still forwards channels after it has lost the gateways.
TEST_F(MaintenanceTest, DrainedServerOwnsOrphansOnlyWhileNoOtherServerCan) {
  plan.scenario.servers.count = 3;
  plan.scenario.duration = 9s;
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {1, 2});
  add_partition(plan, 2s, 4s, {0}, PartitionPeers::core);
  Simulation simulation(plan);
  simulation.run_until(4s);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  EXPECT_LT(finish_and_expect_pass(simulation)["orphan_stall_ms"]["max"], 1500);
  EXPECT_THAT(simulation.get_group().count_bundles(), ElementsAre(6, 0, 0));
}

TEST_F(MaintenanceTest, MoveSucceedsOnARecordThatTheOwnerHasNotSeen) {
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  Simulation simulation(plan);
  simulation.run_until(900ms);
  simulation.get_group().write_bundle_record(0, simulation.get_group().read_bundle_record(0));
  EXPECT_EQ(expect_hitless(simulation)["sites"]["owner_changes"], 6);
}

TEST_F(MaintenanceTest, TrafficContinuesIfTheLedgerStopsDuringAMove) {
  add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
  add_fault(plan, FaultKind::ledger_stop, 1010ms, std::nullopt);
  const Report report = run_and_expect_pass(plan);
  EXPECT_GT(report["server_counters"]["moves_cancelled"], 0);
  EXPECT_EQ(report["delivery_ratio"]["down"], 1.0);
  EXPECT_LE(report["interactive_delay_ms"]["max"], 1200);
}

TEST_F(MaintenanceTest, CrashOfEitherServerAtAnyStepOfAMoveIsSafe) {
  plan.scenario.servers.seed_bids = {"offload", "100"};
  plan.scenario.groups[0].count = 2;
  plan.scenario.duration = 4s;
  plan.recovery_deadline = 3500ms;
  for (const size_t crashed_index : {0, 1}) {
    for (Duration delay = 0ms; delay < 100ms; delay += 4ms) {
      SCOPED_TRACE(testing::Message() << "server " << crashed_index << " after " << delay / 1ms << " ms");
      plan.scenario.faults.clear();
      add_fault(plan, FaultKind::server_drain, 1s, std::nullopt, {0});
      add_fault(plan, FaultKind::server_crash, 1s + delay, std::nullopt, {crashed_index});
      EXPECT_EQ(run_and_expect_pass(plan)["delivery_ratio"]["up"], 1.0);
    }
  }
}

TEST_F(MaintenanceTest, ServerWithdrawsItsAddressWhileAWorkerIsStalledOrItIsIsolatedButNotWithoutTheLedger) {
  plan.scenario.duration = 8s;
  plan.disturbances = {{DisturbanceKind::thread_pause, 1s, 1s, get_server_host(1), {}, 1}};
  add_fault(plan, FaultKind::ledger_stop, 4s, std::nullopt);
  add_partition(plan, 6s, std::nullopt, {1}, PartitionPeers::core);
  Simulation simulation(plan);
  const auto get_route_state_at = [&](Duration time) {
    simulation.run_until(time);
    return simulation.get_group().servers[1].get_route_state();
  };
  EXPECT_EQ(get_route_state_at(900ms), RouteState::preferred);
  EXPECT_EQ(get_route_state_at(1400ms), RouteState::withdrawn);
  EXPECT_EQ(get_route_state_at(3900ms), RouteState::preferred);
  EXPECT_EQ(get_route_state_at(5900ms), RouteState::preferred);
  EXPECT_EQ(get_route_state_at(6500ms), RouteState::backup);
}

TEST_F(MaintenanceTest, TrafficKeysChangeAtTheDatagramLimitWithoutLoss) {
  plan.scenario.duration = 14s;
  plan.configure_server = [](ServerOptions& options) { options.max_term_datagram_count = 100; };
  Simulation simulation(plan);
  Term last_term;
  simulation.set_event_observer([&](const Event& event) {
    const auto* started = std::get_if<TermStarted>(&event.data);
    if (started != nullptr && event.site_index == 0) last_term = started->term;
  });
  expect_hitless(simulation);
  EXPECT_EQ(last_term.epoch, Epoch{1});
  // The limit is reached within a second, but a term lasts at least 3 s.
  EXPECT_THAT(last_term.claim_index, testing::AnyOf(4, 5));
}

}  // namespace
}  // namespace stackbond::lab
