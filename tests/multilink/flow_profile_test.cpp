#include "multilink/flow_profile.h"

#include <gtest/gtest.h>

#include <random>

namespace stackbond {
namespace {

// Returns for how many of the milliseconds of 20 s a flow with `get_size(millisecond)` is a tunnel with a call.
int count_call_milliseconds(const std::function<size_t(int)>& get_size) {
  FlowProfile profile;
  int count = 0;
  for (int millisecond = 0; millisecond < 20'000; ++millisecond) {
    profile.add_packet({}, get_size(millisecond), TimePoint(1s + millisecond * 1ms));
    count += profile.is_tunnel_with_call() ? 1 : 0;
  }
  return count;
}

TEST(FlowProfileTest, FindsACallAmongATunnelsDataAndAcknowledgements) {
  std::mt19937 random(1);
  for (const auto& [interval_ms, size] : {std::pair(20, 252), {10, 200}, {60, 450}}) {
    int next_time_ms = 0;
    const int count = count_call_milliseconds([&, interval_ms = interval_ms, size = size](int millisecond) -> size_t {
      if (millisecond < next_time_ms) return random() % 3 == 0 ? 104 : 1480;
      next_time_ms += interval_ms + static_cast<int>(random() % 3) - 1;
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

TEST(FlowProfileTest, OnlyASparseFlowOfSmallPacketsOrAMarkedOneIsACall) {
  const auto is_call = [](FlowIdentity identity, size_t size, Duration interval) {
    FlowProfile profile;
    for (int index = 0; index < 200; ++index) profile.add_packet(identity, size, TimePoint(1s + index * interval));
    return profile.is_call();
  };
  EXPECT_TRUE(is_call({}, 200, 20ms));
  EXPECT_FALSE(is_call({}, 200, 2ms));
  EXPECT_FALSE(is_call({}, 1400, 20ms));
  EXPECT_FALSE(is_call({.is_responsive = true}, 200, 20ms));
  EXPECT_TRUE(is_call({.is_expedited = true}, 1400, 2ms));
}

}  // namespace
}  // namespace stackbond
