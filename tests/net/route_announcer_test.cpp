#include "tests/net/announced_routes.h"

namespace stackbond {
namespace {

using RouteAnnouncerTest = PrivateNetworkTest;

TEST_F(RouteAnnouncerTest, RoutesFollowTheUpdatesAndVanishWithoutThem) {
  const std::vector prefixes{parse_prefix("192.0.2.1/32"), parse_prefix("2001:db8::/48")};
  EventLoop loop;
  auto announcer = std::make_unique<RouteAnnouncer>("announce0");
  const auto announce_prefixes = [&](const std::vector<IpPrefix>& expected) {
    return run_until(loop, [&] {
      announcer->update(expected, read_monotonic_clock());
      return count_routes() == expected.size();
    });
  };
  EXPECT_TRUE(announce_prefixes(prefixes));
  EXPECT_TRUE(announce_prefixes({prefixes[0]}));
  EXPECT_TRUE(announce_prefixes(prefixes));

  EXPECT_TRUE(run_until(loop, [] { return count_routes() == 0; })) << "the watchdog did not expire";
  EXPECT_TRUE(announce_prefixes(prefixes));

  announcer.reset();
  EXPECT_EQ(count_routes(), 0);
}

// Only then does BIRD ignore a route whose device is down, in a scan that precedes the route's removal.
TEST_F(RouteAnnouncerTest, Ipv4RoutesHaveANextHop) {
  RouteAnnouncer announcer("announce0");
  announcer.update({parse_prefix("192.0.2.1/32")}, read_monotonic_clock());
  EXPECT_EQ(count_routes(RTNH_F_ONLINK), 1);
}

}  // namespace
}  // namespace stackbond
