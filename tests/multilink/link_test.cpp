#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class LinkTest : public LinkPairTest {};

std::vector<ChannelModel> make_two_channels() { return {make_channel(10, 10, 10ms), make_channel(10, 10, 25ms)}; }

// 3 x 3 Mbit/s and a satellite: the skew of the typical site at a small share of its packets.
std::vector<ChannelModel> make_small_skewed_site() {
  return {make_channel(3, 3, 10ms), make_channel(3, 3, 25ms), make_channel(3, 3, 40ms), make_channel(6, 6, 310ms)};
}

TEST_P(LinkTest, JoinsEachChannelInOneRoundTrip) {
  start(make_skewed_site());
  EXPECT_EQ(pair->get_link(Side::agent).get_channel_status(3).state, ChannelState::joining);
  pair->run_for(621ms);
  for (ChannelIndex channel = 0; channel < 4; ++channel) {
    EXPECT_EQ(get_status(channel).state, ChannelState::up);
    EXPECT_EQ(pair->get_port(channel), 1);
  }
  pair->run_for(500ms);
  EXPECT_NEAR(to_milliseconds(get_status(3).rtt), 620, 2);
}

TEST_P(LinkTest, CarriesEightyPercentOfTheSummedRateFromTheJoinOn) {
  start(make_typical_site());
  UdpFlow& flow = add_udp_flow(sender, 0, {1500, 1500, 64, 1280, 1500, 576});
  for (int burst = 0; burst < 2; ++burst) {
    flow.set_rate(sender == Side::owner ? 75 : 15);
    pair->run_for(3s);
    flow.set_rate(0);
    pair->run_for(3s);
  }
  expect_complete(flow);
}

TEST_P(LinkTest, LateBindingFillsASlowChannelAtTheDelayOfTheFastOnes) {
  start(make_small_skewed_site());
  add_tcp_flows(sender);
  UdpFlow& call = add_call(sender);
  pair->run_for(20s);
  call.reset_statistics();
  EXPECT_GT(measure_goodput(20s), 0.9 * get_goodput_ceiling(make_small_skewed_site(), sender));
  EXPECT_LT(call.get_delay(99), 75ms);
}

TEST_P(LinkTest, ATinyFastChannelDoesNotLimitALargeSlowOne) {
  const std::vector channels{make_channel(0.5, 0.5, 20ms), make_channel(15, 15, 150ms, 0.5)};
  start(channels);
  add_tcp_flows(sender);
  UdpFlow& call = add_call(sender);
  pair->run_for(20s);
  call.reset_statistics();
  double goodput = 0;
  for (int outage = 0; outage < 4; ++outage) {
    pair->get_path(sender, 1).options.loss_percent = 100;
    pair->run_for(150ms);
    pair->get_path(sender, 1).options.loss_percent = 0.5;
    goodput += measure_goodput(5s) / 4;
  }
  EXPECT_GT(goodput, 0.7 * get_goodput_ceiling(channels, sender));
  EXPECT_LT(call.get_delay(50), 75ms);
}

TEST_P(LinkTest, AppliesTheAgentsFifoSettingAtBothEnds) {
  start_with_options({.channels = make_two_channels(), .link = {.queue_discipline = QueueDiscipline::fifo}});
  add_udp_flow(sender, 30);
  const UdpFlow& call = add_call(sender);
  pair->run_for(2s);
  EXPECT_GT(call.get_delay(50), 200ms);
}

TEST_P(LinkTest, ToleratesJitterAndReordering) {
  std::vector<ChannelModel> channels = make_two_channels();
  channels[0].down.reorder_percent = 5;
  channels[1].down.jitter = 30ms;
  start_in_direction(channels);
  add_tcp_flows(sender);
  pair->run_for(8s);
  const uint64_t lost_count = get_status(0).lost_datagrams;
  EXPECT_GT(measure_goodput(8s), 0.85 * get_goodput_ceiling(channels, Side::owner));
  EXPECT_LT(get_status(0).lost_datagrams - lost_count, 20);
}

TEST_P(LinkTest, FollowsADriftingClock) {
  start_with_options({.channels = {make_channel(1, 1, 10ms), make_channel(1, 1, 25ms)}, .clock_drift_ppm = 500});
  pair->run_for(600s);
  add_tcp_flows(sender);
  pair->run_for(30s);
  EXPECT_GT(measure_goodput(60s), 1.6);
}

TEST_P(LinkTest, LosesNothingWhenAChannelIsBlackHoledUnderLoad) {
  start(make_small_skewed_site());
  add_tcp_flows(sender);
  UdpFlow& call = add_call(sender);
  pair->run_for(15s);
  for (ChannelIndex channel = 0; channel < 4; ++channel) {
    call.reset_statistics();
    set_loss(channel, 100);
    pair->run_for(2s);
    EXPECT_LE(call.get_max_gap(), 200ms) << "channel " << int{channel};
    set_loss(channel, 0);
    pair->run_for(5s);
  }
  expect_complete(call);
  EXPECT_EQ(pair->get_counters(sender).skipped.get_total(), 0);
}

TEST_P(LinkTest, LosesNothingDuringAnOutageOfAllChannels) {
  start(make_two_channels());
  const UdpFlow& flow = add_udp_flow(sender, 8);
  pair->run_for(2s);
  for (const double loss_percent : {100, 0}) {
    for (const ChannelIndex channel : {0, 1}) set_loss(channel, loss_percent);
    pair->run_for(2500ms);
  }
  expect_complete(flow);
}

TEST_P(LinkTest, KeepsItsPortsOnceTheOwnerAnswersAgain) {
  start(make_typical_site());
  const UdpFlow& call = add_call(sender);
  pair->run_for(3s);
  pair->set_filter([](Side, ChannelIndex, ByteView) { return true; });
  pair->run_for(2s);
  pair->set_filter({});
  pair->run_for(150ms);
  const uint32_t satellite_port = pair->get_port(3);
  int relay_request_count = 0;
  pair->set_filter([&](Side side, ChannelIndex, ByteView datagram) {
    const bool requests_relay = std::get<ChannelHeader>(parse_channel_header(datagram)).requests_relay;
    relay_request_count += side == Side::agent && requests_relay ? 1 : 0;
    return false;
  });
  pair->run_for(3s);
  pair->set_filter({});
  EXPECT_EQ(pair->get_port(3), satellite_port);
  EXPECT_EQ(relay_request_count, 0);
  expect_complete(call);
}

TEST_P(LinkTest, AbandonsAndReportsALastPacketThatNeverGetsThrough) {
  start(make_two_channels());
  pair->run_for(1s);
  pair->set_filter([](Side, ChannelIndex, ByteView datagram) { return datagram.size() > 300; });
  pair->send_packet(sender, Bytes(400));
  pair->run_for(3s);
  EXPECT_EQ(pair->get_counters(sender).skipped[LossReason::passed], 1);
}

TEST_P(LinkTest, AcknowledgesMoreSkippedRangesThanFitIntoAFrame) {
  start_with_options({.channels = make_two_channels(), .link = {.gap_timeout = 10ms}});
  pair->run_for(1s);
  for (const ChannelIndex channel : {0, 1}) pair->get_path(sender, channel).options.loss_percent = 10;
  add_udp_flow(sender, 8);
  pair->run_for(2s);
  EXPECT_GT(pair->get_counters(sender).skipped[LossReason::gap_timeout], 50);
}

TEST_P(LinkTest, ResumesQuicklyAtANewOwner) {
  loses_owner = true;
  start(make_typical_site());
  UdpFlow& flow = add_udp_flow(sender, 8);
  for (int crash = 0; crash < 4; ++crash) {
    pair->run_for(2130ms);
    pair->crash_owner();
    pair->run_for(350ms);
    pair->start_owner();
  }
  pair->run_for(2s);
  EXPECT_LT(flow.get_max_gap(), 480ms);
  if (sender == Side::agent) expect_complete(flow);
  EXPECT_GT(get_status(0).rate_bits_per_second, sender == Side::owner ? 6e6 : 3e6);
}

TEST_P(LinkTest, KeepsUpstreamPacketsThroughALongOwnerFailure) {
  loses_owner = true;
  start(make_small_skewed_site());
  const UdpFlow& flow = add_udp_flow(Side::agent, sender == Side::agent ? 11 : 1);
  pair->run_for(4s);
  pair->crash_owner();
  pair->run_for(3s);
  pair->start_owner();
  pair->run_for(12s);
  expect_complete(flow);
}

// The new owner lacks the payloads of the slow channel. The fast channel alone would need over 1 s to resend them.
TEST_P(LinkTest, PreloadsTheUpstreamQueueAgainInANewTerm) {
  loses_owner = true;
  start({make_channel(3, 1, 25ms), make_channel(25, 5, 310ms)});
  UdpFlow& flow = add_udp_flow(Side::agent, 3, {1200});
  pair->run_for(15s);
  flow.reset_statistics();
  pair->run_for(5s);
  const Duration steady_delay = flow.get_delay(100);
  pair->crash_owner();
  pair->start_owner();
  pair->run_for(5s);
  EXPECT_LT(flow.get_delay(100) - steady_delay, 550ms);
}

TEST_P(LinkTest, DeliversNothingTwiceWhenTheGatewayLosesItsPosition) {
  loses_owner = true;
  start(make_two_channels());
  const UdpFlow& flow = add_udp_flow(Side::agent, 2);
  add_call(sender);
  pair->run_for(1s);
  pair->crash_owner();
  pair->run_for(400ms);
  pair->start_owner(false);
  pair->run_for(1s);
  const uint64_t unconfirmed_count = pair->get_counters(Side::agent).skipped[LossReason::unconfirmed];
  EXPECT_GT(unconfirmed_count, 0);
  drain();
  EXPECT_LE(flow.get_delivered_count(), flow.get_sent_count());
  EXPECT_GE(flow.get_delivered_count() + unconfirmed_count, flow.get_sent_count());
}

TEST_P(LinkTest, PiggybacksReceiptsOnSparseTraffic) {
  start(make_typical_site());
  pair->run_for(1037ms);
  const UdpFlow& flow = add_udp_flow(sender, 0.00512, {64});
  pair->run_for(41ms);
  add_udp_flow(get_peer(sender), 0.00512, {64});
  const uint64_t start_count = pair->get_counters(sender).datagram_count;
  pair->run_for(100s);
  EXPECT_LT(pair->get_counters(sender).datagram_count - start_count, flow.get_sent_count() * 104 / 100);
}

TEST_P(LinkTest, SendsADenseFlowInFewSystemCalls) {
  start(make_typical_site());
  const UdpFlow& flow = add_udp_flow(sender, 4, {1000});
  pair->run_for(10s);
  EXPECT_LT(pair->get_counters(sender).burst_count, flow.get_sent_count() / 3);
  EXPECT_LT(pair->get_counters(get_peer(sender)).datagram_count, flow.get_sent_count() / 10);
}

TEST_P(LinkTest, UsesABackupChannelOnlyWhileTheOthersAreDown) {
  std::vector<ChannelModel> channels{make_channel(5, 5, 25ms), make_channel(5, 5, 10ms)};
  channels[1].policy = ChannelPolicy::backup;
  start(channels);
  pair->run_for(1s);
  add_tcp_flows(sender);
  EXPECT_LT(measure_load(1, 3s), 0.001);
  set_loss(0, 100);
  EXPECT_GT(measure_load(1, 3s), 3);
  set_loss(0, 0);
  pair->run_for(2s);
  EXPECT_LT(measure_load(1, 3s), 0.001);
}

TEST_P(LinkTest, CostsLittleWhenIdleAndKeepsNatMappings) {
  std::vector<ChannelModel> channels(max_channel_count, make_dsl_channel());
  channels.back().policy = ChannelPolicy::backup;
  start(channels);
  pair->run_for(10s);
  constexpr size_t udp_ipv6_header_size = 48;
  uint64_t total_bytes = 0;
  uint64_t backup_bytes = 0;
  std::array<TimePoint, max_channel_count> send_times{};
  pair->set_filter([&](Side side, ChannelIndex channel, ByteView datagram) {
    total_bytes += datagram.size() + udp_ipv6_header_size;
    backup_bytes += channel == max_channel_count - 1 ? datagram.size() + udp_ipv6_header_size : 0;
    if (side == sender) {
      EXPECT_LT(pair->get_time() - std::exchange(send_times[channel], pair->get_time()), 29s);
    }
    return false;
  });
  pair->run_for(std::chrono::hours(1));
  pair->set_filter({});
  EXPECT_LT(total_bytes * 24 * 31, 1e9);
  EXPECT_LT(backup_bytes * 24 * 31, 100e6);
  EXPECT_GT(std::ranges::min(send_times), pair->get_time() - 29s);
}

TEST_P(LinkTest, KeepsOtherBundlesFlowingWhenSaturatedOnesStallOnASmallPool) {
  PacketPool pool(2 << 20);
  std::deque<LinkPair> pairs;
  std::deque<UdpFlow> flows;
  for (uint64_t index = 0; index <= 20; ++index) {
    pairs.emplace_back(
        LinkPairOptions{.channels = make_small_skewed_site(), .shared_owner_pool = &pool, .seed = index});
    flows.emplace_back(pairs.back(), sender, index == 0 ? 1 : 16);
  }
  for (int step = 0; step < 600; ++step) {
    for (size_t index = 0; index < pairs.size(); ++index) {
      if (step == 250 && index > 0) pairs[index].get_path(sender, index % 4).stall_end_time = TimePoint(5s);
      pairs[index].run_for(10ms);
    }
  }
  EXPECT_GT(pool.get_peak_bytes(), pool.get_max_bytes() / 4);
  EXPECT_LE(pool.get_peak_bytes(), pool.get_max_bytes());
  EXPECT_LT(flows.front().get_max_gap(), 100ms);
  EXPECT_EQ(pairs.front().get_counters(sender).dropped_count, 0);
  for (const LinkPair& other : pairs) {
    EXPECT_THAT(other.get_violations(), testing::IsEmpty());
    EXPECT_EQ(other.get_counters(sender).skipped.get_total(), 0);
    EXPECT_GT(other.get_counters(sender).delivered_count, 400);
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, LinkTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
