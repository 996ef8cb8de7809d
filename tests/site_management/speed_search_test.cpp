#include "provisioning/speed_search.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

TEST(SpeedSearchTest, FindsAnyRateFromAnyEstimateWithoutALongQueue) {
  for (const double line_kbps : {300, 1000, 7700, 48'000, 400'000}) {
    for (const uint32_t estimate_kbps : {0U, static_cast<uint32_t>(line_kbps / 20), static_cast<uint32_t>(line_kbps)}) {
      const LineRate result = search_line_rate(estimate_kbps, 1'000'000'000, [&](uint32_t rate_kbps, Duration time) {
        EXPECT_LT((rate_kbps / line_kbps - 1) * to_seconds(time), 1.0) << rate_kbps << " on " << line_kbps;
        return static_cast<uint32_t>(std::min<double>(rate_kbps, line_kbps));
      });
      EXPECT_EQ(result.rate_kbps, line_kbps);
      EXPECT_FALSE(result.is_lower_bound);
    }
  }
}

TEST(SpeedSearchTest, KeepsTheLimitOnTheBytesAndReportsALowerBound) {
  for (uint64_t max_bytes = 1000; max_bytes < 20'000'000; max_bytes *= 3) {
    double sent_bytes = 0;
    const LineRate result = search_line_rate(0, max_bytes, [&](uint32_t rate_kbps, Duration time) {
      sent_bytes += 125 * to_seconds(time) * rate_kbps;
      return rate_kbps;
    });
    EXPECT_LE(sent_bytes, max_bytes);
    EXPECT_TRUE(result.is_lower_bound);
  }
}

TEST(SpeedSearchTest, EndsOnALineThatDeliversNothing) {
  const LineRate result = search_line_rate(50'000, 100'000'000, [](uint32_t, Duration) { return 0U; });
  EXPECT_EQ(result.rate_kbps, 0);
  EXPECT_LT(result.sent_bytes, 2'000'000);
}

}  // namespace
}  // namespace stackbond
