// The receipts with which an owner serves agents that lack the later defenses against loss and a lower tunnel size.

#include "base/timing.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class OwnerReceiptTest : public LinkPairTest {};

TEST_P(OwnerReceiptTest, HeavyRandomLossRarelyCausesAReportableStall) {
  start({make_channel(20, 20, 10ms), make_channel(20, 20, 30ms)});
  add_udp_flow(sender, 0.048, {300});
  pair->run_for(3s);
  for (const ChannelIndex channel : {0, 1}) set_loss(channel, 70);
  const auto& agent = dynamic_cast<const AgentLink&>(pair->get_link(Side::agent));
  Duration stall_duration{};
  int reportable_stall_count = 0;
  for (int step = 0; step < 30'000; ++step) {
    const TimePoint start_time = agent.get_stall_start_time();
    pair->run_for(10ms);
    const bool is_same_stall = start_time != no_deadline && agent.get_stall_start_time() == start_time;
    stall_duration = is_same_stall ? stall_duration + 10ms : 0ms;
    if (stall_duration == timing::min_reported_stall) ++reportable_stall_count;
  }
  // Single receipts give about 100. A move also needs replies to two rounds of reports, which few stalls get.
  EXPECT_LT(reportable_stall_count, 20);
  for (const ChannelIndex channel : {0, 1}) set_loss(channel, 0);
}

TEST_P(OwnerReceiptTest, OversizedDatagramsLowerTheSizeWithoutDelayingPackets) {
  start({make_channel(20, 20, 300ms)});
  const UdpFlow& flow = add_udp_flow(sender, 1);
  pair->run_for(20s);
  ASSERT_GT(get_status(0).max_datagram_size, 1300);
  pair->set_max_tunneled_size(1300);
  for (int step = 0; step < 100; ++step) {
    const uint64_t previous_count = flow.get_delivered_count();
    pair->run_for(100ms);
    ASSERT_GT(flow.get_delivered_count(), previous_count) << "step " << step;
  }
  EXPECT_THAT(get_status(0).max_datagram_size, testing::AllOf(testing::Gt(1250), testing::Le(1300)));
  expect_complete(flow);
}

INSTANTIATE_TEST_SUITE_P(Upstream, OwnerReceiptTest, testing::Values(Side::agent), name_direction);

}  // namespace
}  // namespace stackbond::lab
