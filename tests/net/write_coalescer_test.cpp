#include "base/write_coalescer.h"

#include <gtest/gtest.h>

#include <map>

namespace stackbond {
namespace {

struct Result {
  size_t write_count = 0;
  Duration max_delay{};
  Duration max_priority_delay{};
};

// Every peer has new output in each millisecond of one second. The last `priority_count` peers have priority.
Result run_busy_peers(int peer_count, bool is_large, int priority_count = 0) {
  WriteCoalescer<int> coalescer({.write_interval = 500us, .max_delay = 4ms});
  std::map<int, TimePoint> output_times;
  Result result;
  for (TimePoint now{1s}; now < TimePoint(2s); now += 1ms) {
    for (int peer = 0; peer < peer_count; ++peer) {
      if (output_times.try_emplace(peer, now).second) coalescer.add_peer(peer);
    }
    const auto has_priority = [&](int peer) { return peer >= peer_count - priority_count; };
    const auto write = [&](int peer) {
      ++result.write_count;
      Duration& max_delay = has_priority(peer) ? result.max_priority_delay : result.max_delay;
      max_delay = std::max(max_delay, now - output_times.extract(peer).mapped());
    };
    const TimePoint deadline = coalescer.write_due(
        now, [&](int /*peer*/) { return is_large; }, write, has_priority);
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

TEST(WriteCoalescerTest, PeerWithPriorityTakesTheBudgetOfTheOthers) {
  const Result result = run_busy_peers(5, false, /*priority_count=*/1);
  EXPECT_EQ(result.max_priority_delay, 0ms);
  EXPECT_LE(result.max_delay, 4ms);
  EXPECT_LE(result.write_count, 2000 + 2 * 64);
}

TEST(WriteCoalescerTest, PriorityDoesNotRaiseTheBudget) {
  const Result result = run_busy_peers(6, false, /*priority_count=*/6);
  EXPECT_LE(result.max_priority_delay, 4ms);
  EXPECT_LE(result.write_count, 2000 + 2 * 64);
}

}  // namespace
}  // namespace stackbond
