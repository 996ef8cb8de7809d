#include "lab/hosts/clock_offset.h"

#include <gtest/gtest.h>

namespace stackbond::lab {
namespace {

TEST(ClockOffset, UsesTheShortestRoundTripAndThenMeasuresDrift) {
  constexpr TimePoint local(100s);
  constexpr TimePoint remote(3700s);
  ClockOffset offset;
  offset.add_sample(local, remote + 900ms, local + 1s);
  offset.add_sample(local + 2s, remote + 2001ms, local + 2002ms);
  EXPECT_EQ(offset.convert_to_local_time(remote + 5s), local + 5s);
  EXPECT_EQ(offset.get_error(), 1ms);

  // A slow reply proves nothing.
  offset.add_sample(local + 10s, remote + 10s, local + 12s);
  EXPECT_EQ(offset.get_error(), 1ms);
  offset.add_sample(local + 20s, remote + 20081ms, local + 20002ms);
  EXPECT_EQ(offset.get_error(), 79ms);
  EXPECT_EQ(offset.convert_to_local_time(remote + 5s), local + 5s);
}

}  // namespace
}  // namespace stackbond::lab
