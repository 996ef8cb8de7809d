#include "multilink/delay_floor.h"

#include "lab/link_pair/bbr_flow.h"
#include "tests/multilink/link_pair_fixture.h"

namespace stackbond {
namespace {

constexpr double full_rate = 8e6;
constexpr Duration slow_lead_time = 360ms;

class DelayFloorTest : public testing::Test {
 protected:
  void send_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time;)
      is_kept = floor.update(rate, is_heavy, limits, now += 1s);
  }

  DelayFloorLimits limits{.rtt = 20ms, .first_capacity = full_rate, .steps = {{slow_lead_time, full_rate}}};
  double rate = full_rate;
  bool is_heavy = true;
  TimePoint now;
  DelayFloor floor{now, /*may_rise=*/true};
  bool is_kept = true;
};

TEST_F(DelayFloorTest, LeavesAShortTransferAlone) {
  send_for(9s);
  EXPECT_EQ(floor.get_duration(now), 0ms);
  send_for(1s);
  EXPECT_GT(floor.get_duration(now), 0ms);
}

TEST_F(DelayFloorTest, ReachesTheLeadTimeAndNeverDoublesTheRoundTripWithinTenSeconds) {
  std::deque<Duration> rtts(10, limits.rtt);
  for (int second = 0; second < 60; ++second) {
    send_for(1s);
    rtts.push_back(limits.rtt + floor.get_duration(now));
    EXPECT_LT(rtts.back(), 2 * rtts.front()) << second;
    rtts.pop_front();
  }
  EXPECT_EQ(floor.get_duration(now), slow_lead_time);
}

TEST_F(DelayFloorTest, ReachesAWideSlowChannelInOneStepFromANarrowLine) {
  rate = limits.first_capacity = limits.steps[0].preceding_capacity = 250'000;
  limits.total_capacity = full_rate;
  send_for(10s);
  EXPECT_EQ(floor.get_duration(now), slow_lead_time);
}

TEST_F(DelayFloorTest, StopsAtTheNearestChannelThatHasRoom) {
  limits.steps = {{200ms, full_rate}, {slow_lead_time, 3 * full_rate}};
  send_for(100s);
  EXPECT_EQ(floor.get_duration(now), 200ms);
  rate = 2.9 * full_rate;
  send_for(10s);
  EXPECT_EQ(floor.get_duration(now), slow_lead_time);
}

TEST_F(DelayFloorTest, StaysAtZeroUnlessTheFastChannelsAreFull) {
  rate = full_rate / 2;
  send_for(60s);
  EXPECT_EQ(floor.get_duration(now), 0ms);
}

TEST_F(DelayFloorTest, KeepsTheDelayOfTheHandshakeAndNeverRaisesItForQuic) {
  floor = DelayFloor(now, /*may_rise=*/false, 100ms);
  for (int second = 0; second < 60; ++second) {
    EXPECT_EQ(floor.get_duration(now), 100ms) << second;
    is_heavy = second > 5;
    send_for(1s);
    EXPECT_TRUE(is_kept) << second;
  }
}

TEST_F(DelayFloorTest, KeepsTheDelayOfTheHandshakeThroughOneSlowSecond) {
  floor = DelayFloor(now, /*may_rise=*/false, slow_lead_time);
  rate = 2 * full_rate;
  send_for(6s);
  rate = full_rate / 2;
  send_for(1s);
  EXPECT_EQ(floor.get_duration(now), slow_lead_time);
}

TEST_F(DelayFloorTest, SurvivesAPauseOfTheSender) {
  send_for(60s);
  rate = 0;
  send_for(2s);
  rate = full_rate;
  send_for(2s);
  EXPECT_EQ(floor.get_duration(now), slow_lead_time);
}

TEST_F(DelayFloorTest, ReturnsIfTheFlowBecomesSlowerAndRetriesLessAndLessOften) {
  int slow_second_count = 0;
  for (int second = 0; second < 600; ++second) {
    const bool is_slow = floor.get_duration(now) > 0ms;
    slow_second_count += is_slow ? 1 : 0;
    rate = is_slow ? full_rate / 2 : full_rate;
    send_for(1s);
  }
  EXPECT_THAT(slow_second_count, testing::AllOf(testing::Gt(3), testing::Le(15)));
}

TEST_F(DelayFloorTest, EndsOnlyAfterSeveralSecondsOfLightLoad) {
  is_heavy = false;
  send_for(2s);
  EXPECT_TRUE(is_kept);
  send_for(2s);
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
