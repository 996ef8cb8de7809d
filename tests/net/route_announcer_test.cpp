#include "tests/net/announced_routes.h"

namespace stackbond {
namespace {

using RouteAnnouncerTest = PrivateNetworkTest;

int run_shell_command(const char* command) {
  return std::system(command);  // NOLINT(cert-env33-c,concurrency-mt-unsafe): the commands are constant.
}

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
    ASSERT_EQ(run_shell_command(command), 0);
    ASSERT_LT(count_routes(), prefixes.size()) << command;
    announcer.update(prefixes, now += 1s);
    EXPECT_EQ(count_routes(), prefixes.size()) << command;
  }
}

// A restore resets the queue length. On a busy machine, the watchdog can cause one in single attempts.
TEST_F(RouteAnnouncerTest, IgnoresTheRoutesOfOtherDevices) {
  const std::vector prefixes{parse_prefix("192.0.2.1/32")};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  bool has_restored = true;
  for (int attempt = 0; attempt < 20 && has_restored; ++attempt) {
    announcer.update(prefixes, now += 1s);
    ASSERT_EQ(run_shell_command("ip link set lo up && ip link set announce0 txqueuelen 7 && for verb in add delete; do "
                                "seq -f \"route $verb 2001:db8:%g::/48 dev lo table 147\" 1000; done | ip -batch -"),
              0);
    announcer.update(prefixes, now += 1s);
    has_restored = run_shell_command("ip link show announce0 | grep -q 'qlen 7'") != 0;
  }
  EXPECT_FALSE(has_restored);
}

TEST_F(RouteAnnouncerTest, KeepsItsIpv4RouteWhileIpv6IsDisabled) {
  const std::vector prefixes{parse_prefix("192.0.2.1/32"), parse_prefix("2001:db8::/48")};
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  announcer.update(prefixes, now);
  const auto wait_for_routes = [&](size_t expected_count) {
    EventLoop loop;
    return run_until(loop, [&] {
      announcer.update(prefixes, now += 1s);
      return count_routes() == expected_count;
    });
  };
  ASSERT_EQ(run_shell_command("echo 1 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(wait_for_routes(1));
  ASSERT_EQ(run_shell_command("echo 0 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(wait_for_routes(2));
}

TEST_F(RouteAnnouncerTest, ChangesRoutesAndReportsTheFaultWhileIpv6IsDisabled) {
  RouteAnnouncer announcer("announce0");
  TimePoint now = read_monotonic_clock();
  const auto announce_prefixes = [&](const std::vector<IpPrefix>& prefixes, size_t expected_count, bool lacks_ipv6) {
    EventLoop loop;
    return run_until(loop, [&] {
      announcer.update(prefixes, now += 10s);
      return count_routes() == expected_count && announcer.lacks_ipv6() == lacks_ipv6;
    });
  };
  ASSERT_EQ(run_shell_command("echo 1 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(announce_prefixes({parse_prefix("192.0.2.1/32")}, 1, /*lacks_ipv6=*/false));
  EXPECT_TRUE(announce_prefixes({parse_prefix("2001:db8::/48"), parse_prefix("192.0.2.2/32")}, 1, /*lacks_ipv6=*/true));
  EXPECT_TRUE(announce_prefixes({}, 0, /*lacks_ipv6=*/true));
  ASSERT_EQ(run_shell_command("echo 0 > /proc/sys/net/ipv6/conf/announce0/disable_ipv6"), 0);
  EXPECT_TRUE(announce_prefixes({}, 0, /*lacks_ipv6=*/false));
}

TEST_F(RouteAnnouncerTest, Ipv6RoutesHaveAGlobalSourceOnlyWithoutALinkLocalAddress) {
  ASSERT_EQ(run_shell_command("ip link add eth0 type veth peer eth1 && ip link set eth0 addrgenmode none && "
                              "ip link set eth0 up && ip link set eth1 up && ip address add 10.0.0.1/24 dev eth0 && "
                              "ip address add fd01::1/64 dev eth1 nodad"),
            0);
  RouteAnnouncer announcer("announce0", parse_prefix("10.0.0.1/32").address);
  TimePoint now = read_monotonic_clock();
  for (const auto& step : {std::pair{"true", ""},
                           {"ip address add fd00::1/64 dev eth0 nodad", "src fd00::1 "},
                           {"ip address add fe80::2/64 dev eth0 nodad", ""},
                           {"ip address delete fe80::2/64 dev eth0", "src fd00::1 "},
                           {"ip address add fd02::1/64 dev eth0 nodad", "src fd00::1 "},
                           {"ip address delete fd00::1/64 dev eth0", "src fd02::1 "},
                           {"ip address delete fd02::1/64 dev eth0", ""}}) {
    ASSERT_EQ(run_shell_command(step.first), 0);
    const std::string check_command =
        std::string("test $(ip -6 route show table all | grep -c 'static ") + step.second + "metric') = 2";
    EventLoop loop;
    EXPECT_TRUE(run_until(loop, [&] {
      announcer.update({parse_prefix("2001:db8::/48")}, now += 1s, {parse_prefix("2001:db8:1::/48")});
      return run_shell_command(check_command.c_str()) == 0;
    })) << step.first;
  }

  // The address vanishes between two heartbeats.
  ASSERT_EQ(run_shell_command("ip address add fd00::1/64 dev eth0 nodad"), 0);
  announcer.update({}, now += 1s);
  ASSERT_EQ(run_shell_command("ip address delete fd00::1/64 dev eth0"), 0);
  EXPECT_NO_THROW(announcer.update({parse_prefix("2001:db8::/48")}, now));
}

// Only then does BIRD ignore a route whose device is down, in a scan that precedes the route's removal.
TEST_F(RouteAnnouncerTest, Ipv4RoutesHaveANextHop) {
  RouteAnnouncer announcer("announce0");
  announcer.update({parse_prefix("192.0.2.1/32")}, read_monotonic_clock());
  EXPECT_EQ(count_routes(RTNH_F_ONLINK), 1);
}

}  // namespace
}  // namespace stackbond
