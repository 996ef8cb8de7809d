#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

TEST(LaneTest, ReportDoesNotDependOnTheThreadCount) {
  SimulationPlan plan = make_test_plan(5, 30, 3s);
  plan.lane_count = 4;
  add_fault(plan, FaultKind::site_power_loss, 500ms, 100ms);
  add_fault(plan, FaultKind::server_crash, 1s, 1s, {0});
  add_fault(plan, FaultKind::server_pause, 1500ms, 1s, {3});
  const Report report = run_and_expect_pass(plan);
  EXPECT_GT(report["sites"]["owner_changes"], 0);
  plan.thread_count = 2;
  EXPECT_EQ(run_and_expect_pass(plan), report);
}

TEST(LaneTest, ExceptionOfALaneReachesTheCaller) {
  EventQueue events(2, 2);
  events.schedule_after(
      1ms, [] { throw std::runtime_error("busy loop"); }, events.select_lane(1));
  EXPECT_THROW(events.run_until(TimePoint(2ms)), std::runtime_error);
}

}  // namespace
}  // namespace stackbond::lab
