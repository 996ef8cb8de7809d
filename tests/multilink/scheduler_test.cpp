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
    for (const auto& [channel, is_slow, threshold_bytes] : schedule.assignments) {
      parts.push_back(fmt::format("{}{}{}", channel.index, is_slow ? " slow" : "",
                                  threshold_bytes < 2000 ? "" : fmt::format(" after {} KB", threshold_bytes / 1000)));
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
  EXPECT_EQ(describe_schedule(), "1, 0 after 100 KB");
}

TEST_F(SchedulerTest, ATransferStartsOnTheChannelThatWillCarryMostOfIt) {
  add_channel(16, 10ms);
  ChannelSnapshot& wide = add_channel(40, 30ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 30 KB");
  queue.needs_steady_delay = true;
  EXPECT_EQ(describe_schedule(), "1, 0");
  wide.capacity = 28 * 125'000;
  EXPECT_EQ(describe_schedule(), "1, 0");
  wide.capacity = 20 * 125'000;
  EXPECT_EQ(describe_schedule(), "0, 1 after 30 KB");
}

TEST_F(SchedulerTest, AChannelThatWasNeverFullIsPresumedWideOnlyIfItIsNearAndTheFasterOneIsNarrow) {
  queue.needs_steady_delay = true;
  add_channel(16, 10ms);
  ChannelSnapshot& unknown = add_channel(4, 30ms);
  unknown.is_starting = true;
  EXPECT_EQ(describe_schedule(), "1, 0");
  set_delay(unknown, 50ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 60 KB");
  set_delay(unknown, 30ms);
  channels[0].capacity = 80 * 125'000;
  EXPECT_EQ(describe_schedule(), "0, 1 after 150 KB");
}

TEST_F(SchedulerTest, BesideACallTheHeadLeavesAChannelThatAddsLittle) {
  add_channel(80, 10ms);
  add_channel(8, 30ms);
  EXPECT_EQ(describe_schedule(), "0, 1 after 150 KB");
  queue.bytes_beside_call = 1500;
  EXPECT_EQ(describe_schedule(), "0, 1 slow after 800 KB");
}

TEST_F(SchedulerTest, BesideACallTheHeadLeavesTheThirdChannelWhileTheQueueCoversItsLeadTime) {
  for (const Duration delay : {10ms, 10ms, 50ms}) add_channel(8, delay);
  queue.bytes_beside_call = 500'000;
  EXPECT_EQ(describe_schedule(), "0, 1, 2 after 60 KB");
  queue.bytes_beside_call = 700'000;
  EXPECT_EQ(describe_schedule(), "0, 1, 2 slow after 200 KB");
  queue.bytes_beside_call = 500'000;
  EXPECT_EQ(describe_schedule(), "0, 1, 2 slow after 200 KB");
}

TEST_F(SchedulerTest, AMarkedCallKeepsTheHeadOffAVariableChannel) {
  add_channel(8, 10ms).is_variable = true;
  add_channel(8, 30ms);
  queue.prefers_steady_channels = true;
  EXPECT_EQ(describe_schedule(), "1, 0 slow after 60 KB");
}

}  // namespace
}  // namespace stackbond
