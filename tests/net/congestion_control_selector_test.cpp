#include "net/congestion_control_selector.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

class CongestionControlSelectorTest : public testing::Test {
 protected:
  using enum CongestionControlSelector::Action;

  std::vector<CongestionControlSelector::Action> list_actions(Duration duration, uint32_t retransmissions_per_sample) {
    std::vector<CongestionControlSelector::Action> actions;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;
         now_ += CongestionControlSelector::sample_interval) {
      sample_.retransmission_count += retransmissions_per_sample;
      if (const auto action = selector_.select_action(sample_, now_); action != none) actions.push_back(action);
    }
    return actions;
  }

  CongestionControlSelector selector_;
  CongestionControlSelector::Sample sample_{.round_trip = 31ms, .min_round_trip = 30ms};
  TimePoint now_;
};

TEST_F(CongestionControlSelectorTest, UsesBbrOnlyWhileADistantPathLosesPackets) {
  EXPECT_THAT(list_actions(5s, 0), testing::IsEmpty());
  EXPECT_THAT(list_actions(500ms, 1), testing::ElementsAre(start_bbr));
  EXPECT_THAT(list_actions(9s, 1), testing::ElementsAre(start_bbr));
  EXPECT_THAT(list_actions(20s, 0), testing::ElementsAre(start_cubic));
  sample_.min_round_trip = 50us;
  EXPECT_THAT(list_actions(5s, 100), testing::IsEmpty());
}

TEST_F(CongestionControlSelectorTest, OneBurstOfRetransmissionsChangesNothing) {
  EXPECT_THAT(list_actions(200ms, 500), testing::IsEmpty());
  EXPECT_THAT(list_actions(5s, 0), testing::IsEmpty());
}

TEST_F(CongestionControlSelectorTest, DoesNotRestartBbrWithAnOutdatedMinimum) {
  sample_.min_round_trip = 4ms;
  EXPECT_THAT(list_actions(30s, 1), testing::ElementsAre(start_bbr));
}

}  // namespace
}  // namespace stackbond
