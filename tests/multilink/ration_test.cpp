#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

// Channel 0 is a DSL line, and channel 1 a faster one that is rationed.
class RationTest : public LinkPairTest {
 protected:
  void SetUp() override {
    const PathOptions dsl{.rate_mbps = 10, .delay = 15ms};
    const PathOptions cellular{.rate_mbps = 40, .delay = 30ms};
    start({{dsl, dsl}, {cellular, cellular}});
    pair->run_for(1s);
  }

  void set_ration(uint32_t bytes_per_second) {
    static_cast<AgentLink&>(pair->get_link(Side::agent))
        .set_channel_policy(1, ChannelPolicy::rationed, pair->get_time());
    pair->get_owner_link().set_rationed_channels(get_channel_bit(1));
    for (const Side side : both_sides) pair->get_link(side).set_rationed_rate(bytes_per_second);
    pair->run_for(1s);
  }
};

TEST_P(RationTest, LimitsTransfersOnlyWhileNoOtherChannelWorksAndNeverACall) {
  add_tcp_flows(sender, 2);
  const UdpFlow& call = add_call(sender);
  set_ration(50'000);
  pair->run_for(2s);
  EXPECT_LT(measure_load(1, 5s), 0.001);
  EXPECT_GT(measure_goodput(5s), 8);
  set_loss(0, 100);
  pair->run_for(10s);
  EXPECT_NEAR(measure_goodput(30s), 0.38, 0.04);
  set_ration(0);
  EXPECT_EQ(measure_goodput(10s), 0);
  set_loss(0, 0);
  add_tcp_flows(sender);
  pair->run_for(10s);
  EXPECT_GT(measure_goodput(5s), 8);
  EXPECT_LT(measure_load(1, 5s), 0.001);
  expect_complete(call);
}

TEST_P(RationTest, AFastFlowWithoutCongestionControlIsNoCall) {
  set_ration(0);
  set_loss(0, 100);
  add_udp_flow(sender, 1.5);
  const UdpFlow& call = add_call(sender);
  pair->run_for(5s);
  EXPECT_LT(measure_load(1, 60s), 0.15);
  set_loss(0, 0);
  expect_complete(call);
}

INSTANTIATE_TEST_SUITE_P(Directions, RationTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
