#include "gateway/forwarding/trunk_window.h"

#include <gtest/gtest.h>

#include <array>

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

// Trunks with unlimited traffic share a link whose buffer drops nothing, so only their windows bound its queue.
TEST(TrunkWindowTest, KeepsTheQueueOfACongestedLinkBelowTheHeartbeatTimeouts) {
  constexpr size_t trunk_count = 16;
  constexpr uint64_t message_size = 12'500;
  constexpr Duration transmission_time = 100us;
  constexpr Duration round_trip = 30ms;
  struct Trunk {
    TrunkWindow window;
    uint64_t sent_bytes = 0;
    Duration smoothed_round_trip{};
  };
  struct Message {
    Trunk* trunk = nullptr;
    uint64_t end = 0;
    TimePoint send_time;
    TimePoint credit_time;
  };
  std::array<Trunk, trunk_count> trunks;
  std::deque<Message> messages;
  TimePoint link_idle_time;
  size_t credited_count = 0;
  for (TimePoint now; now < TimePoint(10s); now += 1ms) {
    for (; !messages.empty() && messages.front().credit_time <= now; messages.pop_front(), ++credited_count) {
      Trunk& trunk = *messages.front().trunk;
      trunk.smoothed_round_trip += (now - messages.front().send_time - trunk.smoothed_round_trip) / 8;
      if (trunk.window.record_credit({messages.front().end}, now))
        trunk.window.finish_round({trunk.smoothed_round_trip}, now);
    }
    for (Trunk& trunk : trunks) {
      for (int count = 0; count < 2 && trunk.window.is_open(trunk.sent_bytes); ++count) {
        link_idle_time = std::max(link_idle_time, now) + transmission_time;
        messages.push_back({&trunk, trunk.sent_bytes += message_size, now, link_idle_time + round_trip});
      }
      trunk.window.record_sent(trunk.sent_bytes, !trunk.window.is_open(trunk.sent_bytes), now);
    }
    ASSERT_LT((link_idle_time - now + round_trip) / 1ms, now < TimePoint(1s) ? 250 : 120)
        << now.time_since_epoch() / 1ms;
  }
  EXPECT_GE(credited_count, 10s / transmission_time * 95 / 100);
}

}  // namespace
}  // namespace stackbond
