// Each case gives the controller a series of receipts, and states its phase and rates after each.

#include "multilink/rate_controller.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

namespace stackbond {
namespace {

constexpr Duration base_delay = 10ms;
constexpr Duration receipt_interval = 50ms;

class RateControllerTest : public testing::Test {
 protected:
  struct Receipt {
    double mbps = 0;
    Duration queue{};
    double lost_mbps = 0;
    bool is_limited = true;
    int count = 1;
  };

  RateControllerTest() { receive({}); }

  // Returns "PHASE CAPACITY PACING_RATE", in Mbit/s.
  std::string receive(const Receipt& receipt) {
    const auto to_bytes = [](double mbps) {
      return static_cast<size_t>(mbps * 125'000 * to_seconds(receipt_interval));
    };
    for (int index = 0; index < receipt.count; ++index) {
      now += receipt_interval;
      controller.add_sample({.delivered_bytes = to_bytes(receipt.mbps),
                             .lost_bytes = to_bytes(receipt.lost_mbps),
                             .limited_bytes = receipt.is_limited ? to_bytes(receipt.mbps + receipt.lost_mbps) : 0,
                             .send_time = now - 2 * base_delay - receipt.queue,
                             .arrival_time = now - base_delay,
                             .delay = base_delay + receipt.queue,
                             .base_delay = base_delay},
                            feedback_delay, now);
    }
    return fmt::format("{} {:.0f} {:.0f}",
                       std::array{"starting", "probing", "draining"}.at(to_underlying(controller.get_phase())),
                       controller.get_capacity() / 125'000, controller.get_pacing_rate(false, now) / 125'000);
  }

  TimePoint now{1s};
  Duration feedback_delay = 2 * base_delay;
  RateController controller;
};

TEST_F(RateControllerTest, StartsFastUntilAQueueFormsAndThenDrainsIt) {
  EXPECT_EQ(receive({.mbps = 8}), "starting 8 20");
  EXPECT_EQ(receive({.mbps = 20}), "starting 20 50");
  EXPECT_EQ(receive({.mbps = 20, .queue = 30ms}), "draining 20 12");
  EXPECT_EQ(receive({.mbps = 20, .queue = 15ms}), "draining 20 12");
  EXPECT_EQ(receive({.mbps = 12, .count = 2}), "probing 20 21");
}

TEST_F(RateControllerTest, TheCapacityOfATcpChannelAtMostHalvesInARoundTrip) {
  controller.set_over_tcp(true);
  feedback_delay = 10 * receipt_interval;
  const double initial_capacity = controller.get_capacity();
  receive({.mbps = 0.7, .queue = 200ms, .count = 10});
  EXPECT_NEAR(controller.get_capacity(), initial_capacity / 2, initial_capacity / 10);
  receive({.mbps = 0.7, .queue = 200ms, .count = 30});
  EXPECT_NEAR(controller.get_capacity(), 0.7 * 125'000, 5'000);
}

TEST_F(RateControllerTest, TheFirstWindowGrowsOnlyWithWhatArrivesInOneRoundTrip) {
  const size_t first_window = controller.get_max_window(20ms);
  EXPECT_LT(first_window, 12'000);
  receive({.mbps = 0.08, .is_limited = false, .count = 1000});
  EXPECT_LT(controller.get_max_window(20ms), first_window + 2500);
  receive({.mbps = 8});
  EXPECT_GT(controller.get_max_window(20ms), 200'000);
}

TEST_F(RateControllerTest, ALightLoadDoesNotLowerTheCapacity) {
  controller.assume_capacity(20 * 125'000);
  EXPECT_EQ(receive({.mbps = 2, .is_limited = false, .count = 100}), "probing 20 22");
}

TEST_F(RateControllerTest, TheGainRisesWhileNoQueueForms) {
  controller.assume_capacity(20 * 125'000);
  EXPECT_EQ(receive({.mbps = 20}), "probing 20 22");
  EXPECT_EQ(receive({.mbps = 20, .count = 12}), "probing 20 50");
}

TEST_F(RateControllerTest, ALongQueueLowersTheCapacityEvenUnderALightLoad) {
  controller.assume_capacity(20 * 125'000);
  EXPECT_EQ(receive({.mbps = 5, .queue = 200ms, .is_limited = false, .count = 5}), "draining 5 3");
}

TEST_F(RateControllerTest, OneLostIntervalDoesNotLowerTheCapacity) {
  controller.assume_capacity(20 * 125'000);
  EXPECT_EQ(receive({.mbps = 1, .lost_mbps = 19}), "probing 20 21");
}

TEST_F(RateControllerTest, ALossThatEndsAtTheDeliveredRateKeepsThatLimit) {
  controller.assume_capacity(50 * 125'000);
  EXPECT_EQ(receive({.mbps = 50, .lost_mbps = 5, .count = 5}), "probing 49 49");
  EXPECT_EQ(receive({.mbps = 49, .count = 35}), "probing 49 49");
  // A loss after the end of the limit confirms it for longer.
  receive({.mbps = 49, .count = 10});
  receive({.mbps = 50, .lost_mbps = 5, .count = 5});
  EXPECT_EQ(receive({.mbps = 49, .count = 140}), "probing 49 49");
}

TEST_F(RateControllerTest, ThreeBurstsOfLossesSetNoLimit) {
  controller.assume_capacity(10 * 125'000);
  for (int burst = 0; burst < 3; ++burst) {
    receive({.mbps = 9, .lost_mbps = 1.5});
    receive({.mbps = 10, .count = 2});
  }
  receive({.mbps = 40, .count = 10});
  EXPECT_GT(controller.get_pacing_rate(false, now), 40 * 125'000);
}

TEST_F(RateControllerTest, ALossThatContinuesUnderTheLimitIsRandom) {
  controller.assume_capacity(50 * 125'000);
  EXPECT_EQ(receive({.mbps = 50, .lost_mbps = 2.5, .count = 5}), "probing 49 49");
  receive({.mbps = 47, .lost_mbps = 2.3, .count = 7});
  receive({.mbps = 80, .lost_mbps = 4, .count = 20});
  EXPECT_GT(controller.get_pacing_rate(false, now), 80 * 125'000);
}

}  // namespace
}  // namespace stackbond
