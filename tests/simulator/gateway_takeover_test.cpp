#include <gtest/gtest-spi.h>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Gateway 0 has the shard of the only site.
SimulationPlan make_single_site_plan() {
  SimulationPlan plan = make_test_plan(3, 1, 14s);
  plan.scenario.traffic.rate_mbps[Direction::down] = 10;
  return plan;
}

uint64_t count_missing_packets(const Report& report) {
  const Report& down = report["traffic"]["down"];
  return down["offered_packets"].get<uint64_t>() - down["delivered_packets"].get<uint64_t>();
}

uint64_t count_declared_packets(const management::BundleCounters& counters) {
  return counters.down().lost_packets() + counters.down().queue_dropped_packets();
}

management::BundleCounters read_counters_at_home(Simulation& simulation) {
  return simulation.query_process(get_gateway_host(0), std::array{size_t{0}})
      .value_or(management::Response())
      .bundle_counters()
      .at(0);
}

class ReplacedHolderTest : public testing::TestWithParam<std::tuple<FaultKind, Duration>> {};

TEST_P(ReplacedHolderTest, ReportsEveryPacketThatTheCoreSentToIt) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, std::get<FaultKind>(GetParam()), 2s, std::get<Duration>(GetParam()));
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  const management::BundleCounters counters = read_counters_at_home(simulation);
  EXPECT_EQ(counters.gateway_failovers(), 1);
  EXPECT_GT(count_missing_packets(report), 100);
  EXPECT_EQ(count_declared_packets(counters), count_missing_packets(report));
}

INSTANTIATE_TEST_SUITE_P(Faults, ReplacedHolderTest,
                         testing::Combine(testing::Values(FaultKind::gateway_pause, FaultKind::gateway_partition),
                                          testing::Values(700ms, 3s)));

// The second partition starts just before the report is due, and outlasts the connection.
TEST(LossReportTest, IsRepeatedOnTheNextConnection) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_pause, 2s, 1s);
  add_fault(plan, FaultKind::gateway_partition, 4400ms, 3s);
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(count_declared_packets(read_counters_at_home(simulation)), count_missing_packets(report));
}

// The witnesses keep the counts from before the report, and return them after it.
TEST(LossReportTest, ReplacesTheOutdatedCountsOfTheWitnesses) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::ledger_stop, 1s, 2500ms);
  add_fault(plan, FaultKind::gateway_pause, 2s, 600ms);
  Fault& partition = add_fault(plan, FaultKind::gateway_partition, 2900ms, 5s);
  partition.gateway_index = 1;
  partition.peers = PartitionPeers::servers;
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(count_declared_packets(read_counters_at_home(simulation)), count_missing_packets(report));
}

// The standby stalls during its takeover, and releases its queue after the witnesses have returned its counts.
TEST(LossReportTest, ReturnedCountsMergeWithTheTotalsOfAReplacedHolder) {
  for (Duration pause_time = 2450ms; pause_time <= 2510ms; pause_time += 20ms) {
    SCOPED_TRACE(pause_time / 1ms);
    SimulationPlan plan = make_single_site_plan();
    add_fault(plan, FaultKind::gateway_crash, 2s, 100ms);
    add_fault(plan, FaultKind::gateway_pause, pause_time, 3s).gateway_index = 1;
    run_and_expect_pass(plan);
  }
}

// A witness has the counts of the standby's queue, and misses their end. The shard then returns to the first holder.
TEST(LossReportTest, OutdatedCountsOfThePreviousHolderAddNothing) {
  for (const size_t server_index : {0, 1, 2}) {
    SCOPED_TRACE(server_index);
    SimulationPlan plan = make_single_site_plan();
    add_fault(plan, FaultKind::gateway_pause, 2s, 2s);
    add_fault(plan, FaultKind::ledger_stop, 2100ms, 900ms);
    plan.disturbances.push_back(
        {DisturbanceKind::one_way_partition, 2800ms, 9s, get_gateway_host(1), get_server_host(server_index)});
    run_and_expect_pass(plan);
  }
}

class StandbyCrashTest : public testing::TestWithParam<Duration> {};

// Without a quorum the standby only queues and drops what the core sends it, and the holder cannot hear its reports.
TEST_P(StandbyCrashTest, LeavesThePacketsOfAPausedHolderCounted) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::ledger_stop, 1s, 6s);
  add_fault(plan, FaultKind::gateway_pause, 2s, GetParam() + 20ms);
  add_fault(plan, FaultKind::gateway_crash, 2s + GetParam(), std::nullopt).gateway_index = 1;
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  // The core sends 900 packets per second, and to the dead host for the 200 ms of BFD.
  EXPECT_GT(count_missing_packets(report), 600);
  EXPECT_NEAR(count_declared_packets(read_counters_at_home(simulation)), count_missing_packets(report), 250);
}

INSTANTIATE_TEST_SUITE_P(Delays, StandbyCrashTest, testing::Values(1s, 3s));

TEST(LossReportTest, SurvivesACrashOfTheOnlyGatewayWithoutACheckpoint) {
  SimulationPlan plan = make_single_site_plan();
  plan.scenario.servers.gateway_count = 1;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::ledger_stop, 1s, 7s);
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {0});
  add_fault(plan, FaultKind::gateway_crash, 7900ms, 10ms);
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  // The bundle has no owner for 5.9 s before the crash, and the shard no gateway for under 1 s after it.
  EXPECT_GT(count_missing_packets(report), 4000);
  EXPECT_GT(7 * count_declared_packets(read_counters_at_home(simulation)), 6 * count_missing_packets(report));
}

// The site returns at once, so its session ends before the owner's next periodic checkpoint.
TEST(GatewayCountersTest, EndOfASessionWithoutDownstreamTrafficSavesTheSitesQueueDrops) {
  uint64_t previous_count = 0;
  for (Duration end_time = 4s; end_time <= 4400ms; end_time += 200ms) {
    SimulationPlan plan = make_test_plan(3, 1, 6s);
    plan.scenario.traffic.interactive_sites_percent = 0;
    plan.scenario.traffic.rate_mbps[Direction::up] = 6;
    for (const size_t profile_index : {dsl_profile, cellular_profile}) {
      Fault& fault = add_fault(plan, FaultKind::channel_slowdown, 1s, end_time - 1s);
      fault.profile_index = profile_index;
      fault.rate_percent = 20;
    }
    add_fault(plan, FaultKind::site_power_loss, end_time, 1ms);
    Simulation simulation(plan);
    simulation.run_until(end_time + 300ms);
    const uint64_t count = read_counters_at_home(simulation).up().queue_dropped_packets();
    EXPECT_GT(count, previous_count);
    previous_count = count;
  }
}

class ListedOutageTest : public testing::TestWithParam<bool> {};

TEST_P(ListedOutageTest, StartsAtTheReplicasAgeOnlyIfTheOwnerFailsToo) {
  SimulationPlan plan = make_single_site_plan();
  prefer_first_server(plan);
  add_fault(plan, FaultKind::gateway_crash, 4s, std::nullopt);
  if (GetParam()) add_fault(plan, FaultKind::server_crash, 4s, std::nullopt, {0});
  Simulation simulation(plan);
  finish_and_expect_pass(simulation);
  const ledger::ShardRecord record = read_first_shard(simulation);
  ASSERT_EQ(record.outages_size(), 1);
  EXPECT_NEAR(record.outages(0).end_unix_ms() - record.outages(0).start_unix_ms(), GetParam() ? 4250 : 250, 50);
}

INSTANTIATE_TEST_SUITE_P(OwnerCrash, ListedOutageTest, testing::Bool());

TEST(GatewayCountersTest, CutOffHoldersPacketsAreCountedAfterASecondFailover) {
  for (const size_t gateway_count : {2, 3}) {
    for (const Duration crash_time : {3200ms, 3700ms, 4200ms}) {
      SCOPED_TRACE(fmt::format("gateway_count={} crash_ms={}", gateway_count, crash_time / 1ms));
      SimulationPlan plan = make_single_site_plan();
      plan.scenario.servers.gateway_count = gateway_count;
      add_fault(plan, FaultKind::gateway_partition, 2s, 1600ms).direction = FaultDirection::outbound;
      Simulation without_crash(plan);
      without_crash.run_until(1s);
      add_fault(plan, FaultKind::gateway_crash, crash_time, 4s).gateway_index =
          read_first_shard(without_crash).standby_id() - 1;
      Simulation simulation(plan);
      finish_and_expect_pass(simulation);
      EXPECT_GE(count_declared_packets(read_counters_at_home(simulation)),
                count_missing_packets(without_crash.finish()));
    }
  }
}

TEST(GatewayCountersTest, HolderThatStopsWhileCutOffWaitsForAWitness) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_partition, 2s, 5s);
  Simulation simulation(plan);
  simulation.run_until(2500ms);
  simulation.get_group().gateways[0].start_shutdown();
  simulation.run_until(6900ms);
  EXPECT_FALSE(simulation.get_group().gateways[0].is_finished());
  finish_and_expect_pass(simulation);
}

// The holder still hears its standby, so it starts a handover that never arrives, and then acquires its own shard
// again.
TEST(GatewayCountersTest, HolderThatCannotSendReportsItsTotalsAfterAFailedHandover) {
  for (Duration start = 2s; start < 2100ms; start += 10ms) {
    SCOPED_TRACE(start / 1ms);
    SimulationPlan plan = make_single_site_plan();
    add_fault(plan, FaultKind::gateway_partition, start, 5s).direction = FaultDirection::outbound;
    run_and_expect_pass(plan);
  }
}

// The second holder stops before its first checkpoint, so the first one takes the shard back from an older one.
TEST(GatewayCountersTest, SecondHoldersPacketsDoNotHideThoseOfTheFirst) {
  for (const Duration pause_time : {2560ms, 2600ms, 2700ms}) {
    SCOPED_TRACE(pause_time / 1ms);
    SimulationPlan plan = make_single_site_plan();
    add_fault(plan, FaultKind::gateway_pause, 2s, 1300ms);
    add_fault(plan, FaultKind::gateway_pause, pause_time, 5s).gateway_index = 1;
    run_and_expect_pass(plan);
  }
}

// The second holder receives the first one's totals after its last checkpoint.
TEST(GatewayCountersTest, SecondHoldersTotalsDoNotRepeatThoseOfTheFirst) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_pause, 2s, 1600ms);
  add_fault(plan, FaultKind::ledger_stop, 3550ms, 3650ms);
  add_fault(plan, FaultKind::gateway_pause, 5500ms, 5s).gateway_index = 1;
  run_and_expect_pass(plan);
}

// The shard returns to gateway 0 by a handover before the second holder reports its totals.
TEST(GatewayCountersTest, TotalsOfTwoEarlierHoldersAddUpAfterAHandover) {
  SimulationPlan plan = make_test_plan(3, 1, 20s);
  plan.scenario.servers.gateway_count = 3;
  add_fault(plan, FaultKind::gateway_partition, 2s, 5s);
  add_fault(plan, FaultKind::gateway_partition, 5s, 10s).gateway_index = 2;
  run_and_expect_pass(plan);
}

// The second holder receives the first one's totals, and crashes before its next checkpoint.
TEST(GatewayCountersTest, WitnessesReturnTotalsToEachLaterHolder) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_partition, 2s, 4s);
  add_fault(plan, FaultKind::gateway_crash, 3500ms, 50ms).gateway_index = 1;
  Fault& link_fault = add_fault(plan, FaultKind::gateway_partition, 6600ms, 2s);
  link_fault.gateway_index = 1;
  link_fault.peers = PartitionPeers::core;
  run_and_expect_pass(plan);
}

TEST(GatewayCountersTest, ReplacedHolderRepeatsItsTotalsToRestartedWitnesses) {
  SimulationPlan plan = make_test_plan(3, 1, 14s);
  add_fault(plan, FaultKind::gateway_partition, 2s, 700ms);
  add_fault(plan, FaultKind::server_crash, 3800ms, 500ms, {0, 1, 2});
  run_and_expect_pass(plan);
}

// The first handover never arrives. Its sender counts the forwarded packets when it receives the second.
TEST(GatewayCountersTest, ReplacedHolderDoesNotReportItsSuccessorsTotalsAsItsOwn) {
  for (Duration duration = 600ms; duration <= 1500ms; duration += 300ms) {
    SCOPED_TRACE(duration / 1ms);
    SimulationPlan plan = make_test_plan(3, 1, 10s);
    Fault& fault = add_fault(plan, FaultKind::port_block, 3030ms, duration);
    fault.filter_scope = FilterScope::fabric;
    fault.direction = FaultDirection::inbound;
    fault.drop_rule.ports = {get_trunk_address(0).port};
    Simulation simulation(plan);
    simulation.run_until(3030ms + duration);
    simulation.get_group().gateways[1].start_shutdown();
    finish_and_expect_pass(simulation);
  }
}

// Neither the owner nor the site survives, so only the paused holder knows the session's last upstream packets.
TEST(GatewayCountersTest, ReplacedHolderReportsTheUpstreamPacketsOfAnEndedSession) {
  for (const Duration power_loss_duration : {100ms, 6000ms}) {
    SCOPED_TRACE(power_loss_duration / 1ms);
    SimulationPlan plan = make_test_plan(3, 1, 14s);
    prefer_first_server(plan);
    add_fault(plan, FaultKind::gateway_pause, 2300ms, 2s);
    add_fault(plan, FaultKind::site_power_loss, 2310ms, power_loss_duration);
    add_fault(plan, FaultKind::server_crash, 2320ms, 3s, {0});
    run_and_expect_pass(plan);
  }
}

// The holder hands the shard to a standby that has just crashed, and then acquires it again.
TEST(OwnShardRecoveryTest, LosesNoUpstreamPacket) {
  SimulationPlan plan = make_test_plan(3, 1, 14s);
  prefer_first_server(plan);
  add_partition(plan, 4s, 1600ms, {0, 1}, PartitionPeers::core, FaultDirection::outbound);
  add_fault(plan, FaultKind::gateway_crash, 4200ms, 4s).gateway_index = 1;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["traffic"]["up"]["delivered_packets"], report["traffic"]["up"]["offered_packets"]);
}

// The standby is cut off between its commit and the end of the previous lease, and a third gateway replaces it.
TEST(CutOffSuccessorTest, LeavesTheRouteToItsOwnSuccessor) {
  for (Duration start = 2448ms; start <= 2464ms; start += 4ms) {
    SCOPED_TRACE(start / 1ms);
    SimulationPlan plan = make_test_plan(3, 1, 10s);
    plan.scenario.servers.gateway_count = 3;
    add_fault(plan, FaultKind::gateway_crash, 2s, 6s);
    add_fault(plan, FaultKind::gateway_partition, start, 5s).gateway_index = 2;
    run_and_expect_pass(plan);
  }
}

TEST(GatewayCountersTest, NewSessionKeepsTheOwnersCopyForTheGatewaysSuccessor) {
  SimulationPlan plan = make_single_site_plan();
  plan.scenario.traffic.rate_mbps[Direction::up] = 2;
  add_fault(plan, FaultKind::site_power_loss, 3990ms, 20ms);
  add_fault(plan, FaultKind::gateway_pause, 4s, 3s);
  run_and_expect_pass(plan);
}

TEST(OutageStartTest, PrecedesTheCrashAlthoughTheStandbyReadItsHeartbeatLate) {
  for (const Duration crash_time : {2020ms, 2045ms, 2070ms}) {
    SCOPED_TRACE(crash_time / 1ms);
    SimulationPlan plan = make_single_site_plan();
    add_fault(plan, FaultKind::gateway_pause, crash_time - 55ms, 130ms).gateway_index = 1;
    add_fault(plan, FaultKind::gateway_crash, crash_time, 3s);
    run_and_expect_pass(plan);
  }
}

// The core already sends the packets to the standby, which waits for the end of the previous lease.
TEST(OutageStartTest, PrecedesALinkFailureDuringTheTakeover) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_crash, 2s, 3s);
  Fault& fault = add_fault(plan, FaultKind::gateway_partition, 2460ms, 250ms);
  fault.gateway_index = 1;
  fault.peers = PartitionPeers::core;
  run_and_expect_pass(plan);
}

// The holder loses its core link and hands the shard over. The second partition delays that record.
TEST(OutageStartTest, PrecedesTheFailureAlthoughTheHandoverArrivesLate) {
  for (Duration start = 2000ms; start <= 2300ms; start += 25ms) {
    SCOPED_TRACE(start / 1ms);
    SimulationPlan plan = make_single_site_plan();
    plan.scenario.duration = 7s;
    add_fault(plan, FaultKind::gateway_partition, 2s, 2s).peers = PartitionPeers::core;
    plan.disturbances.push_back(
        {DisturbanceKind::one_way_partition, start, 150ms, get_gateway_host(0), get_gateway_host(1)});
    run_and_expect_pass(plan);
  }
}

// The witnesses hear the holder until its crash.
TEST(OutageStartTest, CoversThePacketsInAStalledTrunk) {
  SimulationPlan plan = make_single_site_plan();
  Fault& mismatch = add_fault(plan, FaultKind::fabric_mtu_mismatch, 2s, 500ms);
  mismatch.filter_scope = FilterScope::fabric;
  mismatch.drop_rule.mtu_bytes = 1280;
  add_fault(plan, FaultKind::gateway_crash, 2300ms, 3s);
  run_and_expect_pass(plan);
}

// Upstream packets request probes between two rounds.
TEST(OutageEndTest, FollowsTheReturnOfTheCoreLink) {
  for (Duration duration = 55ms; duration < 80ms; duration += 6ms) {
    SCOPED_TRACE(duration / 1ms);
    SimulationPlan plan = make_single_site_plan();
    plan.scenario.traffic.rate_mbps[Direction::up] = 2;
    add_fault(plan, FaultKind::gateway_partition, 2s, duration).peers = PartitionPeers::core;
    run_and_expect_pass(plan);
  }
}

TEST(OutageStartTest, CoversWhatACrashedHolderCouldNotSendToAnyServer) {
  SimulationPlan plan = make_single_site_plan();
  add_fault(plan, FaultKind::gateway_partition, 2s, 3s).peers = PartitionPeers::servers;
  add_fault(plan, FaultKind::gateway_crash, 2200ms, 3s);
  run_and_expect_pass(plan);
}

// The known issues of docs/known-issues.md in which no process survives that has counted the packets.
class UncountedLossTest : public testing::Test {
 protected:
  SimulationPlan plan = make_single_site_plan();
};

// The core stays with the standby after the holder's pause, because the holder has no lease.
TEST_F(UncountedLossTest, StandbyAndEveryServerCrash) {
  plan.scenario.servers.count = 2;
  add_fault(plan, FaultKind::gateway_pause, 2s, 1s);
  add_fault(plan, FaultKind::server_crash, 2200ms, 4s, {0});
  add_fault(plan, FaultKind::server_crash, 4500ms, 1700ms, {1});
  add_fault(plan, FaultKind::gateway_crash, 4600ms, 20ms).gateway_index = 1;
  Simulation simulation(plan);
  finish_and_expect_pass(simulation);
}

// The new process has no role in the shard, so only its predecessor has known the subscriber's address.
TEST_F(UncountedLossTest, LateRouterSendsToARestartedGateway) {
  plan.is_crash_announced = true;
  plan.scenario.servers.gateway_count = 3;
  plan.disturbances.push_back(
      {.kind = DisturbanceKind::route_delay, .start = 1s, .duration = 6s, .route_delay = 700ms});
  add_fault(plan, FaultKind::gateway_crash, 2500ms, 10ms);
  run_and_expect_pass(plan);
}

TEST_F(UncountedLossTest, StandbyExitsWhileCutOff) {
  plan.scenario.duration = 22s;
  Fault& partition = add_fault(plan, FaultKind::gateway_partition, 2s, 14s);
  partition.gateway_index = 1;
  partition.direction = FaultDirection::outbound;
  add_fault(plan, FaultKind::gateway_partition, 2020ms, 2s).peers = PartitionPeers::core;
  Simulation simulation(plan);
  VirtualGateway& standby = simulation.get_group().gateways[1];
  simulation.run_until(2600ms);
  standby.start_shutdown();
  simulation.run_until(2700ms + Gateway::shutdown_timeout);
  ASSERT_TRUE(standby.is_finished());
  standby.set_running(false);
  standby.set_running(true);
  finish_and_expect_pass(simulation);
}

// Only the router has seen those packets, and every other one is counted.
TEST_F(UncountedLossTest, CoreLinkFailsBetweenTwoProbes) {
  for (const Duration start : {2000ms, 3008ms, 4016ms})
    add_fault(plan, FaultKind::gateway_partition, start, 4ms).peers = PartitionPeers::core;
  Simulation simulation(plan);
  uint64_t dropped_count = 0;
  simulation.set_event_observer([&](const Event& event) {
    if (const auto* routed = std::get_if<PacketRouted>(&event.data)) dropped_count += routed->has_arrived == 0 ? 1 : 0;
  });
  const Report down = finish_and_expect_pass(simulation)["traffic"]["down"];
  EXPECT_GT(dropped_count, 0);
  EXPECT_EQ(down["offered_packets"], down["delivered_packets"].get<uint64_t>() + dropped_count);
  EXPECT_EQ(down["lost_packets"], 0);
}

class OneWayPartitionTest : public testing::TestWithParam<std::tuple<PartitionPeers, FaultDirection>> {};

TEST_P(OneWayPartitionTest, StallsTheShardLikeAnyGatewayFaultAndCountsTheLoss) {
  SimulationPlan plan = make_single_site_plan();
  Fault& fault = add_fault(plan, FaultKind::gateway_partition, 2s, 5s);
  std::tie(fault.peers, fault.direction) = GetParam();
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_GE(count_declared_packets(read_counters_at_home(simulation)), count_missing_packets(report));
  EXPECT_EQ(report["stall_ms"]["gateway_faulted"]["count"], 1);
  EXPECT_LT(report["stall_ms"]["gateway_faulted"]["max"], 1000);
}

INSTANTIATE_TEST_SUITE_P(Partitions, OneWayPartitionTest,
                         testing::Combine(testing::Values(PartitionPeers::all, PartitionPeers::servers),
                                          testing::Values(FaultDirection::inbound, FaultDirection::outbound)));

}  // namespace
}  // namespace stackbond::lab
