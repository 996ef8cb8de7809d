#include "base/write_coalescer.h"

#include <gtest/gtest.h>

#include <map>

namespace stackbond {
namespace {

struct Result {
  size_t write_count = 0;
  Duration max_delay{};
};

// Every peer has new output in each millisecond of one second.
Result run_busy_peers(int peer_count, bool is_large) {
  WriteCoalescer<int> coalescer({.write_interval = 500us, .max_delay = 4ms});
  std::map<int, TimePoint> output_times;
  Result result;
  for (TimePoint now{1s}; now < TimePoint(2s); now += 1ms) {
    for (int peer = 0; peer < peer_count; ++peer) {
      if (output_times.try_emplace(peer, now).second) coalescer.add_peer(peer);
    }
    const auto write = [&](int peer) {
      ++result.write_count;
      result.max_delay = std::max(result.max_delay, now - output_times.extract(peer).mapped());
    };
    const TimePoint deadline = coalescer.write_due(
        now, [&](int /*peer*/) { return is_large; }, write);
    EXPECT_EQ(deadline == no_deadline, output_times.empty());
  }
  return result;
}

TEST(WriteCoalescerTest, WritesWithinTheBudgetAreNotDelayed) { EXPECT_EQ(run_busy_peers(2, false).max_delay, 0ms); }

TEST(WriteCoalescerTest, LargeWritesAreNotDelayed) { EXPECT_EQ(run_busy_peers(24, true).max_delay, 0ms); }

TEST(WriteCoalescerTest, ManyPeersGetFewerWritesWithinTheDelayLimit) {
  const Result result = run_busy_peers(24, false);
  EXPECT_EQ(result.max_delay, 4ms);
  EXPECT_LT(result.write_count, 24 * 1000 / 4);
}

TEST(WriteCoalescerTest, WritesAtTheDeadlineCountAgainstTheBudget) {
  // A peer is written every 5 ms. The first 64 writes are a burst.
  EXPECT_LE(run_busy_peers(24, false).write_count, 24 * 1000 / 5 + 64);
  EXPECT_LE(run_busy_peers(6, false).write_count, 2000 + 64);
}

}  // namespace
}  // namespace stackbond
