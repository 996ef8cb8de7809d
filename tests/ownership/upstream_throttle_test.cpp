#include "server/upstream_throttle.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

class UpstreamThrottleTest : public testing::Test {
 protected:
  // Returns how often the limit changes in 1 s, while the share varies by 10% around `share`.
  int count_changes(int packet_rate, size_t packet_size, uint32_t share) {
    int change_count = 0;
    for (int index = 0; index < packet_rate; ++index) {
      now_ += Duration(1s) / packet_rate;
      throttle_.count_packet(packet_size);
      if (throttle_.update_limit(share - share / 10 * (index / 7 % 2), now_)) ++change_count;
    }
    return change_count;
  }

  UpstreamThrottle throttle_;
  TimePoint now_;
};

TEST_F(UpstreamThrottleTest, TellsALightSiteOnlyOfLargeChanges) {
  EXPECT_EQ(count_changes(50, 200, 500), 1);
  EXPECT_EQ(count_changes(50, 200, 5000), 1);
}

TEST_F(UpstreamThrottleTest, ConvertsTheShareByTheSitesPacketSizeAndEndsWithIt) {
  EXPECT_LE(count_changes(2000, 1250, 500), 21);
  EXPECT_NEAR(throttle_.get_kbps(), 4750, 250);
  count_changes(2000, 125, 500);
  EXPECT_NEAR(throttle_.get_kbps(), 475, 40);
  EXPECT_TRUE(throttle_.update_limit(0, now_));
  EXPECT_EQ(throttle_.get_kbps(), 0);
}

TEST_F(UpstreamThrottleTest, LeavesRoomForACall) {
  count_changes(2000, 64, 25);
  EXPECT_LT(throttle_.get_kbps(), 40);
  count_changes(50, 200, 25);
  EXPECT_GE(throttle_.get_kbps(), 120);
}

TEST_F(UpstreamThrottleTest, FindsACallThatTheLowestLimitHasSlowedDown) {
  throttle_.update_limit(8, now_);
  count_changes(20, 200, 8);
  EXPECT_GE(throttle_.get_kbps(), 120);
}

}  // namespace
}  // namespace stackbond
