// A fault interrupts a handover or a takeover. The checker compares the counters and the listed outages with the packets' fate.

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
  add_fault(plan, FaultKind::gateway_crash, 2360ms, 3s).gateway_index = 1;
  run_and_expect_pass(plan);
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

// The owner's copy is from gateway 0, and has more packets than the replica of gateway 2.
TEST(InterruptedTakeoverTest, CountsThePacketsOfAHolderThatStartedNoTerm) {
  for (Duration pause_time = 2450ms; pause_time <= 2510ms; pause_time += 20ms) {
    SCOPED_TRACE(pause_time / 1ms);
    SimulationPlan plan = make_test_plan(3, 1, 12s);
    plan.scenario.servers.gateway_count = 3;
    add_fault(plan, FaultKind::gateway_crash, 2s, 1400ms);
    add_fault(plan, FaultKind::gateway_pause, pause_time, 2s).gateway_index = 2;
    run_and_expect_pass(plan);
  }
}

}  // namespace
}  // namespace stackbond::lab
