// A bundle must be no worse than its best channel alone.

#include "lab/link_pair/bbr_flow.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class BestChannelTest : public LinkPairTest {
 protected:
  static ChannelModel make_jittery_channel(double mbps, Duration delay, Duration jitter) {
    ChannelModel channel = make_channel(mbps, mbps / 5, delay);
    channel.down.jitter = channel.up.jitter = jitter;
    channel.down.queue_duration = 250ms;
    return channel;
  }

  // Returns the seconds in which a new flow delivers `size` bytes.
  template <typename Flow>
  double measure_transfer(const std::vector<ChannelModel>& channels, uint64_t size) {
    start_in_direction(channels);
    pair->run_for(2s);
    auto flow = std::make_unique<Flow>(*pair, sender);
    const TimePoint start_time = pair->get_time();
    while (flow->get_delivered_bytes() < size && pair->get_time() < start_time + 60s) pair->run_for(5ms);
    flow->stop();
    finished_flows.push_back(std::move(flow));
    return to_seconds(pair->get_time() - start_time);
  }

  std::vector<std::unique_ptr<BulkFlow>> finished_flows;
};

TEST_P(BestChannelTest, ANarrowFasterLineDoesNotSlowATransferOnAWideOne) {
  for (const auto& [mbps, delay, line_mbps] : {std::tuple(150, 25ms, 16), {60, 30ms, 5}, {40, 20ms, 8}}) {
    const ChannelModel wide = make_jittery_channel(mbps, delay, 8ms);
    const ChannelModel line = make_channel(line_mbps, line_mbps / 4.0, 8ms);
    EXPECT_LT(measure_transfer<BbrFlow>({wide, line}, 20'000'000), 1.1 * measure_transfer<BbrFlow>({wide}, 20'000'000))
        << mbps;
    EXPECT_LT(measure_transfer<CubicFlow>({wide, line}, 5'000'000),
              1.2 * measure_transfer<CubicFlow>({wide}, 5'000'000))
        << mbps;
  }
}

TEST_P(BestChannelTest, ACallKeepsItsRateAboveItsFairShare) {
  start({make_channel(0.8, 0.8, 12ms), make_channel(0.6, 0.6, 16ms)});
  pair->run_for(2s);
  UdpFlow& call = add_call(sender);
  add_tcp_flows(sender, 30);
  pair->run_for(5s);
  call.reset_statistics();
  EXPECT_GT(measure_goodput(15s), 1);
  EXPECT_LT(call.get_delay(50), 80ms);
  expect_complete(call);
}

TEST_P(BestChannelTest, ManyTransfersThatStartOnThinLinesStallNoCall) {
  for (const auto& [first_mbps, second_mbps] : {std::pair(0.8, 0.6), {0.5, 0.5}, {2.0, 1.0}}) {
    std::vector channels{make_channel(first_mbps, 10, 12ms), make_channel(second_mbps, 8, 16ms)};
    for (ChannelModel& channel : channels) channel.down.queue_duration = 200ms;
    tcp_flows.clear();
    start_in_direction(channels);
    pair->run_for(2s);
    const UdpFlow& call = add_call(sender);
    pair->run_for(300ms);
    add_tcp_flows(sender, 20);
    pair->run_for(6s);
    EXPECT_LT(call.get_delay(100), 500ms) << first_mbps;
    EXPECT_EQ(pair->get_counters(sender).skipped.get_total(), 0);
    expect_complete(call);
  }
}

TEST_P(BestChannelTest, ALossyNarrowChannelDoesNotDelayACall) {
  ChannelModel lossy = make_jittery_channel(10, 35ms, 30ms);
  lossy.down.loss_percent = 3;
  lossy.down.loss_burst_packets = 3;
  start_in_direction({make_channel(100, 40, 5ms), lossy});
  pair->run_for(2s);
  const UdpFlow& call = add_call(sender);
  add_tcp_flows(sender);
  EXPECT_GT(measure_goodput(10s), 85);
  // On the first channel alone, a buffer of 30 ms would give it 35 ms.
  EXPECT_LT(call.get_delay(99), 50ms);
}

TEST_P(BestChannelTest, APolicerIsNotTakenForRandomLoss) {
  double lowest_early_share = 1;
  for (const auto& [mbps, burst_bytes] : {std::pair(25, 100'000), {8, 30'000}, {40, 1'000'000}, {25, 3'200'000}}) {
    std::vector channels{make_channel(200, 25, 10ms), make_channel(25, 25, 20ms)};
    channels[0].down.policer_mbps = mbps;
    channels[0].down.policer_burst_bytes = burst_bytes;
    tcp_flows.clear();
    start_in_direction(channels);
    pair->run_for(2s);
    const UdpFlow& call = add_call(sender);
    add_tcp_flows(sender);
    // Beside a call one channel uses late binding, and CUBIC's window takes seconds to cover its lead time.
    const double start_mbps = measure_goodput(8s);
    const double steady_mbps = measure_goodput(12s);
    EXPECT_GT(steady_mbps, 0.8 * (mbps + 25)) << mbps;
    lowest_early_share = std::min(lowest_early_share, (8 * start_mbps + 12 * steady_mbps) / 20 / (mbps + 25));
    EXPECT_LT(get_status(0).lost_datagrams, get_status(0).sent_datagrams / 20) << mbps;
    EXPECT_LT(call.get_delay(99), 80ms) << mbps;
  }
  EXPECT_GT(lowest_early_share, 0.65);
  // A known issue: the first 20 s should exceed 0.8 too.
  EXPECT_LT(lowest_early_share, 0.8);
}

TEST_P(BestChannelTest, ASlowStartThatEmptiesALargePolicerStallsTheStreamOnlyBriefly) {
  for (const double line_mbps : {120, 160, 200, 250}) {
    for (const Duration delay : {9ms, 11ms}) {
      std::vector channels{make_channel(line_mbps, 25, delay), make_channel(25, 25, 20ms)};
      channels[0].down.policer_mbps = 25;
      channels[0].down.policer_burst_bytes = 3'200'000;
      start_in_direction(channels);
      pair->run_for(2s);
      finished_flows.push_back(std::make_unique<CubicFlow>(*pair, sender, Transport::tcp, CubicVariant::linux_kernel));
      pair->run_for(330ms);
      const UdpFlow& call = add_call(sender);
      pair->run_for(4s);
      finished_flows.back()->stop();
      EXPECT_LT(call.get_delay(100), 220ms) << line_mbps;
      EXPECT_LT(get_status(0).lost_datagrams, 800) << line_mbps;
    }
  }
}

TEST_P(BestChannelTest, ACallLeavesAChannelThatOtherTrafficFills) {
  std::vector channels{make_channel(10, 10, 10ms), make_channel(10, 10, 20ms)};
  channels[0].down.queue_duration = 300ms;
  start_in_direction(channels);
  UdpFlow& call = add_call(sender);
  pair->run_for(3s);
  for (int step = 0; step < 20'000; ++step) {
    pair->get_path(sender, 0).transmit(1400, pair->get_time());
    pair->run_for(1ms);
  }
  EXPECT_LT(call.get_delay(99), 50ms);
  pair->run_for(40s);
  call.reset_statistics();
  pair->run_for(2s);
  EXPECT_LT(call.get_delay(99), 15ms);
}

TEST_P(BestChannelTest, AGigabitChannelIsFilledWithOnePollInTwoMilliseconds) {
  start_with_options({.channels = {make_channel(1000, 1000, 5ms)}, .min_poll_interval = 2ms});
  add_udp_flow(sender, 920);
  pair->run_for(1s);
  EXPECT_GT(measure_load(0, 300ms), 900);
}

TEST_P(BestChannelTest, AnAgentShapesToTheOwnersRateLimit) {
  start({make_channel(20, 20, 10ms), make_channel(20, 20, 20ms)});
  const auto set_limit = [&](uint32_t kilobits_per_second) {
    OwnerLink& owner = pair->get_owner_link();
    sender == Side::owner ? owner.set_rate_limit(kilobits_per_second)
                          : owner.announce_policies(kilobits_per_second, std::nullopt, pair->get_time());
    pair->run_for(4s);
  };
  set_limit(5000);
  const UdpFlow& call = add_call(sender);
  add_tcp_flows(sender, 4);
  EXPECT_NEAR(measure_goodput(8s), 4.7, 0.15);
  EXPECT_LT(call.get_delay(99), 30ms);
  set_limit(0);
  EXPECT_GT(measure_goodput(4s), 30);
  expect_complete(call);
}

INSTANTIATE_TEST_SUITE_P(Directions, BestChannelTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
