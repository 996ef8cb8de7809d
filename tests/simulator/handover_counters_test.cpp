// A fault interrupts a handover or a takeover. The checker compares the counters and the listed outages with the
// packets' fate.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Gateway 0 is cut off from the servers, and hands its shard to gateway 1 at 2.3 s.
class HandoverCountersTest : public testing::Test {
 protected:
  HandoverCountersTest() { add_fault(plan, FaultKind::gateway_partition, 2s, 400ms).peers = PartitionPeers::servers; }

  SimulationPlan plan = make_test_plan(3, 1, 12s);
};

TEST_F(HandoverCountersTest, SuccessorCrashesBeforeItConfirmsTheForwardedPackets) {
  plan.is_crash_announced = true;
  Fault& crash = add_fault(plan, FaultKind::gateway_crash, 2350ms, 5ms);
  for (crash.gateway_index = 1; crash.start <= 2470ms; crash.start += 30ms) {
    SCOPED_TRACE(crash.start / 1ms);
    run_and_expect_pass(plan);
  }
}

TEST_F(HandoverCountersTest, PausedSuccessorReadsTheForwardedPacketsAfterItsReplacement) {
  add_fault(plan, FaultKind::gateway_pause, 2340ms, 3s).gateway_index = 1;
  run_and_expect_pass(plan);
}

TEST_F(HandoverCountersTest, SuccessorAbortsAfterATakeover) {
  // Gateway 2 is then the successor.
  plan.scenario.servers.gateway_count = 3;
  add_fault(plan, FaultKind::ledger_stop, 2250ms, 1300ms);
  Fault& partition = add_fault(plan, FaultKind::gateway_partition, 2520ms, 2800ms);
  partition.gateway_index = 2;
  partition.peers = PartitionPeers::servers;
  run_and_expect_pass(plan);
}

TEST_F(HandoverCountersTest, CoreLinkOfTheSuccessorFailsJustBeforeItServes) {
  plan.scenario.faults.clear();
  add_fault(plan, FaultKind::gateway_partition, 2s, 640ms).peers = PartitionPeers::core;
  Fault& partition = add_fault(plan, FaultKind::gateway_partition, 2270ms, 1600ms);
  partition.gateway_index = 1;
  partition.peers = PartitionPeers::core;
  run_and_expect_pass(plan);
}

TEST(InterruptedDrainTest, ListsACoreLinkFailureDuringTheHandover) {
  for (Duration failure_time = 2000ms; failure_time <= 2120ms; failure_time += 20ms) {
    SCOPED_TRACE(failure_time / 1ms);
    SimulationPlan plan = make_test_plan(3, 1, 6s);
    add_fault(plan, FaultKind::gateway_partition, failure_time, 100ms).peers = PartitionPeers::core;
    Simulation simulation(plan);
    simulation.run_until(2s);
    simulation.get_group().gateways[0].start_shutdown();
    finish_and_expect_pass(simulation);
  }
}

// The owner's copy is from gateway 0, and has more packets than the replica of gateway 1.
TEST(InterruptedTakeoverTest, CountsThePacketsOfAHolderThatStartedNoTerm) {
  SimulationPlan plan = make_test_plan(3, 1, 12s);
  add_fault(plan, FaultKind::gateway_crash, 2300ms, 2900ms);
  Fault& partition = add_fault(plan, FaultKind::gateway_partition, 2790ms, 3700ms);
  partition.gateway_index = 1;
  partition.peers = PartitionPeers::servers;
  partition.direction = FaultDirection::outbound;
  Simulation simulation(plan);
  const auto offered_count = finish_and_expect_pass(simulation)["traffic"]["down"]["offered_packets"].get<uint64_t>();
  const auto response = simulation.query_process(get_gateway_host(0), std::array{size_t{0}});
  const management::DirectionCounters down = response.value_or(management::Response()).bundle_counters().at(0).down();
  // The core sends this many packets to the crashed gateway until BFD's timeout.
  constexpr uint64_t max_uncounted_count = 11;
  EXPECT_GE(down.delivered_packets() + down.lost_packets() + down.queue_dropped_packets(),
            offered_count - max_uncounted_count);
}

// Gateway 0 queues packets without a lease, hands the shard to gateway 2, which cannot commit, and is replaced.
TEST(InterruptedTakeoverTest, CountsTheQueueOfAForwardingGatewayOnce) {
  for (uint64_t seed = 5; seed <= 7; ++seed) {
    SCOPED_TRACE(seed);
    SimulationPlan plan = make_test_plan(6, 1, 12s);
    plan.scenario.seed = seed;
    plan.scenario.servers.gateway_count = 3;
    plan.disturbances.push_back({.kind = DisturbanceKind::fabric_degradation,
                                 .start = 1630ms,
                                 .duration = 5700ms,
                                 .host = get_gateway_host(0),
                                 .degradation = {500ms, 0.14, 0.3}});
    Fault& block = add_fault(plan, FaultKind::port_block, 1650ms, 5800ms);
    block.gateway_index = 2;
    block.filter_scope = FilterScope::gateway;
    block.drop_rule.ports = {2379, 2380};
    EXPECT_EQ(Simulation(plan).finish()["violations"]["overcounted_loss"], 0);
  }
}

TEST(LateRouteTest, ShardStopsMovingIfOneGatewaysRoutesAreLate) {
  SimulationPlan plan = make_test_plan(3, 1, 40s);
  plan.scenario.traffic.interactive_interval = 200ms;
  plan.scenario.servers.gateway_count = 3;
  plan.is_lossless = true;
  const FabricHost host = get_gateway_host(0);
  plan.disturbances = {{.kind = DisturbanceKind::gateway_drain, .start = 1s, .duration = 1s, .host = host},
                       {.kind = DisturbanceKind::route_delay,
                        .duration = 100s,
                        .core_scope = {.gateway_index = 0},
                        .route_delay = 1600ms}};
  Simulation simulation(plan);
  simulation.run_until(20s);
  const ledger::ShardRecord record = read_first_shard(simulation);
  EXPECT_EQ(record.holder_id(), 1);
  finish_and_expect_pass(simulation);
  EXPECT_EQ(read_first_shard(simulation).tenure(), record.tenure());
}

}  // namespace
}  // namespace stackbond::lab
