#include "tests/net/announced_routes.h"

namespace stackbond {
namespace {

using RouteAnnouncerTest = PrivateNetworkTest;

int run_shell_command(const char* command) {
  return std::system(command);  // NOLINT(cert-env33-c,concurrency-mt-unsafe): the commands are constant.
}

TEST_F(RouteAnnouncerTest, RoutesFollowTheUpdatesAndVanishWithoutThem) {
  const std::vector<AnnouncedRoute> routes{{parse_prefix("192.0.2.1/32")}, {parse_prefix("2001:db8::/48")}};
  EventLoop loop;
  auto announcer = std::make_unique<RouteAnnouncer>("announce0");
  const auto announce_routes = [&](const std::vector<AnnouncedRoute>& expected) {
    return run_until(loop, [&] {
      announcer->update(expected, read_monotonic_clock());
      return count_routes() == expected.size();
    });
  };
  EXPECT_TRUE(announce_routes(routes));
  EXPECT_TRUE(announce_routes({routes[0]}));
  EXPECT_TRUE(announce_routes(routes));

  EXPECT_TRUE(run_until(loop, [] { return count_routes() == 0; })) << "the watchdog did not expire";
  EXPECT_TRUE(announce_routes(routes));

  announcer.reset();
  EXPECT_EQ(count_routes(), 0);
}

TEST_F(RouteAnnouncerTest, RestoresTheRoutesAfterAnOutsideChange) {
  const std::vector<AnnouncedRoute> routes{{parse_prefix("192.0.2.1/32")}, {parse_prefix("2001:db8::/48")}};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  announcer.update(routes, now);
  for (const char* command : {"ip link set announce0 down", "ip link set announce0 down && ip link set announce0 up",
                              "ip -4 route flush table 147", "ip -6 route flush table 147"}) {
    ASSERT_EQ(run_shell_command(command), 0);
    ASSERT_LT(count_routes(), routes.size()) << command;
    announcer.update(routes, now += 1s);
    EXPECT_EQ(count_routes(), routes.size()) << command;
    EXPECT_EQ(announcer.take_route_loss(), now - 1s) << command;
  }
}

// A restore resets the queue length. On a busy machine, the watchdog can cause one in single attempts.
TEST_F(RouteAnnouncerTest, IgnoresTheRoutesOfOtherDevices) {
  const std::vector<AnnouncedRoute> routes{{parse_prefix("192.0.2.1/32")}};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  bool has_restored = true;
  for (int attempt = 0; attempt < 20 && has_restored; ++attempt) {
    announcer.update(routes, now += 1s);
    ASSERT_EQ(run_shell_command("ip link set lo up && ip link set announce0 txqueuelen 7 && for verb in add delete; do "
                                "seq -f \"route $verb 2001:db8:%g::/48 dev lo table 147\" 1000; done | ip -batch -"),
              0);
    announcer.update(routes, now += 1s);
    has_restored = run_shell_command("ip link show announce0 | grep -q 'qlen 7'") != 0;
  }
  EXPECT_FALSE(has_restored);
}

TEST_F(RouteAnnouncerTest, KeepsItsIpv4RouteWhileIpv6IsDisabled) {
  const std::vector<AnnouncedRoute> routes{{parse_prefix("192.0.2.1/32")}, {parse_prefix("2001:db8::/48")}};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  announcer.update(routes, now);
  const auto wait_for_routes = [&](size_t expected_count) {
    EventLoop loop;
    return run_until(loop, [&] {
      announcer.update(routes, now += 1s);
      return count_routes() == expected_count;
    });
  };
  ASSERT_EQ(run_shell_command("echo 1 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(wait_for_routes(1));
  ASSERT_EQ(run_shell_command("echo 0 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(wait_for_routes(2));
}

TEST_F(RouteAnnouncerTest, ChangesRoutesWhileIpv6IsDisabled) {
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  const auto announce_routes = [&](const std::vector<AnnouncedRoute>& routes, size_t expected_count) {
    EventLoop loop;
    return run_until(loop, [&] {
      announcer.update(routes, now += 10s);
      return count_routes() == expected_count;
    });
  };
  ASSERT_EQ(run_shell_command("echo 1 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(announce_routes({{parse_prefix("192.0.2.1/32")}}, 1));
  EXPECT_TRUE(announce_routes({{parse_prefix("2001:db8::/48")}, {parse_prefix("192.0.2.2/32")}}, 1));
  EXPECT_TRUE(announce_routes({}, 0));
  ASSERT_EQ(run_shell_command("echo 0 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(announce_routes({{parse_prefix("2001:db8::/48")}}, 1));
}

TEST_F(RouteAnnouncerTest, ReplacesARouteWhoseMetricOrTableChanges) {
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  const auto make_routes = [](uint32_t metric) {
    return std::vector<AnnouncedRoute>{{parse_prefix("192.0.2.0/24"), metric}, {parse_prefix("2001:db8::/48"), metric}};
  };
  const auto expect_routes = [](const std::string& pattern) {
    const std::string command =
        "test \"$(ip route show table all proto static | grep -c .)\" = 2 && "
        "test \"$(ip route show table all | grep -c '" +
        pattern + "')\" = 2";
    EXPECT_EQ(run_shell_command(command.c_str()), 0) << pattern;
  };
  announcer.update({}, now, make_routes(4'000'000'002));
  expect_routes("table 148.* metric 4000000002");
  announcer.update(make_routes(3'999'999'999), now += 1s);
  expect_routes("table 147.* metric 3999999999");
  announcer.update(make_routes(3'999'999'997), now += 1s);
  expect_routes("table 147.* metric 3999999997");
}

TEST_F(RouteAnnouncerTest, EndsASupersededRouteInTwoSteps) {
  RouteAnnouncer announcer("announce0");
  const TimePoint now = read_monotonic_clock();
  const char* has_ending_route = "test \"$(ip route show table 149 | cut -d ' ' -f 1)\" = 192.0.2.0/24";
  announcer.update({{parse_prefix("192.0.2.0/24"), 7, /*is_superseded=*/true}, {parse_prefix("198.51.100.0/24"), 7}},
                   now);
  announcer.update({}, now);
  EXPECT_EQ(count_routes(), 0);
  EXPECT_EQ(run_shell_command(has_ending_route), 0);
  announcer.update({}, now + RouteAnnouncer::ending_duration);
  EXPECT_NE(run_shell_command(has_ending_route), 0);
}

// Only then does BIRD ignore a route whose device is down, in a scan that precedes the route's removal.
TEST_F(RouteAnnouncerTest, Ipv4RoutesHaveANextHop) {
  RouteAnnouncer announcer("announce0");
  announcer.update({{parse_prefix("192.0.2.1/32")}}, read_monotonic_clock());
  EXPECT_EQ(count_routes(RTNH_F_ONLINK), 1);
}

}  // namespace
}  // namespace stackbond
