// Faults that users have reported against other bonding software. journal/field_reports.md lists them.

#include "tests/multilink/link_pair_fixture.h"
#include "tests/support/full_size.h"

namespace stackbond::lab {
namespace {

class FieldReportTest : public LinkPairTest {
 protected:
  // At full size, each of the two periods of a measurement lasts at least a minute.
  static Duration select_period(Duration reduced) { return select_size(reduced, std::max<Duration>(reduced, 60s)); }

  // Returns the goodput of `flow_count` CUBIC flows in Mbit/s.
  double measure_flows(const std::vector<ChannelModel>& channels, int flow_count, Duration warmup, Duration duration,
                       Transport transport = Transport::tcp) {
    tcp_flows.clear();
    start_in_direction(channels);
    for (; flow_count > 0; --flow_count) tcp_flows.emplace_back(*pair, sender, transport);
    pair->run_for(select_period(warmup));
    return measure_goodput(select_period(duration));
  }

  // Returns that goodput as a share of the ceiling.
  double measure_share(const std::vector<ChannelModel>& channels, int flow_count, Duration warmup, Duration duration) {
    return measure_flows(channels, flow_count, warmup, duration) / get_goodput_ceiling(channels, Side::owner);
  }

  // The normal channel has `normal_mbps`, and the metered one has `delay`.
  const UdpFlow& exceed_plan_beside_metered_channel(uint32_t plan_mbps, Duration delay, double normal_mbps = 12) {
    udp_flows.clear();
    std::vector channels{make_channel(normal_mbps, normal_mbps, 10ms), make_channel(20, 20, delay)};
    channels[1].policy = ChannelPolicy::metered;
    start(channels);
    OwnerLink& owner = pair->get_owner_link();
    owner.set_rate_limit(plan_mbps * 1000);
    owner.announce_policies(plan_mbps * 1000, std::nullopt, pair->get_time());
    pair->run_for(1s);
    const UdpFlow& flow = add_udp_flow(sender, 1.25 * plan_mbps);
    pair->run_for(8s);
    return flow;
  }

  const ChannelModel leo = make_leo_channel(select_size(7, 70));
  const ChannelModel cellular = make_lte_channel(select_size(18, 180));
};

TEST_P(FieldReportTest, AFastAndASlowLineAddUp) {
  EXPECT_GT(measure_share({make_channel(65, 65, 10ms), make_channel(12, 12, 40ms)}, 1, 5s, 5s), 0.85);
}

TEST_P(FieldReportTest, LeoAndCellularExceedEitherAlone) {
  // The cellular channel alone has 72% of the ceiling.
  for (const int flow_count : {1, 4}) EXPECT_GT(measure_share({leo, cellular}, flow_count, 10s, 30s), 0.75);
}

TEST_P(FieldReportTest, LeoAndCellularExceedEitherAloneWithQuic) {
  const double single_goodput = measure_flows({cellular}, 1, 10s, 20s, Transport::quic);
  EXPECT_GT(measure_flows({leo, cellular}, 1, 10s, 20s, Transport::quic), single_goodput);
}

TEST_P(FieldReportTest, UnequalAdslLinesAddUp) {
  EXPECT_GT(measure_share({make_channel(2, 2, 20ms), make_channel(3, 3, 20ms)}, 1, 10s, 20s), 0.9);
}

TEST_P(FieldReportTest, OneLossDoesNotBlockUntilTheTimeout) {
  start({make_channel(2, 2, 20ms), make_channel(3, 3, 20ms)});
  // At the lower rate one channel is idle.
  for (const double rate_mbps : {3.8, 0.5}) {
    UdpFlow& flow = add_udp_flow(sender, rate_mbps);
    pair->run_for(5s);
    flow.reset_statistics();
    pair->set_filter([this, drop_count = 1](Side side, ChannelIndex, ByteView datagram) mutable {
      return side == sender && datagram.size() > 1000 && drop_count-- > 0;
    });
    pair->run_for(2s);
    EXPECT_LT(flow.get_delay(100), 150ms);
    expect_complete(flow);
  }
}

TEST_P(FieldReportTest, TheBufferOfANarrowChannelDoesNotBlockTheStream) {
  // Its first use, at an unmeasured rate, fills a buffer of 2 s.
  start({make_dsl_channel(30, 30), make_lte_channel(1.2, 1.2, 50ms)});
  pair->run_for(1s);
  add_tcp_flows(sender);
  const UdpFlow& call = add_call(sender);
  pair->run_for(12s);
  EXPECT_GT(get_status(1).sent_bytes, 100'000);
  EXPECT_LT(call.get_delay(100), 300ms);
  EXPECT_EQ(pair->get_counters(sender).skipped.get_total(), 0);
}

TEST_P(FieldReportTest, TheReorderBufferNeedsNoConfiguration) {
  start({make_channel(25, 25, 10ms), make_channel(25, 25, 30ms), make_channel(25, 25, 60ms),
         make_channel(25, 25, 310ms)});
  const UdpFlow& flow = add_udp_flow(sender, 90);
  pair->run_for(5s);
  const uint64_t dropped_count = pair->get_counters(sender).dropped_count;
  pair->run_for(select_period(4s));
  drain();
  EXPECT_EQ(flow.get_delivered_count() + dropped_count, flow.get_sent_count());
  EXPECT_LT(pair->get_pool(get_peer(sender)).get_peak_bytes(), 5'000'000);
  const UdpFlow& light_flow = add_udp_flow(sender, 1);
  pair->run_for(5s);
  EXPECT_LT(light_flow.get_delay(99), 20ms);
}

TEST_P(FieldReportTest, ReceiptsFitIntoANarrowUplink) {
  const std::vector channels{make_channel(5, 0.5, 10ms), make_channel(5, 0.5, 25ms), make_channel(5, 0.5, 45ms)};
  start_in_direction(channels);
  const UdpFlow& flow = add_udp_flow(sender, 13);
  pair->run_for(10s);
  EXPECT_LT(pair->get_counters(get_peer(sender)).wire_bytes, pair->get_counters(sender).wire_bytes / 50);
  expect_complete(flow);
  add_tcp_flows(sender);
  pair->run_for(select_period(5s));
  EXPECT_GT(measure_goodput(select_period(10s)), 0.85 * get_goodput_ceiling(channels, Side::owner));
}

TEST_P(FieldReportTest, TwoGeostationaryLinksAddUp) {
  EXPECT_GT(measure_share({make_channel(20, 20, 350ms), make_channel(20, 20, 350ms)}, 4, 20s, 15s), 0.85);
  for (const ChannelIndex channel : {0, 1}) EXPECT_EQ(pair->get_port(channel), 1);
}

TEST_P(FieldReportTest, FindingTheRateOfGeostationaryLinksLosesNothing) {
  ChannelModel channel = make_channel(25, 25, 312ms);
  channel.down.queue_duration = 300ms;
  start_in_direction({channel, channel});
  pair->run_for(2s);
  add_udp_flow(sender, 40);
  pair->run_for(8s);
  const uint64_t start_bytes = get_status(1).sent_bytes;
  const double first_mbps = measure_load(0, 2s);
  EXPECT_GT(first_mbps + static_cast<double>(get_status(1).sent_bytes - start_bytes) * 8e-6 / 2, 40);
  for (const ChannelIndex index : {0, 1}) EXPECT_EQ(get_status(index).lost_datagrams, 0);
}

TEST_P(FieldReportTest, AGeostationaryJoinSurvivesALostDatagram) {
  start({make_channel(20, 20, 350ms)});
  pair->set_filter(
      [this, drop_count = 1](Side side, ChannelIndex, ByteView) mutable { return side == sender && drop_count-- > 0; });
  pair->run_for(760ms);
  EXPECT_EQ(pair->get_link(Side::agent).get_channel_status(0).state, ChannelState::up);
}

TEST_P(FieldReportTest, TrafficLeavesALossyDirectionAndKeepsTheOther) {
  start({make_dsl_channel(3, 3, 12ms), make_dsl_channel(3, 3), make_dsl_channel(3, 3)});
  const UdpFlow& flow = add_udp_flow(sender, 4.2);
  const UdpFlow& reverse_flow = add_udp_flow(get_peer(sender), 7);
  pair->run_for(3s);
  for (const double loss_percent : {50, 100}) {
    pair->get_path(sender, 0).options.loss_percent = loss_percent;
    pair->run_for(1s);
    EXPECT_LT(measure_load(0, 5s), 0.3);
  }
  EXPECT_LT(reverse_flow.get_delay(90), 200ms);
  expect_complete(flow);
}

TEST_P(FieldReportTest, LossIsMeasuredPerChannel) {
  start({make_channel(10, 10, 10ms), make_channel(10, 10, 10ms, 2), make_channel(10, 10, 20ms),
         make_channel(10, 10, 15ms)});
  add_udp_flow(sender, 36);
  const auto count_other_losses = [&] {
    return get_status(0).lost_datagrams + get_status(2).lost_datagrams + get_status(3).lost_datagrams;
  };
  // Finding a channel's rate can overflow its queue.
  pair->run_for(2s);
  const ChannelStatus start_status = get_status(1);
  const uint64_t startup_lost_count = count_other_losses();
  pair->run_for(select_size(30s, 140s));
  const uint64_t sent_count = get_status(1).sent_datagrams - start_status.sent_datagrams;
  const uint64_t lost_count = get_status(1).lost_datagrams - start_status.lost_datagrams;
  EXPECT_GT(sent_count, select_size(20'000, 100'000));
  EXPECT_NEAR(static_cast<double>(lost_count) / static_cast<double>(sent_count), 0.02, select_size(0.003, 0.002));
  EXPECT_EQ(count_other_losses(), startup_lost_count);
}

TEST_P(FieldReportTest, FailoverLosesNoPacket) {
  start_in_direction({make_dsl_channel(), make_lte_channel()});
  UdpFlow& flow = add_udp_flow(sender, 5);
  for (const ChannelIndex channel : {0, 1}) {
    pair->run_for(3s);
    set_loss(channel, 100);
    pair->run_for(3s);
    set_loss(channel, 0);
  }
  EXPECT_LT(flow.get_max_gap(), 300ms);
  expect_complete(flow);
}

TEST_P(FieldReportTest, AChannelRecoversFromABlockedPortAndFromRebinding) {
  start({make_channel(3, 3, 10ms), make_channel(3, 3, 15ms), make_channel(3, 3, 30ms)});
  const UdpFlow& flow = add_udp_flow(sender, 7.5);
  pair->run_for(3s);
  pair->block_port(2);
  pair->run_for(1s);
  EXPECT_GT(measure_load(2, 2s), 1);
  pair->rebind_port(2);
  pair->run_for(500ms);
  EXPECT_GT(measure_load(2, 2s), 1);
  // The other two channels cannot carry the load, so the queue may drop packets.
  drain();
  EXPECT_EQ(flow.get_delivered_count() + pair->get_counters(sender).dropped_count, flow.get_sent_count());
}

TEST_P(FieldReportTest, ARecreatedInterfaceRejoins) {
  start({make_dsl_channel(), make_lte_channel()});
  const UdpFlow& call = add_call(sender);
  for (int count = 0; count < 300; ++count) {
    pair->set_channel_open(0, false);
    pair->run_for(170ms);
    pair->set_channel_open(0, true);
    pair->run_for(330ms);
    ASSERT_EQ(get_status(0).state, ChannelState::up) << count;
  }
  expect_complete(call);
}

TEST_P(FieldReportTest, AChannelRegainsItsRateAfterACollapse) {
  start_in_direction({make_leo_channel(40), make_dsl_channel(2)});
  add_tcp_flows(sender, 4);
  pair->run_for(3s);
  pair->get_path(sender, 0).options.rate_mbps = 0.01;
  pair->run_for(5s);
  EXPECT_NE(get_status(0).state, ChannelState::up);
  EXPECT_GT(measure_goodput(55s), 1.5);
  pair->get_path(sender, 0).options.rate_mbps = 40;
  pair->get_path(sender, 0).reset_queue(pair->get_time());
  add_udp_flow(sender, 40);
  pair->run_for(9s);
  EXPECT_GT(measure_load(0, 1s), 32);
}

TEST_P(FieldReportTest, AChannelRegainsItsRateAfterEveryCollapseOfADay) {
  start_in_direction({make_leo_channel(40), make_dsl_channel(2)});
  Path& path = pair->get_path(sender, 0);
  UdpFlow& flow = add_udp_flow(sender, 0);
  // Each round lasts ten minutes, most of them under light load.
  for (int round = 0; round < select_size(1, 144); ++round) {
    // The other channel alone cannot carry this.
    flow.set_rate(3);
    pair->run_for(2s);
    path.options.rate_mbps = 0.01;
    pair->run_for(5s);
    EXPECT_NE(get_status(0).state, ChannelState::up) << round;
    pair->run_for(55s);
    path.options.rate_mbps = 40;
    path.reset_queue(pair->get_time());
    flow.set_rate(40);
    pair->run_for(9s);
    EXPECT_GT(measure_load(0, 1s), 32) << round;
    flow.set_rate(0.05);
    pair->run_for(528s);
    flow.reset_statistics();
  }
}

TEST_P(FieldReportTest, LeoReconfigurationsLoseNothing) {
  ChannelModel lossy_leo = make_leo_channel(select_size(20, 100));
  lossy_leo.down.loss_percent = lossy_leo.up.loss_percent = 1;
  EXPECT_GT(measure_share({make_dsl_channel(select_size(5, 25)), lossy_leo}, 1, 8s, select_size(24s, 540s)), 0.8);
  EXPECT_EQ(pair->get_port(1), 1);
  EXPECT_EQ(pair->get_counters(sender).skipped.get_total(), 0);
}

TEST_P(FieldReportTest, AChannelWhoseRateChangesQuicklyStaysFull) {
  // As on Starlink, the rate changes by tens of percent within a few round trips. The mean is 18 Mbit/s.
  ChannelModel channel = make_channel(18, 18, 11ms);
  std::mt19937_64 random(1);
  for (int64_t start_ms = 0; start_ms < 20'000; start_ms += 40) {
    const auto count = static_cast<int64_t>(30 + random() % 61);
    for (int64_t index = 1; index <= count; ++index)
      channel.down.capacity_trace.push_back(start_ms + 40 * index / count);
  }
  EXPECT_GT(measure_share({channel}, 1, 10s, 20s), 0.95);
}

TEST_P(FieldReportTest, TheRateEstimateFollowsAStepDown) {
  start({make_channel(100, 100, 20ms)});
  add_udp_flow(sender, 100);
  pair->run_for(1500ms);
  pair->get_path(sender, 0).options.rate_mbps = 30;
  pair->run_for(2s);
  EXPECT_NEAR(static_cast<double>(get_status(0).rate_bits_per_second), 30e6, 4.5e6);
}

TEST_P(FieldReportTest, ACallStaysFastBesideSaturatingTransfers) {
  const ChannelModel adsl = make_dsl_channel(13, 1);
  start({adsl, adsl, adsl, make_lte_channel(), make_geo_channel()});
  for (const Side side : both_sides) add_tcp_flows(side);
  UdpFlow& call = add_call(sender);
  pair->run_for(select_period(5s));
  call.reset_statistics();
  pair->run_for(select_period(15s));
  EXPECT_LT(call.get_delay(99), 150ms);
  expect_complete(call);
}

TEST_P(FieldReportTest, ACallBesideALongQueueUsesTheTwoFastestChannelsAndSurvivesTheirFailures) {
  start({make_channel(4, 4, 10ms), make_channel(4, 4, 25ms), make_channel(4, 4, 55ms), make_channel(4, 4, 310ms)});
  add_tcp_flows(sender);
  UdpFlow& call = add_call(sender);
  pair->run_for(15s);
  call.reset_statistics();
  EXPECT_GT(measure_goodput(10s), 13.5);
  EXPECT_LT(call.get_delay(99), 55ms);
  for (const ChannelIndex channel : {0, 1, 2}) {
    set_loss(channel, 100);
    pair->run_for(2s);
    set_loss(channel, 0);
    pair->run_for(6s);
  }
  EXPECT_LE(call.get_max_gap(), 200ms);
  expect_complete(call);
}

TEST_P(FieldReportTest, AnExpeditedCallAvoidsVariableChannels) {
  const ChannelModel adsl = make_dsl_channel(13, 1);
  const std::vector channels{adsl, adsl, adsl, make_lte_channel()};
  start(channels);
  for (const Side side : both_sides) add_tcp_flows(side);
  UdpFlow& call = add_call(sender);
  call.mark_expedited();
  pair->run_for(select_period(15s));
  call.reset_statistics();
  const double ceiling = get_goodput_ceiling(channels, Side::owner) + get_goodput_ceiling(channels, Side::agent);
  EXPECT_GT(measure_goodput(select_period(20s)), 0.8 * ceiling);
  EXPECT_LT(call.get_delay(99), 100ms);
  expect_complete(call);
}

TEST_P(FieldReportTest, FullSizePacketsCrossAnyPathMtu) {
  std::vector<ChannelModel> channels;
  for (const size_t mtu : {1500, 1492, 1400, 1280, 576}) {
    channels.push_back(make_channel(3, 3, 10ms));
    channels.back().down.mtu = channels.back().up.mtu = mtu;
  }
  start(channels);
  const UdpFlow& flow = add_udp_flow(sender, 12);
  const auto expect_mtu = [&](ChannelIndex channel) {
    const size_t size = pair->get_path(sender, channel).options.mtu - 28;
    EXPECT_THAT(get_status(channel).max_datagram_size, testing::AllOf(testing::Le(size), testing::Ge(size - 24)));
  };
  pair->run_for(5s);
  for (ChannelIndex channel = 0; channel < 5; ++channel) expect_mtu(channel);
  pair->get_path(sender, 0).options.mtu = 1350;
  pair->run_for(2s);
  expect_mtu(0);
  drain();
  EXPECT_EQ(flow.get_delivered_count() + pair->get_counters(sender).dropped_count, flow.get_sent_count());
}

TEST_P(FieldReportTest, AMeteredChannelCarriesOnlyOverflow) {
  std::vector channels{make_dsl_channel(), make_lte_channel(25, 8, 10ms)};
  channels[1].policy = ChannelPolicy::metered;
  start_in_direction(channels);
  pair->run_for(1s);
  UdpFlow& flow = add_udp_flow(sender, 10);
  EXPECT_LT(measure_load(1, 10s), 0.0003);
  flow.set_rate(32);
  pair->run_for(1s);
  EXPECT_GT(measure_load(1, 2s), 6);
}

TEST_P(FieldReportTest, AMeteredChannelCarriesOnlyThePartOfARatePlanThatExceedsTheOthers) {
  for (const Duration delay : {100ms, 300ms}) {
    for (const uint32_t plan_mbps : {10, 20}) {
      SCOPED_TRACE(testing::Message() << plan_mbps << " Mbit/s, " << delay / 1ms << " ms");
      const UdpFlow& flow = exceed_plan_beside_metered_channel(plan_mbps, delay);
      const uint64_t previous_count = flow.get_delivered_count();
      EXPECT_LT(measure_load(1, 6s), plan_mbps < 12 ? 0.01 : 11);
      // 1 Mbit/s is 500 packets in 6 s.
      EXPECT_GT(flow.get_delivered_count() - previous_count, 490 * plan_mbps);
    }
  }
}

TEST_P(FieldReportTest, ARatePlanThatNeedsAMeteredChannelFillsTheNormalOne) {
  for (const uint32_t plan_mbps : {14, 16}) {
    SCOPED_TRACE(plan_mbps);
    const UdpFlow& flow = exceed_plan_beside_metered_channel(plan_mbps, 100ms);
    // Without the IP and UDP headers, its capacity is 11.8 Mbit/s.
    EXPECT_GT(measure_load(0, 20s), 11);
    pair->get_path(sender, 0).options.rate_mbps = 6;
    pair->run_for(3s);
    const uint64_t previous_count = flow.get_delivered_count();
    pair->run_for(6s);
    EXPECT_GT(flow.get_delivered_count() - previous_count, 475 * plan_mbps)
        << "95% of the plan, after a fall of the capacity";
  }
}

TEST_P(FieldReportTest, ARatePlanThatNeedsAMeteredChannelIsReachedUnderLoss) {
  for (const Duration delay : {30ms, 100ms}) {
    for (const double normal_mbps : {1, 2, 4}) {
      SCOPED_TRACE(testing::Message() << normal_mbps << " Mbit/s, " << delay / 1ms << " ms");
      const UdpFlow& flow = exceed_plan_beside_metered_channel(4, delay, normal_mbps);
      for (const ChannelIndex channel : {0, 1}) set_loss(channel, 10);
      pair->run_for(4s);
      const uint64_t previous_count = flow.get_delivered_count();
      pair->run_for(60s);
      EXPECT_GT(flow.get_delivered_count() - previous_count, 19'000) << "95% of the plan";
      for (const ChannelIndex channel : {0, 1}) set_loss(channel, 0);
    }
  }
}

TEST_P(FieldReportTest, RandomLossOnAGeostationaryChannelDoesNotStartTheBackup) {
  std::vector channels{make_channel(20, 20, 300ms), make_channel(20, 20, 30ms)};
  channels[1].policy = ChannelPolicy::backup;
  start(channels);
  pair->run_for(3s);
  set_loss(0, 1);
  add_udp_flow(sender, 0.4, {1000});
  EXPECT_LT(measure_load(1, 300s), 0.008);
  pair->set_filter([&](Side side, ChannelIndex channel, ByteView) { return side == sender && channel == 0; });
  pair->run_for(1500ms);
  EXPECT_GT(measure_load(1, 2s), 0.38);
  pair->set_filter({});
  set_loss(0, 0);
}

TEST_P(FieldReportTest, RandomLossOfSparsePacketsDoesNotStartTheBackup) {
  std::vector channels{make_channel(20, 20, 300ms), make_channel(20, 20, 30ms)};
  channels[1].policy = ChannelPolicy::backup;
  for (const int packets_per_second : {1, 4, 10}) {
    SCOPED_TRACE(packets_per_second);
    udp_flows.clear();
    start(channels);
    pair->run_for(3s);
    set_loss(0, 1);
    int backup_packet_count = 0;
    pair->set_filter([&](Side, ChannelIndex channel, ByteView datagram) {
      if (channel == 1 && datagram.size() > 1000) ++backup_packet_count;
      return false;
    });
    add_udp_flow(sender, 0.008 * packets_per_second, {1000});
    pair->run_for(600s);
    pair->set_filter({});
    EXPECT_LE(backup_packet_count, packets_per_second);
  }
}

TEST_P(FieldReportTest, ANewTermDoesNotWaitForAChannelThatHadFailed) {
  loses_owner = true;
  for (const ChannelPolicy policy : {ChannelPolicy::metered, ChannelPolicy::backup}) {
    udp_flows.clear();
    std::vector channels{make_channel(20, 20, 300ms), make_channel(20, 20, 30ms)};
    channels[1].policy = policy;
    start(channels);
    add_call(Side::agent);
    pair->run_for(3s);
    set_loss(0, 100);
    pair->run_for(3s);
    // The second term starts before the channel has timed out in the first.
    for (int term_index = 0; term_index < 2; ++term_index) {
      pair->crash_owner();
      pair->start_owner();
      pair->run_for(150ms);
    }
    const UdpFlow& flow = add_udp_flow(sender, 1);
    pair->run_for(3s);
    EXPECT_LT(flow.get_delay(100), 100ms);
    set_loss(0, 0);
    pair->run_for(4s);
    EXPECT_LT(measure_load(1, 2s), 0.01) << "after the recovery of channel 0";
  }
}

TEST_P(FieldReportTest, NoPacketWaitsForOverThreeSecondsAtARateLimit) {
  start({make_channel(20, 20, 5ms)});
  pair->get_owner_link().set_rate_limit(250);
  pair->get_owner_link().announce_policies(250, std::nullopt, pair->get_time());
  pair->run_for(2s);
  for (int index = 0; index < 32; ++index) add_udp_flow(sender, 0.1);
  pair->run_for(15s);
  for (const UdpFlow& flow : udp_flows) EXPECT_LT(flow.get_delay(100), 3050ms);
}

TEST_P(FieldReportTest, UsageCountersSurviveAnOwnerCrash) {
  loses_owner = true;
  start({make_dsl_channel(), make_lte_channel()});
  UdpFlow& flow = add_udp_flow(sender, 10);
  const auto get_usage = [&](Side side) {
    const ChannelStatus status = pair->get_link(side).get_channel_status(0);
    return static_cast<double>(side == sender ? status.sent_bytes : status.received_bytes);
  };
  for (int crash = 0; crash < 3; ++crash) {
    pair->run_for(3s);
    const double usage = get_usage(Side::owner);
    EXPECT_GT(usage, 500'000);
    pair->crash_owner();
    pair->run_for(350ms);
    pair->start_owner();
    pair->run_for(500ms);
    EXPECT_GT(get_usage(Side::owner), usage);
  }
  flow.set_rate(0);
  pair->run_for(2s);
  EXPECT_NEAR(get_usage(Side::owner) / get_usage(Side::agent), 1, 0.02);
}

INSTANTIATE_TEST_SUITE_P(Directions, FieldReportTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
