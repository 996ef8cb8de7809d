// The owner's batch level lengthens the batches of both directions, and spares real-time flows.

#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class BatchLevelTest : public LinkPairTest {
 protected:
  void SetUp() override {
    start({make_channel(25, 25, 10ms), make_channel(25, 25, 30ms)});
    pair->run_for(2s);
  }

  // The agent learns the level from the answer to its next keepalive.
  void set_level(uint8_t level) {
    pair->get_owner_link().set_batch_level(level);
    pair->run_for(1s);
  }

  // Returns the bursts of a new flow of 4 Mbit/s in its first second, and sets `burst_flow_delay`.
  double count_bursts_of_new_flow() {
    UdpFlow& flow = add_udp_flow(sender, 4, {1200});
    pair->run_for(100ms);
    flow.reset_statistics();
    const uint64_t count = pair->get_counters(sender).burst_count;
    pair->run_for(1s);
    flow.set_rate(0);
    burst_flow_delay = flow.get_delay(99);
    return static_cast<double>(pair->get_counters(sender).burst_count - count);
  }

  Duration burst_flow_delay{};
};

TEST_P(BatchLevelTest, TheHighestLevelHalvesTheBurstsUntilItEnds) {
  const double count = count_bursts_of_new_flow();
  const Duration delay = burst_flow_delay;
  set_level(max_batch_level);
  EXPECT_LT(count_bursts_of_new_flow(), count / 2);
  EXPECT_LT(burst_flow_delay, delay + max_batch_level * LinkOptions().batch_delay + 2ms);
  set_level(0);
  EXPECT_NEAR(count_bursts_of_new_flow(), count, count / 10);
}

// Each of the 56 batches exceeds a burst at the first guess of the rate. Parity would add a send to most of them.
TEST_P(BatchLevelTest, ALongBatchDoesNotCountAsAFullChannel) {
  set_level(max_batch_level);
  for (int count = 0; count < 2; ++count) add_udp_flow(sender, 3, {1200});
  const uint64_t first_count = pair->get_counters(sender).burst_count;
  pair->run_for(1800ms);
  EXPECT_LT(pair->get_counters(sender).burst_count - first_count, 95U);
}

TEST_P(BatchLevelTest, ACallBesideATransferKeepsItsDelay) {
  UdpFlow& call = add_call(sender);
  add_udp_flow(sender, 12);
  const auto measure_call_delay = [&] {
    call.reset_statistics();
    pair->run_for(4s);
    return call.get_delay(99);
  };
  pair->run_for(3s);
  const Duration delay = measure_call_delay();
  set_level(max_batch_level);
  EXPECT_LE(measure_call_delay(), delay + 1ms);
  expect_complete(call);
}

TEST_P(BatchLevelTest, AnEstablishedRealTimeFlowKeepsItsDelay) {
  UdpFlow& video = add_udp_flow(sender, 2.5, {1200});
  pair->run_for(3s);
  video.reset_statistics();
  pair->run_for(2s);
  const Duration delay = video.get_delay(99);
  video.reset_statistics();
  set_level(max_batch_level);
  pair->run_for(2s);
  EXPECT_LE(video.get_delay(99), delay + 1ms);
  expect_complete(video);
}

TEST_P(BatchLevelTest, ASparsePacketOnAnIdleLinkDoesNotWait) {
  set_level(max_batch_level);
  UdpFlow& queries = add_udp_flow(sender, 0.002, {80});
  pair->run_for(3s);
  EXPECT_LT(queries.get_delay(99), 11ms);
  expect_complete(queries);
}

TEST_P(BatchLevelTest, TcpFillsTheChannelsAtTheHighestLevel) {
  set_level(max_batch_level);
  add_tcp_flows(sender);
  pair->run_for(10s);
  EXPECT_GT(measure_goodput(10s), 43);
}

INSTANTIATE_TEST_SUITE_P(Directions, BatchLevelTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
