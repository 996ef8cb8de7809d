#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class PreloadBudgetTest : public LinkPairTest {
 protected:
  void start_with_plan(uint32_t kilobits_per_second) {
    start({make_channel(2, 2, 10ms), make_channel(30, 5, 300ms)});
    pair->get_owner_link().set_rate_limit(kilobits_per_second);
    pair->get_owner_link().get_preload_budget().set_plan_rate(kilobits_per_second);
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

INSTANTIATE_TEST_SUITE_P(Directions, PreloadBudgetTest, testing::Values(Side::owner), name_direction);

TEST(PreloadCancellationTest, TakesUnderFourPercentOfThePlan) {
  constexpr size_t plan_bytes_per_second = 125'000;
  PreloadBudget budget;
  budget.set_plan_rate(1000);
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
