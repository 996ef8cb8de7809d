#include "base/timer_wheel.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace stackbond {
namespace {

TEST(TimerWheelTest, BehavesLikeAHeap) {
  SeededRandom random(1);
  const auto draw_duration = [&](uint64_t max_exponent) {
    return Duration(random.generate_uint64() % (uint64_t{1} << random.generate_uint64() % max_exponent));
  };
  TimerWheel<int> wheel;
  TimerQueue<int> heap;
  TimePoint now{5s};
  for (int step = 0; step < 100'000; ++step) {
    const TimePoint deadline = now + draw_duration(23) - 500us;
    std::array queued_deadlines{no_deadline, no_deadline};
    wheel.schedule(step % 7, deadline, queued_deadlines[0]);
    heap.schedule(step % 7, deadline, queued_deadlines[1]);
    ASSERT_EQ(queued_deadlines[0], deadline);
    now += draw_duration(step % 500 == 0 ? 22 : 12);
    for (uint64_t count = random.generate_uint64() % 4; count > 0; --count) {
      ASSERT_EQ(wheel.pop_expired(now), heap.pop_expired(now)) << "step " << step;
    }
    ASSERT_EQ(wheel.get_next_deadline(), heap.get_next_deadline()) << "step " << step;
  }
}

TEST(MovableTimerTest, ExpiresOnlyAtTheLatestDeadline) {
  TimerWheel<int> wheel;
  MovableTimer timer;
  std::vector<TimePoint> expiry_times;
  for (const Duration deadline : {30ms, 10ms, 20ms}) timer.set_deadline(1, TimePoint(deadline), wheel);
  for (TimePoint now; now < TimePoint(50ms); now += 1ms) {
    while (const auto entry = wheel.pop_expired(now)) {
      if (timer.handle_expiry(*entry, wheel, now)) expiry_times.push_back(now);
    }
  }
  EXPECT_EQ(expiry_times, std::vector{TimePoint(20ms)});
}

}  // namespace
}  // namespace stackbond
