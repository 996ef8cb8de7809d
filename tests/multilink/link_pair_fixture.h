#pragma once

#include <gmock/gmock.h>

#include <deque>

#include "lab/link_pair/flows.h"
#include "lab/link_pair/profiles.h"

namespace stackbond::lab {

inline constexpr std::array both_sides{Side::owner, Side::agent};

// Runs a test once per direction. Every test ends by checking order, content, the loss rules and the accounting.
class LinkPairTest : public testing::TestWithParam<Side> {
 protected:
  void start_with_options(LinkPairOptions options) { pair = std::make_unique<LinkPair>(std::move(options)); }
  void start(std::vector<ChannelModel> channels) { start_with_options({.channels = std::move(channels)}); }

  // Gives the direction under test the downstream properties of `channels`.
  void start_in_direction(std::vector<ChannelModel> channels) {
    for (ChannelModel& channel : channels) {
      if (sender == Side::agent) std::swap(channel.down, channel.up);
    }
    start(std::move(channels));
  }

  UdpFlow& add_udp_flow(Side side, double rate_mbps, std::vector<size_t> packet_sizes = {1500}) {
    return udp_flows.emplace_back(*pair, side, rate_mbps, std::move(packet_sizes));
  }

  // 200 bytes every 20 ms.
  UdpFlow& add_call(Side side) { return add_udp_flow(side, 0.08, {200}); }

  void add_tcp_flows(Side side, int count = 1) {
    for (; count > 0; --count) tcp_flows.emplace_back(*pair, side);
  }

  // Returns the goodput of all TCP flows during `duration`, in Mbit/s.
  double measure_goodput(Duration duration) {
    double bytes = 0;
    for (const CubicFlow& flow : tcp_flows) bytes -= static_cast<double>(flow.get_delivered_bytes());
    pair->run_for(duration);
    for (const CubicFlow& flow : tcp_flows) bytes += static_cast<double>(flow.get_delivered_bytes());
    return bytes * 8e-6 / to_seconds(duration);
  }

  // Returns what the sender puts on `channel` during `duration`, in Mbit/s.
  double measure_load(ChannelIndex channel, Duration duration) {
    const uint64_t start_bytes = get_status(channel).sent_bytes;
    pair->run_for(duration);
    return static_cast<double>(get_status(channel).sent_bytes - start_bytes) * 8e-6 / to_seconds(duration);
  }

  void set_loss(ChannelIndex channel, double percent) {
    for (const Side side : both_sides) pair->get_path(side, channel).options.loss_percent = percent;
  }

  ChannelStatus get_status(ChannelIndex channel) { return pair->get_link(sender).get_channel_status(channel); }

  // Stops all flows and lets their packets settle.
  void drain() {
    for (UdpFlow& flow : udp_flows) flow.set_rate(0);
    for (CubicFlow& flow : tcp_flows) flow.stop();
    pair->run_for(8s);
  }

  void expect_complete(const UdpFlow& flow) {
    drain();
    EXPECT_GT(flow.get_sent_count(), 0);
    EXPECT_EQ(flow.get_delivered_count(), flow.get_sent_count());
  }

  void TearDown() override {
    if (!pair) return;
    drain();
    EXPECT_THAT(pair->get_violations(), testing::IsEmpty());
    const SideCounters& up = pair->get_counters(Side::agent);
    EXPECT_EQ(up.numbered_count, up.acknowledged_delivered_count + up.acknowledged_undelivered_count);
    const SideCounters& down = pair->get_counters(Side::owner);
    if (!loses_owner) {
      EXPECT_EQ(up.numbered_count, up.delivered_count + up.skipped.get_total());
      EXPECT_EQ(down.numbered_count, down.delivered_count + down.skipped.get_total());
    }
    EXPECT_THAT(pair->get_owner_link().get_site_report(),
                testing::Optional(testing::FieldsAre(down.delivered_count, down.skipped[LossReason::passed],
                                                     down.skipped[LossReason::gap_timeout], testing::_,
                                                     up.dropped_count, up.numbered_count)));
    for (const Side side : both_sides) EXPECT_EQ(pair->get_pool(side).get_used_bytes(), 0);
  }

  const Side sender = GetParam();
  std::unique_ptr<LinkPair> pair;
  std::deque<UdpFlow> udp_flows;
  std::deque<CubicFlow> tcp_flows;
  // The downstream packets at a crashed owner are counted by the gateway, not by the link.
  bool loses_owner = false;
};

inline std::string name_direction(const testing::TestParamInfo<Side>& info) {
  return info.param == Side::owner ? "down" : "up";
}

}  // namespace stackbond::lab
