#include "multilink/mtu_prober.h"

#include <gtest/gtest.h>

namespace stackbond {
namespace {

MtuProber make_prober_after_loss_burst() {
  MtuProber prober;
  prober.assume_size(max_channel_datagram_size);
  for (int count = 0; count < 3; ++count) prober.handle_loss(max_channel_datagram_size);
  prober.handle_delivery(100);
  prober.detect_black_hole();
  return prober;
}

TEST(MtuProberTest, FallsBackWhileOnlySmallDatagramsArrive) {
  MtuProber prober = make_prober_after_loss_burst();
  EXPECT_EQ(prober.get_max_size(), MtuProber::min_size);
  EXPECT_FALSE(prober.start_probes(TimePoint()).empty());
}

// No size is left to probe then, so no probe result could raise the limit again.
TEST(MtuProberTest, EndsTheFallbackWhenADatagramOfTheLargestSizeArrives) {
  MtuProber prober = make_prober_after_loss_burst();
  prober.handle_delivery(max_channel_datagram_size);
  EXPECT_EQ(prober.get_max_size(), max_channel_datagram_size);
  EXPECT_TRUE(prober.is_measured());
}

}  // namespace
}  // namespace stackbond
