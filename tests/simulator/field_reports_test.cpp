// The faults reported against other bonding software that need a group of servers. docs/bonding.md lists them.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// The checker requires that each join takes under 1 s, that each site keeps its address and has one owner, and that no
// packet of an earlier session or epoch arrives.
TEST(GroupFieldReportTest, SitesRestartTogetherAfterAPowerFailure) {
  SimulationPlan plan = make_test_plan(5, 300, 6s);
  plan.scenario.traffic.interactive_interval = 200ms;
  add_fault(plan, FaultKind::site_power_loss, 1s, 500ms).redial_window = 200ms;
  plan.disturbances = {{DisturbanceKind::replay, 1500ms, 4s}};
  plan.recovery_deadline = 3s;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["sites"]["connected"], 300);
  EXPECT_EQ(report["sites"]["sessions"], 600);
}

TEST(GroupFieldReportTest, BundlesLeaveAnUnstableOwnerOnce) {
  constexpr size_t site_count = 20;
  SimulationPlan plan = make_test_plan(5, site_count, 42s);
  plan.scenario.traffic.interactive_interval = 100ms;
  // Server 0 would win every auction again as soon as it returns.
  prefer_first_server(plan);
  for (Duration start = 1s; start < 40s; start += 10s) add_partition(plan, start, 5s, {0}, PartitionPeers::all);
  Simulation simulation(plan);
  simulation.run_until(900ms);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], site_count);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["sites"]["owner_changes"], site_count);
  EXPECT_EQ(report["sites"]["sessions"], site_count);
  EXPECT_EQ(report["delivery_ratio"]["up"], 1.0);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
}

}  // namespace
}  // namespace stackbond::lab
