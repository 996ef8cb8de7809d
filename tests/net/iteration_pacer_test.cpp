#include "net/iteration_pacer.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

class IterationPacerTest : public testing::Test {
 protected:
  // Returns the iterations of a loop that always has input, and that wakes `wake_delay` late.
  int count_iterations_per_second(Duration wake_delay) {
    int count = 0;
    for (const TimePoint end = now_ + 1s; now_ < end; ++count) {
      const TimePoint start_time = pacer_.reserve_iteration(now_);
      if (start_time <= now_) continue;
      now_ = start_time + wake_delay;
      pacer_.record_wake_time(now_);
    }
    return count;
  }

  IterationPacer pacer_{2ms, 16};
  TimePoint now_{100s};
};

TEST_F(IterationPacerTest, AMinimumIntervalDoesNotAddToThatOfALateThread) {
  pacer_.set_min_interval(3ms);
  count_iterations_per_second(60us);
  EXPECT_NEAR(count_iterations_per_second(60us), 333, 1);
  count_iterations_per_second(1ms);
  EXPECT_NEAR(count_iterations_per_second(1ms), 250, 1);
}

TEST_F(IterationPacerTest, AllowsABurstAndThenOneIterationPerInterval) {
  EXPECT_NEAR(count_iterations_per_second(60us), 516, 1);
  EXPECT_NEAR(count_iterations_per_second(60us), 500, 1);
}

TEST_F(IterationPacerTest, LateWakeUpsAtMostDoubleTheIntervalUntilTheyEnd) {
  count_iterations_per_second(3ms);
  EXPECT_NEAR(count_iterations_per_second(3ms), 250, 1);
  count_iterations_per_second(60us);
  EXPECT_NEAR(count_iterations_per_second(60us), 500, 1);
}

}  // namespace
}  // namespace stackbond
