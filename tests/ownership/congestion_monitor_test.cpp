#include "server/congestion_monitor.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

class CongestionMonitorTest : public testing::Test {
 protected:
  // Each element is the round trip of one of five peers. The others are silent. Returns the final level.
  int run_heartbeats(Duration duration, const std::vector<Duration>& round_trips) {
    for (const TimePoint end_time = now + duration; now < end_time; now += timing::heartbeat_interval) {
      for (size_t index = 0; index < round_trips.size(); ++index)
        monitor.add_round_trip(static_cast<ServerId>(index + 1), round_trips[index]);
      monitor.update_congestion(5, now);
    }
    return monitor.get_congestion().level;
  }

  CongestionMonitor monitor;
  TimePoint now{100s};
};

TEST_F(CongestionMonitorTest, LevelFollowsAStandingQueueAndEndsWithIt) {
  EXPECT_EQ(run_heartbeats(2s, {1ms, 30ms, 30ms}), 0);
  EXPECT_EQ(run_heartbeats(2s, {1ms, 400ms, 400ms}), NetworkCongestion::max_level);
  EXPECT_EQ(monitor.get_congestion().round_trip, 400ms);
  EXPECT_EQ(run_heartbeats(1500ms, {1ms, 30ms, 30ms}), 0);
  EXPECT_EQ(monitor.get_congestion().round_trip, 0ms);
}

TEST_F(CongestionMonitorTest, OneSlowPeerIsNoCongestion) { EXPECT_EQ(run_heartbeats(5s, {1ms, 1ms, 900ms}), 0); }

TEST_F(CongestionMonitorTest, OldAnswersAfterAPauseAreNoCongestion) {
  run_heartbeats(1s, {1ms, 1ms});
  now += 3s;
  EXPECT_EQ(run_heartbeats(50ms, {3s, 3s}), 0);
  EXPECT_EQ(run_heartbeats(250ms, {1ms, 1ms}), 0);
}

TEST_F(CongestionMonitorTest, SilenceEndsTheCongestion) {
  run_heartbeats(2s, {400ms, 400ms});
  EXPECT_EQ(run_heartbeats(2s, {}), 0);
}

TEST_F(CongestionMonitorTest, LongerRouteBecomesTheUsualRoundTrip) {
  EXPECT_GT(run_heartbeats(2s, {150ms, 150ms}), 0);
  EXPECT_EQ(run_heartbeats(7s, {150ms, 150ms}), 0);
}

}  // namespace
}  // namespace stackbond
