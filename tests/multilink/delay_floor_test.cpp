#include "multilink/delay_floor.h"

#include "lab/link_pair/bbr_flow.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond {
namespace {

constexpr double full_rate = 8e6;
constexpr Duration slow_lead_time = 360ms;

class DelayFloorTest : public testing::Test {
 protected:
  void add_packet(Duration gap, size_t backlog_count) {
    now += gap;
    floor.add_arrival(gap, backlog_count, now);
    if (now < next_update_time) return;
    is_kept = floor.update(load, limits, now);
    next_update_time += 1s;
  }

  void send_for(Duration duration) {
    const Duration gap(std::lround(1e6 / load.flow_packet_rate));
    for (const TimePoint end_time = now + duration; now < end_time;) add_packet(gap, usual_backlog_count);
  }

  // Sends `window` packets per `rtt` for at least 240 ms. BBR's window in its PROBE_RTT state is 4.
  void pause_flow(Duration rtt, size_t window = 4, size_t backlog_count = 0) {
    for (const TimePoint end_time = now + 240ms; now < end_time;) {
      for (size_t index = 0; index < window; ++index) add_packet(index == 0 ? rtt : 1us, backlog_count + index % 4);
    }
    add_packet(rtt, backlog_count);
  }

  // Ends when the floor rises for BBR's second measurement of the round-trip time.
  void run_two_periods(size_t pause_window = 4, size_t pause_backlog_count = 0) {
    send_for(10s);
    pause_flow(35ms, pause_window, pause_backlog_count);
    send_for(10s);
  }

  void raise_and_measure() {
    run_two_periods();
    pause_flow(get_floor());
  }

  // A load of 2 Mbit/s fills the fastest channel.
  void use_narrow_channel() {
    load = {.flow_packet_rate = 170, .total_rate = 250'000, .is_heavy = true};
    limits.base_capacity = load.total_rate;
  }

  [[nodiscard]] Duration get_floor() const { return floor.get_duration(now); }
  [[nodiscard]] bool is_raised() const { return get_floor() > 2 * limits.skew_floor; }

  DelayFloorLimits limits{.skew_floor = 15ms,
                          .rtt = 20ms,
                          .base_capacity = full_rate,
                          .is_capacity_known = true,
                          .steps = {{.lead_time = slow_lead_time, .capacity = 1.4 * full_rate}}};
  DelayFloor::Load load{.flow_packet_rate = 5000, .total_rate = full_rate, .is_heavy = true};
  size_t usual_backlog_count = 20;
  TimePoint now;
  TimePoint next_update_time = now;
  DelayFloor floor{now};
  bool is_kept = true;
};

TEST_F(DelayFloorTest, RisesJustBeforeTheMeasurementThatFollowsAPause) {
  send_for(10s);
  pause_flow(35ms);
  send_for(9500ms);
  EXPECT_FALSE(is_raised());
  send_for(300ms);
  EXPECT_GT(get_floor(), slow_lead_time);
  pause_flow(get_floor());
  load.total_rate = 1.3 * full_rate;
  send_for(60s);
  EXPECT_LT(get_floor(), slow_lead_time);
  EXPECT_GT(get_floor(), slow_lead_time / 2);
}

TEST_F(DelayFloorTest, FollowsTheNearestChannelThatHasRoom) {
  limits.steps = {{.lead_time = 200ms, .capacity = 3 * full_rate}, {slow_lead_time, 9 * full_rate}};
  raise_and_measure();
  load.total_rate = 2 * full_rate;
  send_for(20s);
  EXPECT_THAT(get_floor(), testing::AllOf(testing::Gt(200ms), testing::Lt(250ms)));
  load.total_rate = 2.9 * full_rate;
  send_for(2s);
  EXPECT_GT(get_floor(), slow_lead_time);
}

TEST_F(DelayFloorTest, RisesBeforeTheFirstMeasurementIfASmallWindowFillsNarrowChannels) {
  use_narrow_channel();
  send_for(9600ms);
  EXPECT_FALSE(is_raised());
  send_for(200ms);
  EXPECT_GT(get_floor(), slow_lead_time);
}

TEST_F(DelayFloorTest, StaysLowIfTheWindowHasGrownLikeThatOfCubic) {
  use_narrow_channel();
  usual_backlog_count = 250;
  send_for(10s);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, StaysLowIfNoChannelHasEverBeenFull) {
  use_narrow_channel();
  limits.is_capacity_known = false;
  send_for(10s);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, ReturnsSoonIfNoMeasurementFollows) {
  run_two_periods();
  EXPECT_TRUE(is_raised());
  send_for(2500ms);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, IgnoresAStall) {
  send_for(10s);
  add_packet(250ms, 0);
  send_for(10s);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, IgnoresAPauseBeforeTheFirstMeasurement) {
  send_for(5s);
  pause_flow(35ms);
  send_for(10s);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, IgnoresAPauseWithALargerWindow) {
  run_two_periods(16);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, IgnoresAPauseOfAFlowThatHasABacklog) {
  run_two_periods(4, 100);
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, StaysLowUnlessTheFastChannelsAreFull) {
  load.total_rate = full_rate / 2;
  run_two_periods();
  EXPECT_FALSE(is_raised());
}

TEST_F(DelayFloorTest, ReturnsIfTheRateDoesNotRise) {
  raise_and_measure();
  send_for(15s);
  EXPECT_TRUE(is_raised());
  send_for(10s);
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, ReturnsPermanentlyIfTheFlowBecomesSlower) {
  raise_and_measure();
  EXPECT_GT(get_floor(), slow_lead_time);
  load.total_rate = full_rate / 3;
  send_for(12s);
  EXPECT_FALSE(is_raised());
  load.total_rate = full_rate;
  run_two_periods();
  EXPECT_EQ(get_floor(), limits.skew_floor);
}

TEST_F(DelayFloorTest, EndsOnlyAfterSeveralSecondsOfLightLoad) {
  load.is_heavy = false;
  send_for(1500ms);
  EXPECT_TRUE(is_kept);
  send_for(3s);
  EXPECT_FALSE(is_kept);
}

}  // namespace

namespace lab {
namespace {

class BbrTest : public LinkPairTest {
 protected:
  // Returns the goodput of one BBR flow in seconds 30 to 60 in Mbit/s.
  double measure_bbr(const std::vector<ChannelModel>& channels) {
    start_in_direction(channels);
    pair->run_for(1s);
    flow.emplace(*pair, sender);
    pair->run_for(30s);
    const uint64_t start_bytes = flow->get_delivered_bytes();
    pair->run_for(30s);
    flow->stop();
    return static_cast<double>(flow->get_delivered_bytes() - start_bytes) * 8e-6 / 30;
  }

  std::optional<BbrFlow> flow;
};

TEST_P(BbrTest, FillsASlowChannelThatHasMostOfTheCapacity) {
  const std::vector channels{make_dsl_channel(3, 1), make_geo_channel(12, 2, 250ms)};
  EXPECT_GT(measure_bbr(channels), 0.8 * get_goodput_ceiling(channels, Side::owner));
}

INSTANTIATE_TEST_SUITE_P(Directions, BbrTest, testing::ValuesIn(both_sides), name_direction);

}  // namespace
}  // namespace lab
}  // namespace stackbond
