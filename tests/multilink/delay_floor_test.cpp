#include "multilink/delay_floor.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

constexpr double full_rate = 8e6;
constexpr Duration packet_gap = 200us;

class DelayFloorTest : public testing::Test {
 protected:
  void add_packet(Duration gap) {
    now += gap;
    floor.add_arrival(gap, now);
    if (now < next_update_time) return;
    floor.update(load, limits, now);
    next_update_time += 1s;
  }

  void send_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;) add_packet(packet_gap);
  }

  // Four packets per round trip of 35 ms, as in BBR's PROBE_RTT state.
  void pause_like_bbr() {
    for (int index = 0; index < 28; ++index) add_packet(index % 4 == 0 ? 35ms : packet_gap);
  }

  // Ends at BBR's second measurement of the round-trip time.
  void run_two_bbr_periods() {
    send_for(10s);
    pause_like_bbr();
    send_for(10s);
  }

  [[nodiscard]] Duration get_floor() const { return floor.get_duration(limits, now); }

  DelayFloorLimits limits{.skew_floor = 15ms, .lead_time = 360ms, .saturation_rate = 0.75 * full_rate};
  DelayFloor::Load load{.flow_packet_rate = 1 / to_seconds(packet_gap), .total_rate = full_rate};
  TimePoint now;
  TimePoint next_update_time = now;
  DelayFloor floor{now};
};

TEST_F(DelayFloorTest, RisesJustBeforeTheMeasurementThatFollowsAPause) {
  send_for(10s);
  pause_like_bbr();
  send_for(9500ms);
  EXPECT_EQ(get_floor(), limits.skew_floor);
  send_for(300ms);
  EXPECT_GT(get_floor(), limits.lead_time);
  load.total_rate = 1.3 * full_rate;
  send_for(60s);
  EXPECT_LT(get_floor(), limits.lead_time);
  EXPECT_GT(get_floor(), limits.lead_time / 2);
}

TEST_F(DelayFloorTest, IgnoresAStall) {
  send_for(10s);
  add_packet(250ms);
  send_for(10s);
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, IgnoresAPauseAtAnotherPeriod) {
  send_for(5s);
  pause_like_bbr();
  send_for(10s);
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, StaysLowUnlessTheFastChannelsAreFull) {
  load.total_rate = full_rate / 2;
  run_two_bbr_periods();
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, StaysLowIfTheFlowAlreadyUsesASlowChannel) {
  load.uses_slow_channel = true;
  run_two_bbr_periods();
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, ReturnsIfTheRateDoesNotRise) {
  run_two_bbr_periods();
  send_for(15s);
  EXPECT_GT(get_floor(), limits.skew_floor);
  send_for(10s);
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, ReturnsForGoodIfTheFlowBecomesSlower) {
  run_two_bbr_periods();
  EXPECT_GT(get_floor(), limits.lead_time);
  load.total_rate = full_rate / 2;
  send_for(10s);
  EXPECT_EQ(get_floor(), limits.skew_floor);
  load.total_rate = full_rate;
  pause_like_bbr();
  run_two_bbr_periods();
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

}  // namespace
}  // namespace stackbond
