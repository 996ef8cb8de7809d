#include <numeric>
#include <thread>

#include "net/message_queue.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

TEST(EventLoopTest, WaitsUntilTheDeadline) {
  EventLoop loop;
  const TimePoint deadline = read_monotonic_clock() + 1500us;
  EXPECT_EQ(loop.run_once(deadline), 0);
  EXPECT_GE(read_monotonic_clock(), deadline);
}

TEST(EventLoopTest, SkipsADescriptorRemovedInTheSameIteration) {
  EventLoop loop;
  const std::array<Notifier, 2> notifiers;
  int call_count = 0;
  for (const Notifier& notifier : notifiers) {
    notifier.notify();
    loop.add_descriptor(notifier.get_descriptor(), [&] {
      for (const Notifier& removed : notifiers) loop.remove_descriptor(removed.get_descriptor());
      ++call_count;
    });
  }
  EXPECT_EQ(loop.run_once(no_deadline), 2);
  EXPECT_EQ(call_count, 1);
}

TEST(EventLoopTest, SpacesTheIterationsOfABusyLoop) {
  const TimePoint start_time = read_monotonic_clock();
  EventLoop loop(1ms);
  for (int count = 0; count < 40; ++count) loop.run_once(distant_past);
  EXPECT_GE(read_monotonic_clock() - start_time, 20ms);
}

// A delayed iteration would take an hour, so the test would time out.
TEST(EventLoopTest, DelaysNeitherAShortBurstNorABacklog) {
  EventLoop loop(3600s);
  const Notifier notifier;
  notifier.notify();
  int read_count = 0;
  loop.add_reader(notifier.get_descriptor(), [&] { return ++read_count >= 8; });
  for (int count = 0; count < 100; ++count) loop.run_once(no_deadline);
  EXPECT_EQ(read_count, 100);
}

TEST(MessageQueueTest, KeepsOrderWhenTheRingOverflows) {
  std::vector<int> expected(500);
  std::iota(expected.begin(), expected.end(), 0);
  MessageQueue<int> queue(16);
  for (const int value : expected) queue.push(value);
  EXPECT_EQ(queue.get_backlog_size(), expected.size());
  const std::jthread producer([&](const std::stop_token& token) {
    while (!token.stop_requested() && queue.flush(read_monotonic_clock()) != no_deadline) std::this_thread::yield();
  });
  EventLoop loop;
  std::vector<int> received;
  loop.add_descriptor(queue.get_descriptor(),
                      [&] { queue.consume_messages(3, [&](int value) { received.push_back(value); }); });
  ASSERT_TRUE(run_until(loop, [&] { return received.size() == expected.size(); }));
  EXPECT_EQ(received, expected);
  EXPECT_EQ(queue.get_backlog_size(), 0);
}

}  // namespace
}  // namespace stackbond
