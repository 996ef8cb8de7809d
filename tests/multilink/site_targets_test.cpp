// The targets of docs/bonding.md for calls, metered channels and transfers. bench/link_bench judges more sites.

#include "lab/link_pair/site_targets.h"

#include "lab/link_pair/workloads.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

class SiteTargetTest : public LinkPairTest {
 protected:
  void start_warm_site(const std::vector<ChannelModel>& channels) {
    if (workloads) workloads->stop_flows();
    start_in_direction(channels);
    workloads.emplace(*pair, 1);
    workloads->warm_up();
  }

  void start_transfers(int count, Side side, SenderModel model = {}) {
    for (; count > 0; --count) workloads->start_transfer(side, model);
  }

  void TearDown() override {
    if (workloads) workloads->stop_flows();
    LinkPairTest::TearDown();
  }

  static ChannelModel make_low_orbit_channel() {
    ChannelModel channel = make_leo_channel(20, 10);
    for (PathOptions* const path : {&channel.down, &channel.up}) {
      path->outage_period = std::exchange(path->stall_period, 0s);
      path->outage_duration = 150ms;
    }
    return channel;
  }

  static constexpr SenderModel bbr{.uses_bbr = true};
  static constexpr SenderModel vpn{.uses_bbr = true, .transport = Transport::vpn};
  std::optional<Workloads> workloads;
};

TEST_P(SiteTargetTest, AVideoCallThatStartsBesideManyTransfersOfAnyKindStaysClear) {
  for (const SenderModel model : {SenderModel{}, {.transport = Transport::quic}, {.transport = Transport::vpn}}) {
    start_warm_site({make_channel(6, 6, 10ms), make_channel(5, 5, 35ms), make_channel(5, 5, 310ms)});
    for (const Side side : both_sides) start_transfers(20, side, model);
    pair->run_for(8s);
    const FrameFlow& call = workloads->start_frames(sender, 3);
    EXPECT_GT(workloads->measure_goodput(20s), 20);
    workloads->stop_flows();
    EXPECT_LT(call.get_late_percent(), 2) << static_cast<int>(model.transport);
    EXPECT_LT(call.get_delay(90), 45ms) << static_cast<int>(model.transport);
  }
}

TEST_P(SiteTargetTest, OnlyTheFirstFramesOfACallWaitForTheSlowerChannelsOfRunningTransfers) {
  start_warm_site({make_channel(10, 10, 5ms), make_channel(10, 10, 60ms)});
  start_transfers(8, sender);
  pair->run_for(2s);
  const FrameFlow& call = workloads->start_frames(sender, 2);
  pair->run_for(1s);
  EXPECT_LT(call.get_delay(87), 35ms);
}

TEST_P(SiteTargetTest, AChannelThatHasNumberedAheadServesTheHeadOnceACallBegins) {
  for (Duration lead_time = 60ms; lead_time < 200ms; lead_time += 10ms) {
    start_warm_site({make_channel(8, 8, 31ms), make_channel(0.8, 0.8, 18ms)});
    start_transfers(20, sender);
    pair->run_for(lead_time);
    const FrameFlow& call = workloads->start_frames(sender, 0.48, 30, 500);
    pair->run_for(1500ms);
    EXPECT_LT(call.get_delay(100), 250ms) << lead_time / 1ms;
  }
}

TEST_P(SiteTargetTest, AnOverflowOfItsShortBufferDoesNotKeepACallOffTheBestChannel) {
  for (const double mbps : {30, 45, 60, 90}) {
    start_warm_site({make_fibre_channel(mbps, mbps, 8ms), make_dsl_channel(5, 5, 16ms)});
    const FrameFlow& call = workloads->start_frames(sender, 3);
    start_transfers(4, sender);
    pair->run_for(2s);
    EXPECT_FALSE(get_status(0).is_slow) << mbps;
    EXPECT_LT(call.get_delay(50), 25ms) << mbps;
  }
}

TEST_P(SiteTargetTest, AVideoInsideAVpnStaysOffAMeteredChannelAcrossItsPauses) {
  std::vector channels{make_channel(3, 3, 13ms), make_channel(40, 40, 8ms)};
  channels[1].policy = ChannelPolicy::metered;
  start_warm_site(channels);
  BulkFlow& video = workloads->start_transfer(sender, vpn);
  for (int index = 0; index < 6; ++index) {
    video.request_bytes(2'000'000);
    const double metered_mbps = measure_load(1, 10s);
    EXPECT_LT(index > 1 ? metered_mbps : 0, 0.03) << index;
  }
}

TEST_P(SiteTargetTest, FlowsThatImitateACallLeaveAThirdToTransfersAndSpareAnEarlierCall) {
  start_warm_site({make_channel(8, 8, 10ms), make_channel(8, 8, 12ms)});
  const FrameFlow& call = workloads->start_frames(sender, 2.5);
  pair->run_for(1s);
  for (int index = 0; index < 10; ++index) workloads->start_frames(sender, 3);
  start_transfers(1, sender);
  pair->run_for(3s);
  EXPECT_GT(workloads->measure_goodput(10s), 0.3 * 14.6);
  workloads->stop_flows();
  EXPECT_LT(call.get_late_percent(), 2);
}

TEST_P(SiteTargetTest, TheGapsOfALowOrbitLinkDoNotDelayAGameBesideTransfers) {
  start_warm_site({make_channel(3, 3, 22ms), make_low_orbit_channel()});
  for (const Side side : both_sides) start_transfers(2, side);
  pair->run_for(4s);
  const FrameFlow& game = workloads->start_frames(sender, 0.1, 64, 200);
  EXPECT_GT(workloads->measure_goodput(30s), 22);
  EXPECT_LT(game.get_delay(99), 52ms);
}

TEST_P(SiteTargetTest, AGameOnLossyChannelsIsDuplicatedAndOneOnACleanChannelIsNot) {
  start_warm_site({make_low_orbit_channel(), make_channel(20, 10, 28ms, 0.4)});
  const FrameFlow& game = workloads->start_frames(sender, 0.2, 64, 400);
  pair->run_for(60s);
  workloads->stop_flows();
  EXPECT_LT(game.get_late_percent(60ms), 0.7);

  start_warm_site({make_dsl_channel(10, 2), make_channel(20, 10, 28ms)});
  workloads->start_frames(sender, 0.2, 64, 400);
  EXPECT_LT(measure_load(1, 60s), 0.01);
}

TEST_P(SiteTargetTest, ACallWaitsNeitherForRepairsOnAWideLineNorForTransfersOnAThinOne) {
  for (const double mbps : {20, 2}) {
    const std::vector channels{make_dsl_channel(mbps, mbps, 22ms), make_channel(4, 4, 310ms)};
    const std::vector<TargetResult> results = judge_calls({.channels = channels, .sender = sender});
    EXPECT_THAT(results, testing::SizeIs(12));
    for (const TargetResult& result : results)
      EXPECT_TRUE(result.is_met || result.name.ends_with("widest"))
          << mbps << " " << result.name << " " << result.value;
  }
}

TEST_P(SiteTargetTest, ACallThatFillsTwoThirdsOfTheOnlyChannelStaysClear) {
  start_warm_site({make_channel(3, 3, 12ms)});
  const FrameFlow& call = workloads->start_frames(sender, 2, 25, 1000);
  start_transfers(4, sender);
  EXPECT_GT(workloads->measure_goodput(15s), 0.6);
  workloads->stop_flows();
  EXPECT_LT(call.get_late_percent(), 2);
}

TEST_P(SiteTargetTest, ASenderWithASmallWindowIsNotSlowedBySlowerChannels) {
  start_warm_site({make_channel(20, 20, 3ms), make_channel(20, 20, 40ms)});
  start_transfers(1, sender, {.transport = Transport::quic, .cubic_variant = CubicVariant::quic_go});
  for (int second = 0; second < 6; ++second) EXPECT_GT(workloads->measure_goodput(1s), 17.5) << second;
}

TEST_P(SiteTargetTest, ARepeatedTransferInsideAVpnReachesAGeostationaryChannel) {
  start_warm_site({make_channel(6, 6, 14ms), make_channel(15, 15, 305ms)});
  constexpr SenderModel ipsec{.uses_bbr = true, .transport = Transport::ipsec};
  start_transfers(1, sender, ipsec);
  EXPECT_LT(workloads->measure_goodput(7s), 6);
  workloads->stop_flows();
  start_transfers(1, sender, ipsec);
  pair->run_for(5s);
  EXPECT_GT(workloads->measure_goodput(10s), 15);
}

TEST_P(SiteTargetTest, AMeteredChannelCarriesTransfersButNoVideoThatFitsTheOthers) {
  std::vector channels{make_dsl_channel(3, 1, 12ms), make_dsl_channel(2, 1), make_channel(10, 4, 25ms)};
  channels[2].policy = ChannelPolicy::metered;
  const std::vector<TargetResult> results = judge_metered_channel({.channels = channels});
  EXPECT_THAT(results, testing::SizeIs(20));
  for (const TargetResult& result : results) EXPECT_TRUE(result.is_met) << result.name << " " << result.value;
  start_warm_site(channels);
  workloads->start_frames(sender, 2.5);
  EXPECT_LT(measure_load(2, 20s), 0.01);
}

TEST_P(SiteTargetTest, ARepeatedTransferReachesAGeostationaryChannelAndPagesSoonStopWaitingForIt) {
  start_warm_site({make_channel(2, 1, 14ms), make_channel(15, 2, 305ms)});
  const Duration page_time = workloads->measure_object(sender, bbr, 30'000);
  for (const SenderModel model : {bbr, {.uses_bbr = true, .transport = Transport::quic}}) {
    start_transfers(1, sender, bbr);
    pair->run_for(7s);
    EXPECT_LT(workloads->measure_object(sender, bbr, 2'000), 300ms) << "beside the transfer";
    workloads->stop_flows();
    start_transfers(1, sender, model);
    pair->run_for(5s);
    EXPECT_GT(workloads->measure_goodput(15s), 12);
    workloads->stop_flows();
    for (int count = 0; count < 3; ++count) {
      workloads->measure_object(sender, bbr, 30'000);
      workloads->stop_flows(2s);
    }
    EXPECT_LT(workloads->measure_object(sender, bbr, 30'000), page_time * 3 / 2);
  }
}

TEST_P(SiteTargetTest, BbrGetsTheWideChannelInsideAVpnAndBesideACall) {
  for (const bool has_call : {false, true}) {
    start_warm_site({make_channel(40, 10, 28ms), make_channel(5, 2, 8ms)});
    if (has_call) workloads->start_frames(sender, 0.08, 50, 200);
    pair->run_for(1s);
    start_transfers(1, sender, has_call ? bbr : vpn);
    EXPECT_GT(workloads->measure_goodput(9s), 34) << has_call;
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, SiteTargetTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace stackbond::lab
