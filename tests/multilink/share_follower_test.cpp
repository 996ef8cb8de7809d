#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

// What an agent does under an upstream fair share.
class ShareFollowerTest : public LinkPairTest {
 protected:
  ShareFollowerTest() {
    start({make_channel(20, 20, 10ms)});
    pair->run_for(4s);
  }

  // `packet_size` is the owner's estimate.
  void announce_share(uint32_t packet_rate, uint32_t packet_size = 1500) {
    pair->get_owner_link().announce_policies(packet_rate * packet_size / 125, std::nullopt, pair->get_time());
    pair->get_owner_link().announce_load({.share_packet_rate = packet_rate}, pair->get_time());
  }

  double measure_packet_rate(const UdpFlow& flow, Duration duration) {
    const uint64_t earlier_count = flow.get_delivered_count();
    pair->run_for(duration);
    return static_cast<double>(flow.get_delivered_count() - earlier_count) / to_seconds(duration);
  }

  static double to_mbps(double packet_rate) { return packet_rate * 1500 * 8e-6; }
};

TEST_P(ShareFollowerTest, ShareWithoutAPacketRateLimitsTheSiteToItsWholeRate) {
  pair->get_owner_link().announce_policies(200 * 1500 / 125, std::nullopt, pair->get_time());
  pair->get_owner_link().announce_load({.share_packet_rate = OwnerLoad::unknown_packet_rate}, pair->get_time());
  const UdpFlow& flow = add_udp_flow(sender, to_mbps(600));
  pair->run_for(3s);
  EXPECT_NEAR(measure_packet_rate(flow, 5s), 200, 10);
}

TEST_P(ShareFollowerTest, SiteJustBelowTheShareLosesNothingWhenTheShareDips) {
  announce_share(200);
  const UdpFlow& flow = add_udp_flow(sender, to_mbps(170));
  for (int count = 0; count < 3; ++count) {
    pair->run_for(3s);
    announce_share(50);
    pair->run_for(350ms);
    announce_share(200);
  }
  expect_complete(flow);
}

TEST_P(ShareFollowerTest, SiteFarAboveTheShareSendsAThirdOfItUntilItSlowsDown) {
  announce_share(300);
  UdpFlow& flow = add_udp_flow(sender, to_mbps(900));
  pair->run_for(1s);
  flow.reset_statistics();
  EXPECT_NEAR(measure_packet_rate(flow, 3s), 100, 3);
  EXPECT_LT(flow.get_delay(100), 250ms);
  flow.set_rate(to_mbps(280));
  pair->run_for(3s);
  EXPECT_GE(measure_packet_rate(flow, 3s), 279);
}

TEST_P(ShareFollowerTest, PacketsLargerThanTheOwnersEstimateAreNoExcess) {
  announce_share(300, 300);
  const UdpFlow& flow = add_udp_flow(sender, to_mbps(250));
  pair->run_for(1s);
  EXPECT_NEAR(measure_packet_rate(flow, 3s), 300.0 * 300 / 1500, 2);
}

TEST_P(ShareFollowerTest, TcpGetsTheWholeShare) {
  for (const uint32_t packet_rate : {100, 800}) {
    announce_share(packet_rate);
    add_tcp_flows(sender, 2);
    pair->run_for(4s);
    EXPECT_GT(measure_goodput(8s), 0.85 * to_mbps(packet_rate));
  }
}

TEST_P(ShareFollowerTest, CallKeepsItsRateBesideAFlood) {
  announce_share(min_call_share_kbps * 125 / 400, 400);
  UdpFlow& call = add_call(sender);
  pair->run_for(2s);
  add_udp_flow(sender, 5);
  pair->run_for(5s);
  EXPECT_LT(call.get_delay(99), 20ms);
  expect_complete(call);
}

INSTANTIATE_TEST_SUITE_P(Directions, ShareFollowerTest, testing::Values(Side::agent), name_direction);

}  // namespace
}  // namespace stackbond::lab
