#include "lab/emulator/channel_emulator.h"

#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "lab/scenario/trace.h"
#include "tests/support/temporary_directory.h"

namespace stackbond::lab {
namespace {

constexpr TimePoint start{1000s};
// Takes 1 ms at 8 Mbit/s.
constexpr size_t datagram_size = 1000;

class ChannelEmulatorTest : public testing::Test {
 protected:
  ChannelEmulator create_emulator(const std::vector<Fault>& faults = {}) const {
    ChannelEmulator emulator(profile, plan, start);
    for (const Fault& fault : faults) emulator.add_fault(fault, start);
    return emulator;
  }

  static std::vector<Transmission> transmit_evenly(ChannelEmulator emulator, int count, Duration interval) {
    std::vector<Transmission> results;
    results.reserve(static_cast<size_t>(count));
    for (int index = 0; index < count; ++index) {
      results.push_back(emulator.transmit(Direction::down, datagram_size, start + index * interval));
    }
    return results;
  }

  static int64_t count_outcomes(const std::vector<Transmission>& results, std::optional<DropCause> cause) {
    return std::ranges::count(results, cause, &Transmission::drop_cause);
  }

  ChannelProfile profile{.rate_mbps = {8, 4}, .queue_duration = 10ms, .mtu_bytes = 1400};
  ChannelPlan plan{.rate_mbps = {8, 4}, .delay = 20ms, .seed = 1};
};

TEST_F(ChannelEmulatorTest, AddsSerializationTimeAndDelayPerDirection) {
  ChannelEmulator emulator = create_emulator();
  EXPECT_EQ(emulator.transmit(Direction::down, datagram_size, start).time, start + 21ms);
  EXPECT_EQ(emulator.transmit(Direction::down, datagram_size, start).time, start + 22ms);
  EXPECT_EQ(emulator.transmit(Direction::up, datagram_size, start).time, start + 22ms);
}

TEST_F(ChannelEmulatorTest, DropsDatagramsAboveTheMtuBeforeTheQueue) {
  ChannelEmulator emulator = create_emulator();
  EXPECT_EQ(emulator.transmit(Direction::down, 1401, start).drop_cause, DropCause::mtu);
  EXPECT_EQ(emulator.transmit(Direction::down, 1400, start).time, start + 21400us);
}

TEST_F(ChannelEmulatorTest, QueueHoldsItsDurationAndAtLeastOneMtu) {
  EXPECT_EQ(count_outcomes(transmit_evenly(create_emulator(), 30, 0ms), DropCause::queue), 20);
  profile.queue_duration = 1us;
  EXPECT_EQ(count_outcomes(transmit_evenly(create_emulator(), 30, 0ms), DropCause::queue), 29);
}

TEST_F(ChannelEmulatorTest, OverloadDeliversTheChannelRate) {
  EXPECT_NEAR(count_outcomes(transmit_evenly(create_emulator(), 30000, 333us), std::nullopt), 10000, 2);
}

TEST_F(ChannelEmulatorTest, LossHasTheConfiguredShareAndBurstLength) {
  profile.loss_percent = 5;
  profile.loss_burst_packets = 4;
  const std::vector<Transmission> results = transmit_evenly(create_emulator(), 400000, 2ms);
  double burst_count = 0;
  for (size_t index = 1; index < results.size(); ++index) {
    if (results[index].drop_cause && !results[index - 1].drop_cause) ++burst_count;
  }
  const auto loss_count = static_cast<double>(count_outcomes(results, DropCause::loss));
  EXPECT_NEAR(loss_count / 400000, 0.05, 0.003);
  EXPECT_NEAR(loss_count / burst_count, 4, 0.15);
}

TEST_F(ChannelEmulatorTest, JitterIsUniformAndKeepsTheOrder) {
  profile.jitter = 10ms;
  const std::vector<Transmission> sparse = transmit_evenly(create_emulator(), 10000, 20ms);
  std::array<int, 10> histogram{};
  for (int index = 0; index < 10000; ++index) {
    ++histogram.at((sparse[index].time - (start + index * 20ms + 21ms + 1us)) / 1ms);
  }
  EXPECT_THAT(histogram, testing::Each(testing::AllOf(testing::Gt(880), testing::Lt(1120))));
  EXPECT_TRUE(std::ranges::is_sorted(transmit_evenly(create_emulator(), 10000, 1ms), {}, &Transmission::time));
}

TEST_F(ChannelEmulatorTest, SeedDeterminesTheRandomStream) {
  profile.jitter = 10ms;
  const auto get_arrival = [&] { return create_emulator().transmit(Direction::down, datagram_size, start).time; };
  const TimePoint arrival = get_arrival();
  EXPECT_EQ(get_arrival(), arrival);
  plan.seed = 2;
  EXPECT_NE(get_arrival(), arrival);
}

TEST_F(ChannelEmulatorTest, OutageRecursAtItsPhase) {
  profile.outage_period = 1s;
  profile.outage_duration = 100ms;
  plan.outage_phase = 300ms;
  const std::vector<Transmission> results = transmit_evenly(create_emulator(), 300, 10ms);
  EXPECT_EQ(count_outcomes(results, DropCause::outage), 30);
  EXPECT_FALSE(results[229].drop_cause);
  EXPECT_EQ(results[230].drop_cause, DropCause::outage);
}

TEST_F(ChannelEmulatorTest, NatGenerationRisesOncePerPeriod) {
  EXPECT_EQ(create_emulator().get_nat_generation(start + 100s), 0);
  profile.nat_rebind_period = 10s;
  plan.nat_rebind_phase = 3s;
  const ChannelEmulator emulator = create_emulator();
  EXPECT_EQ(emulator.get_nat_generation(start + 2999ms), 0);
  EXPECT_EQ(emulator.get_nat_generation(start + 3s), 1);
  EXPECT_EQ(emulator.get_nat_generation(start + 23s), 3);
}

TEST_F(ChannelEmulatorTest, StallOverflowsTheQueueAndSendsItsContentsAtTheEnd) {
  const std::vector<Transmission> results = transmit_evenly(
      create_emulator({{.kind = FaultKind::channel_stall, .start = 100ms, .duration = 500ms}}), 100, 10ms);
  EXPECT_EQ(results[10].time, start + 621ms);
  EXPECT_EQ(results[19].time, start + 630ms);
  EXPECT_EQ(count_outcomes(results, DropCause::stall), 40);
}

TEST_F(ChannelEmulatorTest, EndlessStallDeliversNothing) {
  const ChannelEmulator emulator = create_emulator({{.kind = FaultKind::channel_stall}});
  EXPECT_EQ(count_outcomes(transmit_evenly(emulator, 50, 10ms), DropCause::stall), 50);
}

TEST_F(ChannelEmulatorTest, SlowdownKeepsTheQueueSizeInBytes) {
  const std::vector<Transmission> results = transmit_evenly(
      create_emulator({{.kind = FaultKind::channel_slowdown, .duration = 20ms, .rate_percent = 25}}), 30, 0ms);
  EXPECT_EQ(count_outcomes(results, std::nullopt), 10);
  EXPECT_EQ(results[4].time, start + 40ms);
  EXPECT_EQ(results[9].time, start + 45ms);
}

TEST_F(ChannelEmulatorTest, OutboundBlackholeDropsOnlyUpstreamWhileItLasts) {
  ChannelEmulator emulator =
      create_emulator({{.kind = FaultKind::channel_blackhole, .duration = 1s, .direction = FaultDirection::outbound}});
  EXPECT_EQ(emulator.transmit(Direction::up, datagram_size, start).drop_cause, DropCause::blackhole);
  EXPECT_FALSE(emulator.transmit(Direction::down, datagram_size, start).drop_cause);
  EXPECT_FALSE(emulator.transmit(Direction::up, datagram_size, start + 1s).drop_cause);
}

TEST_F(ChannelEmulatorTest, ReorderingDelaysItsShareWithoutHoldingLaterDatagrams) {
  profile.reorder_percent = 10;
  profile.reorder_delay = 5ms;
  const std::vector<Transmission> results = transmit_evenly(create_emulator(), 10000, 2ms);
  std::map<Duration, int> delay_counts;
  for (int index = 0; index < 10000; ++index) ++delay_counts[results[index].time - start - index * 2ms];
  EXPECT_NEAR(delay_counts[26ms], 1000, 100);
  EXPECT_EQ(delay_counts[21ms] + delay_counts[26ms], 10000);
}

TEST_F(ChannelEmulatorTest, TracesReplaceRateAndDelay) {
  profile.rate_trace_mbps.down = {0, 0, 0, 12};
  EXPECT_NEAR(count_outcomes(transmit_evenly(create_emulator(), 10000, 1ms), std::nullopt), 3750, 12);

  profile.rate_trace_mbps.down = {};
  profile.delay_trace_ms = {5, 12};
  const std::vector<Transmission> results = transmit_evenly(create_emulator(), 2, 10ms);
  EXPECT_THAT((std::array{results[0].time - start, results[1].time - start - 10ms}),
              testing::UnorderedElementsAre(6ms, 13ms));
}

ConfigValue write_trace(const std::string& name, const std::string& text) {
  static const TemporaryDirectory directory;
  std::ofstream(directory / name) << text;
  return ConfigFile(directory / "scenario.toml", "trace = '" + name + "'").get_root().get("trace");
}

TEST(TraceTest, CountsOpportunitiesPerMillisecond) {
  EXPECT_THAT(load_rate_trace(write_trace("valid.trace", "1\n1\n2\n4\n")), testing::ElementsAre(12, 24, 12, 0));
}

TEST(TraceTest, NamesTheLineOfAnInvalidValue) {
  EXPECT_THAT([] { load_rate_trace(write_trace("invalid.trace", "1\nfast\n")); },
              testing::ThrowsMessage<ConfigError>(testing::HasSubstr("invalid.trace:2: expected a number")));
}

}  // namespace
}  // namespace stackbond::lab
