// A timeout on a long path whose cause is a short pause, and no loss.

#include "tests/multilink/link_pair_fixture.h"

namespace stackbond::lab {
namespace {

constexpr Duration long_path_delay = 310ms;
constexpr Duration path_pause = 100ms;

class LateReceiptTest : public LinkPairTest {
 protected:
  // Checks the previous pair, and replaces it.
  UdpFlow& start_flow(int channel_count) {
    TearDown();
    udp_flows.clear();
    std::vector<ChannelModel> channels;
    for (int index = 0; index < channel_count; ++index)
      channels.push_back(make_channel(200, 200, long_path_delay + index * 10ms));
    channel_count_ = channel_count;
    start(channels);
    pair->run_for(2s);
    UdpFlow& flow = add_udp_flow(sender, 2.4);
    pair->run_for(5s);
    flow.reset_statistics();
    return flow;
  }

  void pause_paths(Side side) {
    for (ChannelIndex index = 0; index < channel_count_; ++index)
      pair->get_path(side, index).stall_end_time = pair->get_time() + path_pause;
  }

 private:
  int channel_count_ = 0;
};

TEST_P(LateReceiptTest, APauseOfEitherDirectionCostsNoRoundTrip) {
  for (const int channel_count : {1, 2}) {
    for (const Side paused_side : both_sides) {
      for (Duration offset = 0ms; offset < 70ms; offset += 10ms) {
        SCOPED_TRACE(testing::Message() << "channel_count=" << channel_count
                                        << " pauses_data=" << (paused_side == sender) << " offset_ms=" << offset / 1ms);
        const UdpFlow& flow = start_flow(channel_count);
        pair->run_for(offset);
        pause_paths(paused_side);
        pair->run_for(3s);
        EXPECT_LT((flow.get_delay(100) - long_path_delay) / 1ms, 200);
        expect_complete(flow);
      }
    }
  }
}

TEST_P(LateReceiptTest, DatagramsThatAreLostAfterALateReceiptAreRepaired) {
  for (Duration offset = 0ms; offset < 700ms; offset += 50ms) {
    const UdpFlow& flow = start_flow(2);
    pause_paths(get_peer(sender));
    pair->run_for(offset);
    set_loss(0, 100);
    pair->run_for(3s);
    expect_complete(flow);
  }
}

INSTANTIATE_TEST_SUITE_P(Directions, LateReceiptTest, testing::ValuesIn(both_sides), name_direction);

class LateReceiptInMoveTest : public LateReceiptTest {};

TEST_P(LateReceiptInMoveTest, AddsAtMostTheLimitOfAPlannedMove) {
  for (Duration offset = -1400ms; offset < 1500ms; offset += 50ms) {
    const UdpFlow& flow = start_flow(2);
    pair->schedule_action(pair->get_time() + 2s + offset, [this] { pause_paths(Side::owner); });
    pair->run_for(2s);
    pair->start_owner();
    pair->run_for(4s);
    EXPECT_LT((flow.get_delay(100) - long_path_delay) / 1ms, (2 * long_path_delay + 200ms) / 1ms)
        << "offset_ms=" << offset / 1ms;
    expect_complete(flow);
  }
}

INSTANTIATE_TEST_SUITE_P(Upstream, LateReceiptInMoveTest, testing::Values(Side::agent), name_direction);

}  // namespace
}  // namespace stackbond::lab
