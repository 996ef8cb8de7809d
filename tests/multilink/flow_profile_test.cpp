#include "multilink/flow_profile.h"

#include <gtest/gtest.h>

#include <random>

namespace stackbond {
namespace {

constexpr float channel_rate = 2e6;

// Returns for how many of the milliseconds of 20 s a flow with `get_size(millisecond)` is a tunnel with a call.
int count_call_milliseconds(const std::function<size_t(int)>& get_size) {
  FlowProfile profile;
  int count = 0;
  for (int millisecond = 0; millisecond < 20'000; ++millisecond) {
    profile.add_packet({}, get_size(millisecond), channel_rate, TimePoint(1s + millisecond * 1ms));
    count += profile.is_tunnel_with_call() ? 1 : 0;
  }
  return count;
}

TEST(FlowProfileTest, FindsACallAmongATunnelsDataAndAcknowledgements) {
  std::mt19937 random(1);
  for (const auto& [interval_ms, size] : {std::pair(20, 252), {10, 200}, {60, 450}}) {
    int next_time_ms = 0;
    int packet_count = 0;
    const int count = count_call_milliseconds([&, interval_ms = interval_ms, size = size](int millisecond) -> size_t {
      if (millisecond < next_time_ms) return random() % 3 == 0 ? 104 : 1480;
      next_time_ms = ++packet_count * interval_ms + static_cast<int>(random() % (interval_ms == 20 ? 12 : 3));
      return size + random() % 20;
    });
    EXPECT_GT(count, 18'000) << interval_ms;
  }
}

TEST(FlowProfileTest, TakesNoRandomSmallPacketsForACall) {
  std::mt19937 random(1);
  for (const unsigned mean_gap_ms : {3, 8, 20, 50}) {
    EXPECT_EQ(count_call_milliseconds([&](int) { return random() % mean_gap_ms == 0 ? 200 : 1500; }), 0) << mean_gap_ms;
  }
}

// Sends `packet_count` packets at once, each `interval`.
struct SteadySender {
  FlowProfile& send_for(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += interval) {
      for (int count = 0; count < packet_count; ++count) profile.add_packet(identity, size, max_rate, now);
    }
    return profile;
  }

  size_t size = 1200;
  Duration interval = 33ms;
  int packet_count = 10;
  FlowIdentity identity;
  float max_rate = channel_rate;
  TimePoint now{1s};
  FlowProfile profile;
};

TEST(FlowProfileTest, ASteadyFlowIsRealTimeAtAnyPacketSizeAndRate) {
  for (SteadySender sender :
       std::vector<SteadySender>{{}, {60, 20ms, 1}, {1500, 4ms, 1}, {200, 600us, 1}, {400, 50ms, 1}}) {
    const double rate = static_cast<double>(sender.size) * sender.packet_count / to_seconds(sender.interval);
    EXPECT_TRUE(sender.send_for(1ms).has_priority());
    EXPECT_NEAR(sender.send_for(700ms).get_real_time_rate(), rate, 0.3 * rate) << sender.size;
    EXPECT_FALSE(sender.profile.is_established());
    EXPECT_TRUE(sender.send_for(6s).is_established()) << sender.size;
  }
}

TEST(FlowProfileTest, TcpAndQuicAreTransfersUnlessTheyAreMarked) {
  for (const FlowIdentity identity : {FlowIdentity{.is_tcp = true}, FlowIdentity{.is_handshake = true}}) {
    SteadySender sender{.identity = identity};
    EXPECT_FALSE(sender.send_for(1s).has_priority());
    sender.identity.is_handshake = false;
    EXPECT_FALSE(sender.send_for(1s).has_priority());
    sender.identity.is_expedited = true;
    EXPECT_GT(sender.send_for(1s).get_real_time_rate(), 0);
  }
}

TEST(FlowProfileTest, AnEstablishedFlowStaysRealTimeAfterAPacketThatLooksLikeAHandshake) {
  SteadySender sender;
  ASSERT_TRUE(sender.send_for(6s).is_established());
  sender.profile.add_packet({.is_handshake = true}, sender.size, sender.max_rate, sender.now);
  EXPECT_GT(sender.send_for(1s).get_real_time_rate(), 0);
}

TEST(FlowProfileTest, ASenderInSlowStartIsNeverRealTime) {
  for (const Duration rtt : {10ms, 40ms, 100ms}) {
    for (SteadySender sender{.interval = rtt}; sender.packet_count < 1000; sender.packet_count *= 2)
      ASSERT_EQ(sender.send_for(rtt).get_real_time_rate(), 0) << rtt / 1ms;
  }
}

TEST(FlowProfileTest, ARarePingIsNotRealTime) {
  EXPECT_EQ(SteadySender({.size = 84, .interval = 500ms, .packet_count = 1}).send_for(60s).get_real_time_rate(), 0);
}

TEST(FlowProfileTest, AFlowThatSpeedsUpLosesItsPriorityForLongerEachTime) {
  SteadySender sender;
  for (const Duration wait : {1s, 2s, 4s}) {
    ASSERT_GT(sender.send_for(1s).get_real_time_rate(), 0);
    sender.packet_count = 40;
    EXPECT_FALSE(sender.send_for(1s).has_priority());
    EXPECT_EQ(sender.profile.get_real_time_rate(), 0);
    sender.packet_count = 10;
    EXPECT_FALSE(sender.send_for(wait - 100ms).has_priority());
    EXPECT_TRUE(sender.send_for(300ms).has_priority());
  }
}

TEST(FlowProfileTest, AFlowThatFillsTheChannelsIsATransferEvenIfItIsMarked) {
  SteadySender sender{.identity = {.is_expedited = true}, .max_rate = 300'000};
  EXPECT_FALSE(sender.send_for(3s).has_priority());
}

}  // namespace
}  // namespace stackbond
