#include "base/thread_load.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

// Polls every 10 ms for 10 s, with one stall of `stall_duration` in every `period`.
ThreadLoad measure_thread_load(Duration stall_duration, Duration period, double busy_share) {
  ThreadLoadMeter meter;
  for (Duration time{}; time < 10s; time += 10ms) {
    if (time % period < stall_duration) continue;
    meter.add_busy_time(std::chrono::duration_cast<Duration>(busy_share * 10ms));
    meter.record_poll(TimePoint(time), TimePoint(time + 10ms));
  }
  return meter.get_load();
}

TEST(ThreadLoadTest, StallsAreLatenessAndNoOverload) {
  const ThreadLoad load = measure_thread_load(100ms, 500ms, 0.5);
  EXPECT_NEAR(load.late_share, 0.2, 0.03);
  EXPECT_FALSE(load.is_overloaded);
}

TEST(ThreadLoadTest, TimeSlicesAreNoLateness) { EXPECT_EQ(measure_thread_load(20ms, 50ms, 0.5).late_share, 0); }

TEST(ThreadLoadTest, ThreadWithoutIdleTimeIsOverloadedAndNotLate) {
  const ThreadLoad load = measure_thread_load(0ms, 1s, 1);
  EXPECT_TRUE(load.is_overloaded);
  EXPECT_EQ(load.late_share, 0);
}

}  // namespace
}  // namespace stackbond
