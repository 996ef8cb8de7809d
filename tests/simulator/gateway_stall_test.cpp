#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// The owner keeps receiving while the gateways are paused, so the site has a long numbered backlog when the trunk
// closes. The next term resends it over both channels, and the fast one then delivers a fraction of its measured rate.
TEST(GatewayStallTest, ResentBacklogSurvivesASlowdownOfTheFastChannel) {
  SimulationPlan plan = make_test_plan(3, 1, 16s);
  plan.scenario.profiles[cellular_profile].delay = geostationary_delay;
  plan.scenario.traffic.rate_mbps[Direction::up] = 4;
  for (const size_t index : {0, 1}) add_fault(plan, FaultKind::gateway_pause, 5s, 2s).gateway_index = index;
  Fault& slowdown = add_fault(plan, FaultKind::channel_slowdown, 7500ms, 3s);
  slowdown.profile_index = dsl_profile;
  slowdown.rate_percent = 10;
  const Report report = run_and_expect_pass(plan);
  EXPECT_GT(report["traffic"]["up"]["delivered_packets"], 3000);
  EXPECT_EQ(report["traffic"]["up"]["lost_packets"], 0);
}

// A restarted server cannot vote before it has read the ledger, so the lease needs the standby.
// The restarted server cannot vote, so the lease needs both others.
TEST(PausedWitnessTest, RestoresTheLeaseInALedgerOutage) {
  SimulationPlan plan = make_test_plan(3, 1, 14s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::ledger_stop, 2s, 9s);
  add_fault(plan, FaultKind::server_crash, 3s, 5ms, {1});
  add_fault(plan, FaultKind::gateway_crash, 3s, 8s).gateway_index = 1;
  add_fault(plan, FaultKind::server_pause, 4s, 1300ms, {2});
  EXPECT_LT(run_and_expect_pass(plan)["longest_stall_ms"], 3000);
}

}  // namespace
}  // namespace stackbond::lab
