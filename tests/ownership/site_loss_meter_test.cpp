#include "server/site_loss_meter.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

// The channel leaves the port after the datagrams with `numbers`.
bool is_lossy_after_departure(std::initializer_list<uint32_t> numbers) {
  constexpr BundleId bundle_id{1};
  const TimePoint now(1s);
  SiteLossMeter meter;
  SiteLossMeter::Sample sample;
  for (const uint32_t number : numbers)
    meter.add_datagram({.bundle_id = bundle_id, .datagram_number = number}, sample, now);
  meter.finish_channel(bundle_id, sample, now);
  return meter.count_bundles(now).lossy_count > 0;
}

TEST(SiteLossMeterTest, TheIncompleteSampleOfADepartingChannelCanProveLoss) {
  EXPECT_TRUE(is_lossy_after_departure({3, 6}));
  EXPECT_TRUE(is_lossy_after_departure({1, 12, 15}));
}

TEST(SiteLossMeterTest, ADepartureAfterOneInterruptionProvesNoLoss) {
  EXPECT_FALSE(is_lossy_after_departure({1, 7}));
  EXPECT_FALSE(is_lossy_after_departure({1, 12}));
  EXPECT_FALSE(is_lossy_after_departure({1, 12, 13}));
}

}  // namespace
}  // namespace stackbond
