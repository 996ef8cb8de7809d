#include "server/batch_level_meter.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

class BatchLevelMeterTest : public testing::Test {
 protected:
  void SetUp() override { meter.reserve_indexes(2000); }

  // Returns the level after one sample interval with `event_count` events of each of `bundle_count` bundles.
  uint8_t run_interval(size_t bundle_count, int event_count, bool is_overloaded = false) {
    for (size_t index = 0; index < bundle_count; ++index) {
      for (int count = 0; count < event_count; ++count) meter.count_event(index);
    }
    return meter.update_level(is_overloaded, now += 250ms);
  }

  BatchLevelMeter meter;
  TimePoint now;
};

TEST_F(BatchLevelMeterTest, FollowsTheNumberOfActiveBundles) {
  EXPECT_EQ(run_interval(99, 1000), 0);
  EXPECT_EQ(run_interval(100, 1000), 1);
  EXPECT_EQ(run_interval(2000, 20), max_batch_level);
  EXPECT_EQ(run_interval(0, 0), 0);
}

TEST_F(BatchLevelMeterTest, IgnoresKeepalives) {
  for (int count = 0; count < 20; ++count) EXPECT_EQ(run_interval(2000, 1), 0);
}

TEST_F(BatchLevelMeterTest, OverloadSelectsTheHighestLevel) {
  EXPECT_EQ(run_interval(10, 1000, /*is_overloaded=*/true), max_batch_level);
  EXPECT_EQ(run_interval(10, 1000), 0);
}

}  // namespace
}  // namespace stackbond
