// Each case states the channels and the queue, and the schedule that results.

#include "multilink/scheduler.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace stackbond {
namespace {

class SchedulerTest : public testing::Test {
 protected:
  // Adds a channel whose capacity has been measured. Receipts return in 10 ms.
  ChannelSnapshot& add_channel(double mbps, Duration delay) {
    channels.push_back({.index = static_cast<ChannelIndex>(channels.size()), .capacity = mbps * 125'000});
    set_delay(channels.back(), delay);
    return channels.back();
  }

  static void set_delay(ChannelSnapshot& channel, Duration delay) {
    channel.delay = delay;
    channel.feedback_delay = channel.base_feedback_delay = delay + 10ms;
  }

  // Lists the assignments as "INDEX[ slow][ after THRESHOLD KB]", and keeps the classes for the next call.
  std::string describe_schedule() {
    const Schedule schedule = make_schedule(channels, queue, classes);
    classes = schedule.classes;
    std::vector<std::string> parts;
    for (const auto& [channel, is_slow, threshold] : schedule.assignments) {
      parts.push_back(fmt::format("{}{}{}", channel.index, is_slow ? " slow" : "",
                                  threshold.bytes < 2000 ? "" : fmt::format(" after {} KB", threshold.bytes / 1000)));
    }
    return fmt::format("{}", fmt::join(parts, ", "));
  }

  std::vector<ChannelSnapshot> channels;
  QueueSummary queue;
  ChannelClasses classes;
};

TEST_F(SchedulerTest, ASlowerChannelStartsAtABacklogAndStopsAtASmallerOne) {
  add_channel(8, 50ms);
  add_channel(8, 10ms);
  EXPECT_EQ(describe_schedule(), "1, 0 after 30 KB");
  channels[0].is_in_use = true;
  EXPECT_EQ(describe_schedule(), "1, 0 after 4 KB");
}

TEST_F(SchedulerTest, ASlowChannelTakesWhatWaitsForItsLeadTimeAndChangesItsClassWithHysteresis) {
  add_channel(8, 10ms);
  ChannelSnapshot& channel = add_channel(8, 75ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 48 KB");
  set_delay(channel, 85ms);
  EXPECT_EQ(describe_schedule(), "0, 1 slow after 135 KB");
  set_delay(channel, 75ms);
  EXPECT_EQ(describe_schedule(), "0, 1 slow after 125 KB");
  set_delay(channel, 60ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 37 KB");
}

TEST_F(SchedulerTest, ASlowChannelCarriesTheHeadIfTheFastOneIsTiny) {
  add_channel(0.8, 10ms);
  add_channel(100, 310ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 22 KB");
}

TEST_F(SchedulerTest, AChannelThatHasJustFailedKeepsTheHeadOffSlowAndBackupChannels) {
  add_channel(8, 10ms).is_usable = false;
  add_channel(8, 310ms);
  add_channel(8, 10ms).policy = ChannelPolicy::backup;
  EXPECT_EQ(describe_schedule(), "");
  channels.erase(channels.begin());
  EXPECT_EQ(describe_schedule(), "1");
  channels.erase(channels.begin());
  EXPECT_EQ(describe_schedule(), "2");
}

TEST_F(SchedulerTest, AMeteredChannelTakesOnlyOverflow) {
  add_channel(8, 10ms).policy = ChannelPolicy::metered;
  add_channel(8, 20ms);
  EXPECT_EQ(describe_schedule(), "1");
  queue.needs_metered_channels = true;
  EXPECT_EQ(describe_schedule(), "1, 0 after 5 KB");
}

TEST_F(SchedulerTest, ATransferStartsOnTheChannelThatWillCarryMostOfIt) {
  add_channel(16, 10ms);
  ChannelSnapshot& wide = add_channel(40, 30ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 30 KB");
  queue.needs_steady_delay = true;
  EXPECT_EQ(describe_schedule(), "1, 0");
  wide.mean_capacity = 20 * 125'000;
  EXPECT_EQ(describe_schedule(), "1, 0");
  wide.mean_capacity = 17 * 125'000;
  EXPECT_EQ(describe_schedule(), "0, 1 after 30 KB");
}

TEST_F(SchedulerTest, AChannelThatWasNeverFullIsPresumedWideOnlyIfItIsNearAndTheFasterOneIsNarrow) {
  queue.needs_steady_delay = true;
  add_channel(16, 10ms);
  ChannelSnapshot& unknown = add_channel(4, 18ms);
  channels[0].is_starting = unknown.is_starting = true;
  // A window of two round trips reaches it anyway.
  EXPECT_EQ(describe_schedule(), "0, 1 after 15 KB");
  channels[0].is_starting = false;
  set_delay(unknown, 32ms);
  EXPECT_EQ(describe_schedule(), "1, 0");
  set_delay(unknown, 50ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 60 KB");
  set_delay(unknown, 32ms);
  channels[0].mean_capacity = channels[0].capacity = 80 * 125'000;
  EXPECT_EQ(describe_schedule(), "0, 1 after 165 KB");
}

TEST_F(SchedulerTest, BesideARealTimeFlowOnlyTheBestChannelAndItsEqualsCarryNumbers) {
  for (const Duration delay : {10ms, 14ms, 30ms}) add_channel(8, delay);
  EXPECT_EQ(describe_schedule(), "0, 1 after 3 KB, 2 after 27 KB");
  queue.real_time_rate = 10'000;
  EXPECT_EQ(describe_schedule(), "0, 1 after 3 KB, 2 slow after 129 KB");
}

TEST_F(SchedulerTest, TheTailDelayCountsPeaksLossesAndStalls) {
  queue.real_time_rate = 10'000;
  for (const ChannelSnapshot& fault : std::vector<ChannelSnapshot>{
           {.was_recently_full = true, .peak_delay = 30ms}, {.has_random_loss = true}, {.recent_stall_time = 50ms}}) {
    channels = {fault};
    channels[0].capacity = channels[0].mean_capacity = 5e6;
    set_delay(channels[0], 20ms);
    add_channel(8, 30ms);
    EXPECT_TRUE(describe_schedule().starts_with("1, 0 slow"));
    classes = {};
  }
}

TEST_F(SchedulerTest, ARealTimeLoadThatExceedsTheBestChannelGetsTheNextOne) {
  for (const Duration delay : {10ms, 30ms, 50ms}) add_channel(2, delay);
  queue.real_time_rate = 300'000;
  describe_schedule();
  EXPECT_EQ(classes.slow, get_channel_bit(2));
}

TEST_F(SchedulerTest, RealTimePacketsAreDuplicatedOnlyAfterLossesAndOnANearUnmeteredChannelWithRoom) {
  queue = {.real_time_rate = 300'000, .needs_metered_channels = true};
  add_channel(20, 10ms);
  add_channel(20, 310ms);
  add_channel(20, 50ms).policy = ChannelPolicy::metered;
  add_channel(3, 50ms);
  add_channel(20, 60ms);
  EXPECT_EQ(make_schedule(channels, queue, classes).duplicate_channel, std::nullopt);
  channels[0].has_random_loss = true;
  EXPECT_EQ(make_schedule(channels, queue, classes).duplicate_channel, 4);
  channels.pop_back();
  EXPECT_EQ(make_schedule(channels, queue, classes).duplicate_channel, std::nullopt);
}

TEST_F(SchedulerTest, BesideARealTimeFlowAConnectionIsHeldInsteadOfStartingOnTheDominantChannel) {
  add_channel(8, 10ms);
  add_channel(72, 40ms);
  EXPECT_EQ(make_schedule(channels, queue, classes).flow_limits.handshake_delay, 0ms);
  queue.real_time_rate = 10'000;
  EXPECT_GE(make_schedule(channels, queue, classes).flow_limits.handshake_delay, 30ms);
}

TEST_F(SchedulerTest, NoDelayFloorReachesForCapacityBeyondTheRatePlan) {
  add_channel(8, 10ms);
  add_channel(80, 310ms);
  const Schedule schedule = make_schedule(channels, queue, classes);
  EXPECT_EQ(get_delay_floor_limits(schedule, 2e6).steps.size(), 1);
  EXPECT_EQ(get_delay_floor_limits(schedule, 1e6).steps.size(), 0);
}

TEST_F(SchedulerTest, ATunnelWithACallLosesOnlyAChannelThatAddsLittle) {
  add_channel(80, 10ms);
  add_channel(40, 50ms);
  add_channel(8, 75ms);
  queue.has_tunneled_call = true;
  EXPECT_EQ(describe_schedule(), "0, 1 after 300 KB, 2 slow after 1875 KB");
}

}  // namespace
}  // namespace stackbond
