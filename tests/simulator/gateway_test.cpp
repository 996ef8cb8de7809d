#include "ledger/keys.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Sites 0 and 2 belong to the shard of gateway 0, and sites 1 and 3 to that of gateway 1.
class ShardTest : public testing::Test {
 protected:
  static management::Response read_first_holder(Simulation& simulation) {
    const FabricHost host = get_gateway_host(read_first_shard(simulation).holder_id() - 1);
    return simulation.query_process(host, std::array<size_t, 4>{0, 1, 2, 3}).value_or(management::Response());
  }

  static management::BundleCounters read_first_site(Simulation& simulation) {
    return read_first_holder(simulation).bundle_counters().at(0);
  }

  // Gateway 0 has handed its shard over, and the successor has not committed.
  static bool is_forwarding(Simulation& simulation) {
    const auto response = simulation.query_process(get_gateway_host(0)).value_or(management::Response());
    return response.has_gateway() && response.gateway().shards().empty();
  }

  static uint64_t count_dropped_packets(Simulation& simulation) {
    const management::Response response = read_first_holder(simulation);
    uint64_t count = 0;
    for (const management::BundleCounters& counters : response.bundle_counters()) {
      count += counters.down().queue_dropped_packets() + counters.down().lost_packets();
    }
    return count;
  }

  static void expect_no_loss(const Report& report) {
    EXPECT_EQ(report["delivery_ratio"]["down"], 1);
    EXPECT_EQ(report["delivery_ratio"]["up"], 1);
    EXPECT_EQ(report["unconfirmed_packets"], 0);
  }

  SimulationPlan plan = make_test_plan(3, 4, 12s);
};

class GatewayFaultTest : public ShardTest, public testing::WithParamInterface<std::pair<FaultKind, PartitionPeers>> {};

TEST_P(GatewayFaultTest, StandbyTakesOverAndTheShardReturns) {
  add_fault(plan, GetParam().first, 2s, 3s).peers = GetParam().second;
  Simulation simulation(plan);
  simulation.run_until(4s);
  EXPECT_EQ(read_first_shard(simulation).holder_id(), 2);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(read_first_shard(simulation).holder_id(), 1);
  EXPECT_EQ(report["stall_ms"]["gateway_faulted"]["count"], 2);
  EXPECT_LT(report["stall_ms"]["gateway_faulted"]["max"], 1000);
  EXPECT_LT(report["stall_ms"]["unaffected"]["max"], 100);
  // The owners stop sending to the silent gateway, so two sites lose less than 100 ms of their 50 packets a second.
  EXPECT_LT(report["traffic"]["up"]["lost_packets"], 10);
  EXPECT_EQ(report["sites"]["owner_changes"], 0);
  EXPECT_EQ(report["sites"]["unchecked"], 0);
}

INSTANTIATE_TEST_SUITE_P(Faults, GatewayFaultTest,
                         testing::Values(std::pair{FaultKind::gateway_crash, PartitionPeers::all},
                                         std::pair{FaultKind::gateway_pause, PartitionPeers::all},
                                         std::pair{FaultKind::gateway_partition, PartitionPeers::all},
                                         std::pair{FaultKind::gateway_partition, PartitionPeers::servers}));

TEST_F(ShardTest, CountersSurviveTheGatewayAndTheOwnerTogether) {
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_crash, 5s, std::nullopt, {0});
  add_fault(plan, FaultKind::gateway_crash, 5s, std::nullopt);
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_LT(report["orphan_stall_ms"]["max"], 1500);
  const management::BundleCounters counters = read_first_site(simulation);
  EXPECT_EQ(counters.gateway_failovers(), 1);
  // 50 packets of 200 bytes a second, for 12 s less the stall and the replica's age.
  EXPECT_GT(counters.up().delivered_bytes(), 100'000);
  EXPECT_GT(counters.down().delivered_bytes(), 100'000);
}

TEST_F(ShardTest, CountersOfABundleWithoutOwnerSurviveTheOnlyGateway) {
  plan.scenario.servers.gateway_count = 1;
  plan.configure_server = [](ServerOptions& options) { options.idle_timeout = 2s; };
  add_fault(plan, FaultKind::site_power_loss, 2s, std::nullopt);
  add_fault(plan, FaultKind::gateway_crash, 10s, 500ms);
  Simulation simulation(plan);
  simulation.run_until(9900ms);
  ASSERT_EQ(simulation.get_group().read_bundle_record(0).owner_id(), 0);
  const management::BundleCounters before = read_first_site(simulation);
  finish_and_expect_pass(simulation);
  const management::BundleCounters after = read_first_site(simulation);
  EXPECT_GT(before.up().delivered_bytes(), 0);
  EXPECT_EQ(after.up().delivered_bytes(), before.up().delivered_bytes());
  EXPECT_EQ(after.down().delivered_bytes(), before.down().delivered_bytes());
  EXPECT_EQ(after.down().lost_packets(), before.down().lost_packets());
}

TEST_F(ShardTest, CountsWhatTheKernelDropsAtAPausedGateway) {
  plan.scenario.servers.gateway_count = 1;
  add_fault(plan, FaultKind::gateway_pause, 2s, 1s);
  freeze_routes(plan, 2s, 1100ms);
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  const management::BundleCounters counters = read_first_site(simulation);
  const Report& down = report["traffic"]["down"];
  EXPECT_GT(count_dropped_packets(simulation), 100);
  EXPECT_EQ(count_dropped_packets(simulation),
            down["offered_packets"].get<uint64_t>() - down["delivered_packets"].get<uint64_t>());
  EXPECT_EQ(counters.gateway_failovers(), 0);
}

// Gateway 1 is paused after its takeover has applied and before it has read the result.
TEST_F(ShardTest, CountsWhatTheKernelDropsAtAPausedSuccessor) {
  add_fault(plan, FaultKind::gateway_crash, 2s, 6s);
  Duration commit_time = 2s;
  {
    Simulation simulation(plan);
    simulation.run_until(commit_time);
    while (read_first_shard(simulation).holder_id() == 1 && commit_time < 3s) simulation.run_until(commit_time += 50us);
  }
  add_fault(plan, FaultKind::gateway_pause, commit_time, 3s).gateway_index = 1;
  freeze_routes(plan, commit_time, 3100ms);
  Simulation simulation(plan);
  finish_and_expect_pass(simulation);
  EXPECT_GT(count_dropped_packets(simulation), 100);
}

// Gateway 0 has handed over its shard, and the ledger delays the successor's commit.
TEST_F(ShardTest, CountsWhatTheKernelDropsAtAPausedGatewayThatForwards) {
  add_fault(plan, FaultKind::gateway_partition, 2s, 600ms).peers = PartitionPeers::servers;
  add_fault(plan, FaultKind::ledger_stop, 2200ms, 4s);
  add_fault(plan, FaultKind::gateway_pause, 3s, 2s);
  plan.scenario.duration = 15s;
  Simulation simulation(plan);
  simulation.run_until(2900ms);
  ASSERT_TRUE(is_forwarding(simulation));
  const Report down = finish_and_expect_pass(simulation)["traffic"]["down"];
  EXPECT_GT(count_dropped_packets(simulation), 100);
  EXPECT_GE(count_dropped_packets(simulation),
            down["offered_packets"].get<uint64_t>() - down["delivered_packets"].get<uint64_t>());
  // The successor aborts the handover, and takes the shard over when the ledger returns.
  EXPECT_EQ(read_first_site(simulation).gateway_failovers(), 1);
}

TEST_F(ShardTest, RestartOfEveryGatewayLosesNothing) {
  add_fault(plan, FaultKind::rolling_restart, 1s, std::nullopt, {0}).restarts_gateways = true;
  plan.scenario.duration = 20s;
  Simulation simulation(plan);
  const Report report = finish_and_expect_pass(simulation);
  expect_no_loss(report);
  EXPECT_EQ(simulation.get_group().gateways[1].get_start_count(), 2);
  const management::BundleCounters counters = read_first_site(simulation);
  EXPECT_EQ(counters.up().delivered_bytes(), 200 * counters.up().delivered_packets());
  EXPECT_EQ(counters.down().delivered_bytes(), 200 * counters.down().delivered_packets());
  EXPECT_EQ(counters.gateway_failovers(), 0);
}

// The outage outlasts Gateway::shutdown_timeout.
TEST_F(ShardTest, ShutdownOfAHolderWaitsForALedgerQuorum) {
  add_fault(plan, FaultKind::ledger_stop, 1s, 14s);
  plan.scenario.duration = 20s;
  Simulation simulation(plan);
  simulation.run_until(3s);
  VirtualGateway& gateway = simulation.get_group().gateways[0];
  gateway.start_shutdown();
  simulation.run_until(14900ms);
  EXPECT_FALSE(gateway.is_finished());
  simulation.run_until(17s);
  EXPECT_TRUE(gateway.is_finished());
  EXPECT_EQ(read_first_shard(simulation).source(), ledger::ShardRecord::HANDOVER);
  expect_no_loss(finish_and_expect_pass(simulation));
}

// Gateway 1 takes both shards during the crash, and gateway 0 has not received its own back when the outage starts.
TEST_F(ShardTest, ShutdownOfAStandbyWaitsForALedgerQuorum) {
  add_fault(plan, FaultKind::gateway_crash, 1s, 1s);
  add_fault(plan, FaultKind::ledger_stop, 3s, 14s);
  plan.scenario.duration = 20s;
  Simulation simulation(plan);
  simulation.run_until(4s);
  ASSERT_EQ(read_first_shard(simulation).standby_id(), 1);
  VirtualGateway& gateway = simulation.get_group().gateways[0];
  gateway.start_shutdown();
  simulation.run_until(16900ms);
  EXPECT_FALSE(gateway.is_finished());
  simulation.run_until(19s);
  EXPECT_TRUE(gateway.is_finished());
  finish_and_expect_pass(simulation);
}

// The holder has lost the ledger too, so it cannot remove the standby from the shard's record.
TEST_F(ShardTest, DrainingStandbyReplacesAHolderThatIsCutOffFromTheServers) {
  add_fault(plan, FaultKind::gateway_partition, 2s, 6s).peers = PartitionPeers::servers;
  Simulation simulation(plan);
  simulation.run_until(2100ms);
  simulation.get_group().infrastructure.ledger.apply_transaction({.writes = {{make_drain_key(GatewayId{2}), ""}}});
  simulation.run_until(3s);
  EXPECT_EQ(read_first_shard(simulation).holder_id(), 2);
  EXPECT_LT(finish_and_expect_pass(simulation)["stall_ms"]["gateway_faulted"]["max"], 1000);
}

TEST_F(ShardTest, ShutdownOfAllGatewaysNeedsNoLedgerQuorum) {
  add_fault(plan, FaultKind::ledger_stop, 1s, std::nullopt);
  plan.scenario.duration = 20s;
  Simulation simulation(plan);
  simulation.run_until(3s);
  for (VirtualGateway& gateway : simulation.get_group().gateways) gateway.start_shutdown();
  simulation.run_until(4s + Gateway::shutdown_timeout);
  for (const VirtualGateway& gateway : simulation.get_group().gateways) EXPECT_TRUE(gateway.is_finished());
}

// Gateway 0 finds no standby and stops reading packets. Gateway 1 returns before that process has ended.
TEST_F(ShardTest, StoppingGatewayDoesNotHandOverIncompleteCounters) {
  add_fault(plan, FaultKind::gateway_crash, 1s, 4s).gateway_index = 1;
  Simulation simulation(plan);
  simulation.run_until(3s);
  VirtualGateway& gateway = simulation.get_group().gateways[0];
  gateway.start_shutdown();
  simulation.run_until(6500ms);
  EXPECT_EQ(read_first_shard(simulation).holder_id(), 2);
  EXPECT_EQ(read_first_shard(simulation).source(), ledger::ShardRecord::LEDGER);
  gateway.set_running(false);
  gateway.set_running(true);
  simulation.run_until(9s);
  EXPECT_EQ(read_first_site(simulation).gateway_failovers(), 1);
}

// Gateway 0 hands over its shard just after the quorum is lost, and forwards to gateway 1 until that crashes. The
// successor's commit applies only when the ledger returns.
TEST_F(ShardTest, CrashOfASuccessorBeforeItsCommitIsDeclaredAsAFailover) {
  add_fault(plan, FaultKind::gateway_partition, 2s, 500ms).peers = PartitionPeers::servers;
  add_fault(plan, FaultKind::ledger_stop, 2200ms, 5s);
  add_fault(plan, FaultKind::gateway_crash, 3500ms, 2s).gateway_index = 1;
  plan.scenario.duration = 16s;
  Simulation simulation(plan);
  finish_and_expect_pass(simulation);
  EXPECT_GT(read_first_site(simulation).gateway_failovers(), 0);
}

// The parameter is the interval between two downstream packets of a site.
class DelayedHandoverTest : public ShardTest, public testing::WithParamInterface<Duration> {
 protected:
  // The ledger stops just before gateway 0 hands over its shard.
  void stop_ledger_before_handover(Duration outage_duration) {
    plan.scenario.traffic.interactive_interval = GetParam();
    plan.scenario.groups[0].count = 1;
    plan.scenario.duration = 30s;
    add_fault(plan, FaultKind::gateway_partition, 2s, 600ms).peers = PartitionPeers::servers;
    add_fault(plan, FaultKind::ledger_stop, 2200ms, outage_duration);
  }
};

TEST_P(DelayedHandoverTest, ForwardingLastsUntilTheSuccessorHasCommitted) {
  stop_ledger_before_handover(1700ms);
  Simulation simulation(plan);
  simulation.run_until(5s);
  ASSERT_EQ(read_first_shard(simulation).source(), ledger::ShardRecord::HANDOVER);
  finish_and_expect_pass(simulation);
  EXPECT_EQ(read_first_site(simulation).gateway_failovers(), 0);
}

TEST_P(DelayedHandoverTest, HolderResumesDuringALongOutageOfTheLedger) {
  stop_ledger_before_handover(20s);
  Simulation simulation(plan);
  simulation.run_until(3s);
  EXPECT_TRUE(is_forwarding(simulation));
  simulation.run_until(10s);
  EXPECT_FALSE(is_forwarding(simulation));
  const Report report = finish_and_expect_pass(simulation);
  // A stall until the ledger returns would lose two thirds.
  EXPECT_GT(report["delivery_ratio"]["down"], 0.8);
  EXPECT_LE(read_first_site(simulation).gateway_failovers(), 1);
}

INSTANTIATE_TEST_SUITE_P(Intervals, DelayedHandoverTest, testing::Values(100ms, 4s));

// TCP transmits no new data after its retransmission timeout, so the sparse downstream flow does not reach the owner.
TEST_F(ShardTest, OwnerResignsIfOnlyItsPacketsToTheGatewayAreLost) {
  prefer_first_server(plan);
  plan.scenario.groups[0].count = 1;
  plan.scenario.traffic.interactive_interval = 400ms;
  add_partition(plan, 2s, std::nullopt, {0}, PartitionPeers::core, FaultDirection::outbound);
  EXPECT_LT(run_and_expect_pass(plan)["orphan_stall_ms"]["max"], 2000);
}

// A key change returns the queue of an overloaded site to the gateway, which holds it while the owner waits for the
// site.
TEST_F(ShardTest, CountsThePacketsThatACrashedGatewayHeld) {
  prefer_first_server(plan);
  for (ChannelProfile& profile : plan.scenario.profiles) {
    profile.rate_mbps.down = 0.5;
    profile.delay = geostationary_delay;
  }
  plan.scenario.traffic.rate_mbps.down = 1.2;
  plan.scenario.traffic.site_cap_percent = 300;
  plan.scenario.duration = 8s;
  plan.scenario.groups[0].count = 1;
  plan.configure_server = [](ServerOptions& options) { options.max_term_datagram_count = 100; };
  for (Duration start = 3300ms; start < 3900ms; start += 50ms) {
    SCOPED_TRACE(to_milliseconds(start));
    SimulationPlan faulted_plan = plan;
    add_fault(faulted_plan, FaultKind::gateway_crash, start, std::nullopt);
    run_and_expect_pass(faulted_plan);
  }
}

// The standby loses the holder and the ledger together, and only the holder returns. The bundles have no owner from 3
// s.
TEST_F(ShardTest, StandbyThatWasCutOffReplicatesAgainDuringALedgerOutage) {
  prefer_first_server(plan);
  add_fault(plan, FaultKind::ledger_stop, 1s, 7s);
  add_fault(plan, FaultKind::gateway_partition, 1s, 1s).gateway_index = 1;
  add_fault(plan, FaultKind::server_crash, 3s, std::nullopt, {0});
  add_fault(plan, FaultKind::gateway_crash, 7s, std::nullopt);
  run_and_expect_pass(plan);
}

// The owner has returned its queue to the gateway and waits for a silent site. Only the ledger's copy survives.
TEST_F(ShardTest, CheckpointCountsThePacketsThatTheOnlyGatewayHeld) {
  prefer_first_server(plan);
  plan.scenario.servers.gateway_count = 1;
  add_blackhole(plan, 2s, 6s);
  add_fault(plan, FaultKind::server_drain, 4s, std::nullopt, {0});
  add_fault(plan, FaultKind::server_crash, 5500ms, std::nullopt, {0});
  add_fault(plan, FaultKind::gateway_crash, 5500ms, 1s);
  Simulation simulation(plan);
  finish_and_expect_pass(simulation);
  // The hold had the 50 packets per second from the blackhole until the last checkpoint.
  EXPECT_GT(read_first_site(simulation).down().lost_packets_by_reason().at("unconfirmed"), 125);
}

TEST_F(ShardTest, LeaseNeedsNoLedger) {
  add_fault(plan, FaultKind::ledger_stop, 2s, 8s);
  expect_no_loss(run_and_expect_pass(plan));
}

// The holder resumes around the standby's commit, and may renew its lease before the servers read that.
TEST_F(ShardTest, PauseThatEndsDuringTheTakeoverStallsForUnderOneSecondAndKeepsTheHeldPackets) {
  plan.scenario.duration = 5s;
  Fault& fault = add_fault(plan, FaultKind::gateway_pause, 2s, 0s);
  for (Duration duration = 440ms; duration <= 520ms; duration += 1ms) {
    SCOPED_TRACE(testing::Message() << "pause_ms " << duration / 1ms);
    fault.duration = duration;
    const Report report = run_and_expect_pass(plan);
    EXPECT_LT(report["stall_ms"]["gateway_faulted"]["max"], 800);
    EXPECT_LT(report["traffic"]["up"]["lost_packets"], 10);
  }
}

TEST_F(ShardTest, ShortPauseMovesNothingAndLosesNothing) {
  add_fault(plan, FaultKind::gateway_pause, 2s, 300ms);
  expect_no_loss(run_and_expect_pass(plan));
}

}  // namespace
}  // namespace stackbond::lab
