#include <gtest/gtest.h>

#include "operations/group_activity.h"
#include "server/channel_rate_meter.h"

namespace stackbond::ctl {
namespace {

GroupSample make_sample(Duration time, const BundleTotals& totals) {
  return {.time = TimePoint() + time, .servers = Json::array(), .shard_ids = {1}, .bundles = {{BundleId{7}, totals}}};
}

TEST(GroupActivity, DividesDownstreamBytesByTheTimeBetweenTheirCheckpoints) {
  // 8 Mbit/s. Five checkpoints lie between two samples that are 2.1 s apart.
  const GroupSample first = make_sample(450ms, {.owner_incarnation = 1, .down_bytes = 0, .down_age = 450ms});
  const GroupSample second = make_sample(2550ms, {.owner_incarnation = 1, .down_bytes = 2'500'000, .down_age = 50ms});
  EXPECT_NEAR(describe_activity({}, first, second, 1, "down_mbps")["total"]["down_mbps"].get<double>(), 8, 0.01);
}

TEST(GroupActivity, IncludesTheLossOfABundleWithoutAnOwner) {
  const Json activity =
      describe_activity({}, make_sample(0s, {}), make_sample(2s, {.lost_packets = 1000}), 1, "lost_pps");
  EXPECT_EQ(activity["total"]["lost_pps"], 500);
  EXPECT_EQ(activity["total"]["bundles"], 0);
  EXPECT_EQ(activity["bundles"].size(), 1);
}

TEST(ChannelRateMeter, AveragesTheLossOverSecondsAndForgetsIt) {
  struct Link {
    ChannelStatus status;
    [[nodiscard]] ChannelStatus get_channel_status(ChannelIndex /*index*/) const { return status; }
  } link;
  TimePoint now;
  ChannelRateMeter meter(now);
  const auto send_datagrams = [&](int duration_s, uint64_t lost_per_second) {
    for (int second = 0; second < duration_s; ++second) {
      link.status.sent_datagrams += 2000;
      link.status.lost_datagrams += lost_per_second;
      meter.sample_counters(link, now += 1s);
    }
    return meter.compute_rates(0, link.status, now).loss_fraction.value();
  };
  EXPECT_NEAR(send_datagrams(20, 6), 0.003, 0.0001);
  EXPECT_LT(send_datagrams(1, 40), 0.01);
  EXPECT_GT(send_datagrams(2, 400), 0.03);
  EXPECT_EQ(meter.compute_rates(0, link.status, now + 120s).loss_fraction, std::nullopt);
}

}  // namespace
}  // namespace stackbond::ctl
