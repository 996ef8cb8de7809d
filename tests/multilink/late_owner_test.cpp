#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

// What a link does while its owner is overloaded.
class LateOwnerTest : public LinkPairTest {
 protected:
  void announce_lateness(bool is_late) {
    pair->get_owner_link().announce_load({.is_late = is_late}, pair->get_time());
    pair->run_for(1s);
  }

  // Returns the bytes that the sender puts on its channels per byte that `flow` delivers.
  double measure_overhead(const UdpFlow& flow) {
    const uint64_t wire_bytes = pair->get_counters(sender).wire_bytes;
    const uint64_t delivered_bytes = flow.get_delivered_bytes();
    pair->run_for(6s);
    return static_cast<double>(pair->get_counters(sender).wire_bytes - wire_bytes) /
           static_cast<double>(flow.get_delivered_bytes() - delivered_bytes);
  }
};

TEST_P(LateOwnerTest, WaitingAtTheServersCausesNoRepairs) {
  std::vector channels{make_channel(20, 20, 10ms), make_channel(20, 20, 20ms)};
  for (ChannelModel& channel : channels) {
    channel.up.queue_duration = 1s;
    channel.up.stall_period = 1s;
    channel.up.stall_duration = 250ms;
  }
  start(channels);
  const UdpFlow& flow = add_udp_flow(sender, 2);
  announce_lateness(true);
  const double late_overhead = measure_overhead(flow);
  EXPECT_LT(late_overhead, 1.1);
  announce_lateness(false);
  EXPECT_GT(measure_overhead(flow), late_overhead + 0.03);
  expect_complete(flow);
}

TEST_P(LateOwnerTest, FailedChannelIsStillReplaced) {
  start({make_channel(20, 20, 10ms), make_channel(20, 20, 20ms)});
  const UdpFlow& call = add_call(sender);
  announce_lateness(true);
  set_loss(0, 100);
  pair->run_for(3s);
  EXPECT_LT(call.get_max_gap(), 700ms);
  expect_complete(call);
}

// One large packet takes 62 ms at this limit.
TEST_P(LateOwnerTest, CallDoesNotWaitForTheRateLimitAndTheOtherFlowsGetTheRest) {
  constexpr uint32_t limit_kbps = 192;
  start({make_channel(20, 20, 10ms)});
  OwnerLink& owner = pair->get_owner_link();
  sender == Side::owner ? owner.set_rate_limit(limit_kbps)
                        : owner.announce_policies(limit_kbps, std::nullopt, pair->get_time());
  UdpFlow& call = add_call(sender);
  pair->run_for(2s);
  call.reset_statistics();
  const uint64_t earlier_bytes = call.get_delivered_bytes();
  for (int count = 0; count < 4; ++count) add_udp_flow(sender, 0.5, {1500, 64, 1280});
  pair->run_for(10s);
  EXPECT_LT(call.get_delay(99), 20ms);
  uint64_t bytes = 0;
  for (const UdpFlow& flow : udp_flows) bytes += flow.get_delivered_bytes();
  EXPECT_NEAR(static_cast<double>(bytes - earlier_bytes) * 8 / 10'000, limit_kbps, 5);
  expect_complete(call);
}

TEST_P(LateOwnerTest, OnlyAnAgentShortensItsBacklogUnderAFairShare) {
  start({make_channel(20, 20, 10ms)});
  OwnerLink& owner = pair->get_owner_link();
  owner.set_rate_limit(500);
  owner.announce_policies(500, std::nullopt, pair->get_time());
  owner.announce_load({.share_packet_rate = 42}, pair->get_time());
  pair->run_for(4s);
  const UdpFlow& flow = add_udp_flow(sender, 5);
  pair->run_for(2500ms);
  EXPECT_EQ(flow.get_delay(100) < 900ms, sender == Side::agent);
}

INSTANTIATE_TEST_SUITE_P(Directions, LateOwnerTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
