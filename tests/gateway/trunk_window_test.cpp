#include "gateway/forwarding/trunk_window.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

TEST(TrunkWindowTest, StaysSmallForAnOwnerThatSharesItsCpu) {
  constexpr uint64_t mean_bytes_per_millisecond = 80'000;
  TrunkWindow window;
  uint64_t sent_bytes = 0;
  uint64_t handled_bytes = 0;
  for (int milliseconds = 0; milliseconds < 5000; ++milliseconds) {
    const TimePoint now(milliseconds * 1ms);
    if (milliseconds % 14 == 13) {
      handled_bytes = std::min(sent_bytes, handled_bytes + 14 * mean_bytes_per_millisecond);
      window.record_handled(handled_bytes, now);
    }
    while (window.is_open(sent_bytes)) sent_bytes += 1500;
    window.record_sent(sent_bytes, /*is_limited=*/true, now);
    ASSERT_LE(sent_bytes - handled_bytes, 35 * mean_bytes_per_millisecond) << milliseconds;
  }
  EXPECT_GE(handled_bytes, 5000 * mean_bytes_per_millisecond * 9 / 10);
}

}  // namespace
}  // namespace stackbond
