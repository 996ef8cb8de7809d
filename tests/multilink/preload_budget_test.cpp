#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class PreloadBudgetTest : public LinkPairTest {
 protected:
  void start_with_plan(uint32_t kilobits_per_second) {
    start({make_channel(2, 2, 10ms), make_channel(30, 5, 300ms)});
    pair->get_owner_link().set_plan_rate(kilobits_per_second);
  }

  // Returns the billed bytes divided by the numbered ones after a minute, for packets of 1,500 bytes.
  double measure_bill_ratio() {
    pair->run_for(60s);
    const uint64_t numbered_bytes = 1500 * pair->get_counters(Side::owner).numbered_count;
    const uint64_t dropped_bytes = pair->get_owner_link().get_dropped_preload_bytes();
    EXPECT_GT(dropped_bytes, 0);
    return static_cast<double>(compute_billed_bytes(numbered_bytes, dropped_bytes)) /
           static_cast<double>(numbered_bytes);
  }

  // Returns the rate at which `flow` is delivered during 8 s, in Mbit/s.
  double measure_delivery(const UdpFlow& flow) {
    const uint64_t start_count = flow.get_delivered_count();
    pair->run_for(8s);
    return static_cast<double>(flow.get_delivered_count() - start_count) * 1500e-6;
  }
};

TEST_P(PreloadBudgetTest, FloodSendsNoMoreThanThePlanOnASlowChannel) {
  start_with_plan(1000);
  add_udp_flow(sender, 8);
  EXPECT_LT(measure_load(1, 20s), 1);
}

TEST_P(PreloadBudgetTest, TcpFillsAPlanThatNeedsTheSlowChannel) {
  start_with_plan(10'000);
  add_tcp_flows(sender, 4);
  pair->run_for(20s);
  EXPECT_GT(measure_goodput(40s), 9);
}

TEST_P(PreloadBudgetTest, UnresponsiveFlowAboveThePlanGetsThePlan) {
  start_with_plan(10'000);
  const UdpFlow& flow = add_udp_flow(sender, 12);
  pair->run_for(8s);
  for (int interval = 0; interval < 8; ++interval) EXPECT_NEAR(measure_delivery(flow), 10, 0.2);
}

TEST_P(PreloadBudgetTest, FloodWithoutAPlanKeepsTheSlowChannel) {
  start_with_plan(0);
  const UdpFlow& flow = add_udp_flow(sender, 80);
  pair->run_for(30s);
  for (int interval = 0; interval < 4; ++interval) EXPECT_GT(measure_delivery(flow), 27);
}

TEST_P(PreloadBudgetTest, ChangeOfThePlanLeavesNoDebt) {
  start_with_plan(20'000);
  const UdpFlow& flow = add_udp_flow(sender, 15);
  pair->run_for(12s);
  pair->get_owner_link().set_plan_rate(250);
  pair->run_for(6s);
  pair->get_owner_link().set_plan_rate(20'000);
  pair->run_for(8s);
  EXPECT_GT(measure_delivery(flow), 14);
}

TEST_P(PreloadBudgetTest, ManyTcpFlowsRaiseTheBillByUnderOnePercent) {
  start_with_plan(10'000);
  add_tcp_flows(sender, 32);
  EXPECT_LT(measure_bill_ratio(), 1.01);
}

TEST_P(PreloadBudgetTest, FloodRaisesTheBillByUnderOnePercent) {
  start_with_plan(0);
  add_udp_flow(sender, 80);
  EXPECT_LT(measure_bill_ratio(), 1.01);
}

INSTANTIATE_TEST_SUITE_P(Directions, PreloadBudgetTest, testing::Values(Side::owner), name_direction);

TEST(PreloadCancellationTest, TakesUnderFourPercentOfThePlan) {
  constexpr size_t plan_bytes_per_second = 125'000;
  PreloadBudget budget;
  budget.set_plan_rate(1000, 0);
  int cancelled_seconds = 0;
  for (TimePoint now{1000s}; now < TimePoint{2000s}; now += 1s) {
    if (!budget.check_queue(plan_bytes_per_second, now)) continue;
    budget.charge_cancellation(plan_bytes_per_second, now);
    ++cancelled_seconds;
  }
  EXPECT_THAT(cancelled_seconds, testing::AllOf(testing::Gt(30), testing::Lt(40)));
}

}  // namespace
}  // namespace stackbond::lab
