#include "gateway/forwarding/trunk_window.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

TEST(TrunkWindowTest, StaysSmallForAnOwnerThatSharesItsCpu) {
  constexpr uint64_t mean_bytes_per_millisecond = 80'000;
  TrunkWindow window;
  uint64_t sent_bytes = 0;
  uint64_t handled_bytes = 0;
  for (int milliseconds = 0; milliseconds < 5000; ++milliseconds) {
    const TimePoint now(milliseconds * 1ms);
    if (milliseconds % 14 == 13) {
      handled_bytes = std::min(sent_bytes, handled_bytes + 14 * mean_bytes_per_millisecond);
      if (window.record_credit({handled_bytes, /*is_saturated=*/true}, now)) window.finish_round({}, now);
    }
    while (window.is_open(sent_bytes)) sent_bytes += 1500;
    window.record_sent(sent_bytes, /*is_limited=*/true, now);
    ASSERT_LE(sent_bytes - handled_bytes, 35 * mean_bytes_per_millisecond) << milliseconds;
  }
  EXPECT_GE(handled_bytes, 5000 * mean_bytes_per_millisecond * 9 / 10);
}

// Returns the bytes per millisecond that an owner with idle time gets in the last of 3 s, if its credits take `delay`.
uint64_t measure_trunk_rate(TrunkWindow& window, uint64_t& sent_bytes, TimePoint& now, Duration delay) {
  constexpr uint64_t offered_bytes_per_millisecond = 62'500;
  std::deque<uint64_t> credits(delay / 1ms, sent_bytes);
  uint64_t start_bytes = 0;
  for (int milliseconds = 0; milliseconds < 3000; ++milliseconds, now += 1ms) {
    if (milliseconds == 2000) start_bytes = sent_bytes;
    if (window.record_credit({credits.front()}, now)) window.finish_round({}, now);
    const uint64_t end_bytes = sent_bytes + offered_bytes_per_millisecond;
    while (sent_bytes < end_bytes && window.is_open(sent_bytes)) sent_bytes += 1250;
    window.record_sent(sent_bytes, /*is_limited=*/sent_bytes < end_bytes, now);
    credits.pop_front();
    credits.push_back(sent_bytes);
  }
  return (sent_bytes - start_bytes) / 1000;
}

TEST(TrunkWindowTest, LimitsNoOwnerWithIdleTimeWhateverDelaysItsCredits) {
  TrunkWindow window;
  uint64_t sent_bytes = 0;
  TimePoint now;
  for (const Duration delay : {1ms, 30ms, 4ms, 90ms})
    EXPECT_EQ(measure_trunk_rate(window, sent_bytes, now, delay), 62'500) << delay.count();
}

}  // namespace
}  // namespace stackbond
