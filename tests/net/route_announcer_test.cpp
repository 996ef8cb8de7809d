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

TEST_F(RouteAnnouncerTest, RestoresTheRoutesAfterAnOutsideChange) {
  const std::vector prefixes{parse_prefix("192.0.2.1/32"), parse_prefix("2001:db8::/48")};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  announcer.update(prefixes, now);
  for (const char* command : {"ip link set announce0 down", "ip link set announce0 down && ip link set announce0 up",
                              "ip -4 route flush table 147", "ip -6 route flush table 147"}) {
    ASSERT_EQ(std::system(command), 0);  // NOLINT(cert-env33-c,concurrency-mt-unsafe): the commands are constant.
    ASSERT_LT(count_routes(), prefixes.size()) << command;
    announcer.update(prefixes, now += 1s);
    EXPECT_EQ(count_routes(), prefixes.size()) << command;
  }
}

// Only then does BIRD ignore a route whose device is down, in a scan that precedes the route's removal.
TEST_F(RouteAnnouncerTest, Ipv4RoutesHaveANextHop) {
  RouteAnnouncer announcer("announce0");
  announcer.update({parse_prefix("192.0.2.1/32")}, read_monotonic_clock());
  EXPECT_EQ(count_routes(RTNH_F_ONLINK), 1);
}

}  // namespace
}  // namespace stackbond
