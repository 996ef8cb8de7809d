#include "agent/daemon/policy_routing.h"

#include <gmock/gmock.h>

#include "base/internet_checksum.h"
#include "lab/deployment/files.h"
#include "lab/deployment/process.h"
#include "net/native_address.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

using testing::HasSubstr;
using testing::Not;

// A site with a LAN, a bond that has the default route, and two uplinks of which only wan0 has a default route.
class PolicyRoutingTest : public PrivateNetworkTest {
 protected:
  void SetUp() override {
    PrivateNetworkTest::SetUp();
    if (IsSkipped()) return;
    for (const std::string name : {"lan", "bond", "wan0", "wan1"}) {
      run_ip("link add " + name + " up type veth peer name " + name + "-peer\nlink set " + name + "-peer up");
    }
    run_ip(R"(address add 172.16.0.1/24 dev lan
              address add 192.168.0.2/24 dev wan0
              address add 2001:db8::2/64 dev wan0 nodad
              address add 192.168.1.2/32 dev wan1
              route add default via 192.168.0.1 metric 100
              route add default via fe80::1 dev wan0
              route add default dev bond
              route add 128.0.0.0/1 dev bond
              route add ::/0 dev bond metric 1)");
    config_.uplinks = {{.interface = "wan0"}, {.interface = "wan1", .gateway = IpAddress::parse("10.64.64.64")}};
  }

  static std::string run_ip(const std::string& commands) {
    return lab::run_checked_command({"ip", "-batch", "-"}, nullptr, commands + "\n");
  }

  static std::string list_entries() {
    return run_ip("rule\nroute show table all type throw\nroute show table all default") +
           lab::run_checked_command({"ip", "-6", "rule"});
  }

  AgentConfig config_;
};

TEST_F(PolicyRoutingTest, SendsFromEachUplinksAddressThroughThatUplink) {
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("dev bond"));
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
  EXPECT_THAT(run_ip("route get 2001:db8:1::1 from 2001:db8::2"), HasSubstr("via fe80::1 dev wan0"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.1.2"), HasSubstr("via 10.64.64.64 dev wan1"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan1"), HasSubstr("via 10.64.64.64 dev wan1"));
  EXPECT_THAT(run_ip("route get 172.16.0.9 from 192.168.0.2"), HasSubstr("dev lan"));
  EXPECT_THAT(run_ip("route get 192.168.0.9 from 192.168.0.2"), Not(HasSubstr("via")));
  EXPECT_THAT(run_ip("route get 192.0.2.1"), HasSubstr("dev bond"));
}

TEST_F(PolicyRoutingTest, IgnoresTheSplitDefaultRoutesOfAnotherAgent) {
  run_ip("link add bond1 up type veth peer name bond1-peer\nlink set bond1-peer up");
  for (const std::string prefix : {"0.0.0.0/1", "128.0.0.0/1", "::/1", "8000::/1"})
    run_ip("route replace " + prefix + " dev bond1");
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  for (const std::string address : {"10.9.9.9", "192.0.2.1"})
    EXPECT_THAT(run_ip("route get " + address + " from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
  EXPECT_THAT(run_ip("route get 2001:db8:1::1 from 2001:db8::2"), HasSubstr("via fe80::1 dev wan0"));
  EXPECT_THAT(run_ip("route get 172.16.0.9 from 192.168.0.2"), HasSubstr("dev lan"));
}

TEST_F(PolicyRoutingTest, FollowsANewAddressAndGateway) {
  PolicyRouting routing(config_, if_nametoindex("bond"));
  run_ip(
      "address del 192.168.0.2/24 dev wan0\naddress add 192.168.7.2/24 dev wan0\nroute add default via 192.168.7.1 "
      "metric 100");
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.7.2"), HasSubstr("via 192.168.7.1 dev wan0"));
  EXPECT_THAT(list_entries(), Not(HasSubstr("192.168.0.")));
}

TEST_F(PolicyRoutingTest, KeepsTheIpv6GatewayOfAnIpv4Route) {
  run_ip("route replace 0.0.0.0/0 via inet6 fe80::1 dev wan0 metric 100");
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via inet6 fe80::1 dev wan0"));
}

TEST_F(PolicyRoutingTest, KeepsThePreferredSourceOfAnIpv6Route) {
  run_ip("address add 2001:db8:7::2/128 dev wan0 nodad\naddress add 3fff::2/128 dev wan0 nodad");
  run_ip("route replace ::/0 via fe80::1 dev wan0 src 2001:db8:7::2 metric 1");
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 3fff::1 oif wan0"), HasSubstr("src 2001:db8:7::2"));
}

TEST_F(PolicyRoutingTest, RestoresThePreferredSourceOfAReaddedIpv6Address) {
  const std::string commands =
      "address add 2001:db8:7::2/128 dev wan0 nodad\nroute replace ::/0 via fe80::1 dev wan0 src 2001:db8:7::2 metric "
      "1";
  run_ip("address add 3fff::2/128 dev wan0 nodad\n" + commands);
  PolicyRouting routing(config_, if_nametoindex("bond"));
  run_ip("address delete 2001:db8:7::2/128 dev wan0\n" + commands);
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 3fff::1 oif wan0"), HasSubstr("src 2001:db8:7::2"));
}

TEST_F(PolicyRoutingTest, CopiesEveryIpv6DefaultRouteOfAnUplinkWithoutTheKeyGateway) {
  const auto list_default_routes = [] {
    return lab::run_checked_command({"ip", "-6", "route", "show", "default", "table", "4700"});
  };
  run_ip("route add default via fe80::2 dev wan0 metric 2000");
  PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(list_default_routes(), testing::ContainsRegex("fe80::1 .*metric 1024.*fe80::2 .*metric 1025"));
  run_ip("route delete default via fe80::1 dev wan0");
  routing.refresh_tables();
  EXPECT_THAT(list_default_routes(),
              testing::AllOf(HasSubstr("fe80::2"), Not(HasSubstr("fe80::1")), Not(HasSubstr("1025"))));
  config_.uplinks[0].gateway = IpAddress::parse("fe80::3");
  routing.refresh_tables();
  EXPECT_THAT(list_default_routes(), Not(HasSubstr("fe80::2")));
}

TEST_F(PolicyRoutingTest, PrefersTheResolvedOneOfTwoIpv6RoutersWithTheSameMetric) {
  lab::write_text_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
  PolicyRouting routing(config_, if_nametoindex("bond"));
  TimePoint now;
  EXPECT_EQ(routing.poll(now), no_deadline);
  run_ip("route append default via fe80::2 dev wan0");
  routing.refresh_tables();
  for (const std::string router : {"fe80::2", "fe80::1"}) {
    run_ip("neighbour replace " + router + " dev wan0 lladdr 02:00:00:00:00:01 nud stale");
    now = routing.poll(now);
    EXPECT_THAT(run_ip("route get 2001:db8:1::1 from 2001:db8::2"), HasSubstr("via " + router));
    run_ip("neighbour replace " + router + " dev wan0 nud failed");
  }
}

TEST_F(PolicyRoutingTest, SolicitsAnUnresolvedIpv6RouterAndSelectsItByItsPreference) {
  lab::write_text_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
  run_ip(R"(nexthop add id 2 via fe80::2 dev wan0
            route append ::/0 nhid 2 pref high
            neighbour replace fe80::1 dev wan0 lladdr 02:00:00:00:00:01 nud stale)");
  PolicyRouting routing(config_, if_nametoindex("bond"));
  const std::string route_command = "route get 2001:db8:1::1 from 2001:db8::2";
  const TimePoint deadline = routing.poll(TimePoint());
  EXPECT_THAT(run_ip(route_command), HasSubstr("via fe80::1"));
  EXPECT_THAT(run_ip("neighbour show dev wan0"), HasSubstr("fe80::2"));
  run_ip("neighbour replace fe80::2 dev wan0 lladdr 02:00:00:00:00:02 nud stale");
  routing.poll(deadline);
  EXPECT_THAT(run_ip(route_command), HasSubstr("via fe80::2"));
}

TEST_F(PolicyRoutingTest, KeepsThePreferredSourceOfARouteIfItIsTheUplinksAddress) {
  run_ip("address add 10.1.0.2/32 dev wan0\nroute replace default via 192.168.0.1 src 10.1.0.2 metric 100");
  PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan0"), HasSubstr("src 10.1.0.2"));
  config_.uplinks[0].gateway = IpAddress::parse("192.168.0.1");
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan0"), HasSubstr("src 10.1.0.2"));
  run_ip("route replace default via 192.168.0.1 src 192.168.1.2 metric 100");
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan0"), HasSubstr("src 192.168.0.2"));
}

TEST_F(PolicyRoutingTest, FindsEachUplinksGatewayInAMultipathRoute) {
  run_ip(R"(route delete default via 192.168.0.1
            address add 192.168.2.2/24 dev wan1
            route add default metric 100 nexthop via 192.168.0.1 dev wan0 nexthop via 192.168.2.1 dev wan1
            address add 2001:db8:2::2/64 dev wan1 nodad
            route append default via fe80::2 dev wan1)");
  config_.uplinks[1].gateway.reset();
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.2.2"), HasSubstr("via 192.168.2.1 dev wan1"));
  EXPECT_THAT(run_ip("route get 2001:db8:1::1 from 2001:db8::2"), HasSubstr("via fe80::1 dev wan0"));
  EXPECT_THAT(run_ip("route get 2001:db8:1::1 from 2001:db8:2::2"), HasSubstr("via fe80::2 dev wan1"));
}

TEST_F(PolicyRoutingTest, StrictReversePathFilterAcceptsModemsWithTheSameNetwork) {
  lab::write_text_file("/proc/sys/net/ipv4/conf/all/rp_filter", "1");
  run_ip("address delete 192.168.1.2/32 dev wan1");
  config_.uplinks[1].gateway = IpAddress::parse("192.168.0.1");
  PolicyRouting routing(config_, if_nametoindex("bond"));
  for (const std::string address : {"192.168.0.3", "192.168.0.2"}) {
    run_ip("address flush dev wan1\naddress add " + address + "/24 dev wan1");
    routing.refresh_tables();
    // The kernel checks a modem's ARP requests like any packet from its address.
    for (const std::string source : {"192.0.2.1", "192.168.0.1"}) {
      EXPECT_THAT(run_ip("route get 192.168.0.2 iif wan0 from " + source), HasSubstr("local"));
      EXPECT_THAT(run_ip("route get " + address + " iif wan1 from " + source), HasSubstr("local"));
    }
    EXPECT_THROW(run_ip("route get " + address + " iif wan1 from 172.16.0.9"), std::runtime_error) << "the LAN, forged";
    for (int host = 1; host < 20; ++host) {
      const std::string lookup = "route get 192.0.2." + std::to_string(host);
      EXPECT_THAT(run_ip(lookup + " oif wan0 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
      EXPECT_THAT(run_ip(lookup + " oif wan1 from " + address), HasSubstr("via 192.168.0.1 dev wan1"));
      EXPECT_THAT(run_ip(lookup + " ipproto tcp dport 4699 from 192.168.0.2"), HasSubstr("dev wan0"));
      EXPECT_THAT(run_ip(lookup + " ipproto tcp dport 4701 from 192.168.0.2"), HasSubstr("dev wan0"));
    }
  }
}

TEST_F(PolicyRoutingTest, SharedAddressesDoNotChangeTheRoutesOfAnUplinksOwnAddress) {
  lab::write_text_file("/proc/sys/net/ipv4/conf/all/rp_filter", "1");
  for (const std::string interface : {"wan0", "wan1"})
    run_ip("address add 192.168.100.2/24 dev " + interface + "\naddress add 192.168.101.2/24 dev " + interface);
  const std::string original_entries = list_entries();
  for (const size_t channel_count : {2, 7, 8}) {
    SCOPED_TRACE(channel_count);
    config_.uplinks.resize(channel_count);
    const PolicyRouting routing(config_, if_nametoindex("bond"));
    for (int host = 1; host < 20; ++host) {
      const std::string lookup = "route get 192.0.2." + std::to_string(host);
      EXPECT_THAT(run_ip(lookup + " from 192.168.1.2"), HasSubstr("dev wan1"));
      EXPECT_THAT(run_ip(lookup + " ipproto tcp dport 443 from 192.168.101.2"), HasSubstr("dev wan0"));
    }
    for (const std::string interface : {"wan0", "wan1"}) {
      EXPECT_THAT(run_ip("route get 192.168.100.2 from 192.168.100.1 iif " + interface), HasSubstr("local"));
      EXPECT_THAT(run_ip("route get 192.168.101.2 from 192.0.2.1 iif " + interface), HasSubstr("local"));
    }
    const AgentConfig empty_config;
    const PolicyRouting successor(empty_config, if_nametoindex("bond"));
    EXPECT_EQ(list_entries(), original_entries) << "a successor removes the entries of a killed agent";
  }
}

TEST_F(PolicyRoutingTest, IgnoresALearnedPathMtu) {
  run_ip("route delete 128.0.0.0/1 dev bond\nroute delete default dev bond");
  // "Fragmentation needed" with an MTU of 1,400, for an echo reply from 192.168.0.2 to 192.0.2.1.
  Bytes message{3,    4, 0,  0, 0, 0, 0x05, 0x78, 0x45, 0, 0x05, 0xdc, 0, 0,
                0x40, 0, 64, 1, 0, 0, 192,  168,  0,    2, 192,  0,    2, 1};
  message.resize(message.size() + 8);
  boost::endian::store_big_u16(&message[2], complement_sum(sum_words(message)));
  const FileDescriptor sender(socket(AF_INET, SOCK_RAW, IPPROTO_ICMP));
  const NativeAddress destination = to_native_address(parse_address("192.168.0.2:0"));
  sendto(sender.get(), message.data(), message.size(), 0, &destination.generic, destination.get_size());
  EventLoop loop;
  ASSERT_TRUE(run_until(loop, [] { return !run_ip("route show cache").empty(); }));
  run_ip("route add default dev bond");
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
}

TEST_F(PolicyRoutingTest, AcceptsAnAlternativeNameAndALabelledAddress) {
  run_ip("link property add dev wan0 altname enp1s0\naddress add 192.168.5.2/24 dev wan0 label wan0:1");
  config_.uplinks[0].interface = "enp1s0";
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.5.2"), HasSubstr("via 192.168.0.1 dev wan0"));
}

TEST_F(PolicyRoutingTest, ChannelsOnOneInterfaceUseTheirOwnGateways) {
  run_ip("address add 192.168.5.2/24 dev wan0");
  for (const size_t wildcard_index : {0, 1, 2}) {
    SCOPED_TRACE(wildcard_index);
    config_.uplinks = {{"wan0", IpAddress::parse("192.168.0.2"), IpAddress::parse("192.168.0.9")},
                       {"wan0", IpAddress::parse("192.168.5.2"), IpAddress::parse("192.168.5.9")}};
    if (wildcard_index < config_.uplinks.size()) config_.uplinks[wildcard_index].source_address.reset();
    const PolicyRouting routing(config_, if_nametoindex("bond"));
    for (const UplinkConfig& uplink : config_.uplinks) {
      const std::string source = uplink.source_address ? " from " + uplink.source_address->to_string() : "";
      EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan0" + source), HasSubstr("via " + uplink.gateway->to_string()));
    }
    EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.9"));
    EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.5.2"), HasSubstr("via 192.168.5.9"));
  }
}

TEST_F(PolicyRoutingTest, FallbackUsesAConfiguredGatewayAfterTheMainTable) {
  run_ip("route delete 128.0.0.0/1 dev bond\nroute delete default dev bond");
  config_.uplinks[0].gateway = IpAddress::parse("192.168.0.9");
  config_.options.channel_policies = {ChannelPolicy::metered, ChannelPolicy::normal};
  PolicyRouting routing(config_, if_nametoindex("bond"));
  routing.set_fallback_enabled(true);
  EXPECT_THAT(run_ip("route get 192.0.2.1"), HasSubstr("via 192.168.0.1 dev wan0"));
  run_ip("route delete default via 192.168.0.1");
  EXPECT_THAT(run_ip("route get 192.0.2.1"), HasSubstr("via 10.64.64.64 dev wan1"));
  run_ip("link set wan1 down");
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 192.0.2.1"), HasSubstr("via 192.168.0.9 dev wan0"));
  routing.set_fallback_enabled(false);
  EXPECT_THROW(run_ip("route get 192.0.2.1"), std::runtime_error);
}

TEST_F(PolicyRoutingTest, ChannelWithoutARouteUsesTheGatewayOfItsInterface) {
  run_ip("address add 192.168.1.3/32 dev wan1");
  config_.uplinks[1].source_address = IpAddress::parse("192.168.1.2");
  config_.uplinks.push_back({"wan1", IpAddress::parse("192.168.1.3")});
  const PolicyRouting routing(config_, if_nametoindex("bond"));
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan1 from 192.168.1.3"), HasSubstr("via 10.64.64.64"));
}

TEST_F(PolicyRoutingTest, GatewayOfAnInterfaceOutlastsTheAddressOfItsChannel) {
  run_ip(R"(route delete 128.0.0.0/1 dev bond
            route flush exact 0.0.0.0/0
            address add 192.168.1.3/32 dev wan1)");
  config_.uplinks[1].source_address = IpAddress::parse("192.168.1.2");
  config_.uplinks[0] = {"wan1", IpAddress::parse("192.168.1.3")};
  config_.options.channel_policies = {ChannelPolicy::normal, ChannelPolicy::normal};
  PolicyRouting routing(config_, if_nametoindex("bond"));
  run_ip("address delete 192.168.1.2/32 dev wan1");
  routing.refresh_tables();
  EXPECT_THAT(run_ip("route get 192.0.2.1 oif wan1 from 192.168.1.3"), HasSubstr("via 10.64.64.64"));
  routing.set_fallback_enabled(true);
  EXPECT_THAT(run_ip("route get 192.0.2.1"), HasSubstr("via 10.64.64.64"));
}

TEST_F(PolicyRoutingTest, OwnConnectionsFromASharedAddressFollowTheFallback) {
  lab::write_text_file("/proc/sys/net/ipv4/conf/all/rp_filter", "1");
  lab::write_text_file("/proc/sys/net/ipv4/ip_local_port_range", "20000 65535");
  run_ip(R"(route flush dev bond
            address flush dev wan1
            address add 192.168.0.2/24 dev wan1
            route add default via 192.168.0.1 dev wan1 metric 50)");
  config_.uplinks[1].gateway.reset();
  config_.server.port = 4700;
  PolicyRouting routing(config_, if_nametoindex("bond"));
  routing.set_fallback_enabled(true);
  for (int host = 1; host < 20; ++host) {
    const std::string lookup = "route get 192.0.2." + std::to_string(host) + " from 192.168.0.2 ipproto ";
    EXPECT_THAT(run_ip(lookup + "tcp sport 20000 dport 443"), HasSubstr("dev wan1"));
    EXPECT_THAT(run_ip(lookup + "udp sport 65534 dport 5060"), HasSubstr("dev wan1"));
    EXPECT_THAT(run_ip(lookup + "tcp sport 2222 dport 40000"), HasSubstr("dev wan0")) << "a reply of a local service";
  }
  for (const std::string interface : {"wan0", "wan1"}) {
    EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2 ipproto udp sport 40000 dport 4700 oif " + interface),
                HasSubstr("via 192.168.0.1 dev " + interface));
    EXPECT_THAT(run_ip("route get 192.168.0.2 from 192.0.2.1 ipproto udp sport 4700 dport 40000 iif " + interface),
                HasSubstr("local"));
  }
  routing.set_fallback_enabled(false);
  run_ip("route add default dev bond");
  EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2 ipproto tcp sport 20000 dport 443"), HasSubstr("dev wan0"));
}

TEST_F(PolicyRoutingTest, FallbackUsesOneOfTwoModemsWithTheSameAddress) {
  run_ip(R"(route delete 128.0.0.0/1 dev bond
            route delete default dev bond
            route delete default via 192.168.0.1
            address add 192.168.0.2/24 dev wan1)");
  for (UplinkConfig& uplink : config_.uplinks) uplink.gateway = IpAddress::parse("192.168.0.1");
  config_.options.channel_policies = {ChannelPolicy::metered, ChannelPolicy::normal};
  PolicyRouting routing(config_, if_nametoindex("bond"));
  routing.set_fallback_enabled(true);
  for (int host = 1; host < 20; ++host)
    EXPECT_THAT(run_ip("route get 192.0.2." + std::to_string(host)), HasSubstr("dev wan1"));
}

TEST_F(PolicyRoutingTest, RemovesItsEntriesAndThoseOfAKilledAgent) {
  const std::string original_entries = list_entries();
  run_ip(R"(rule add from 192.168.9.2 table 4701 priority 4701
            rule add from 192.168.0.2 sport 32768-60999 table main priority 4700
            route add default via 192.168.0.77 metric 2147478947
            route add default via 192.168.0.77 table 4700
            route add throw 2001:db8:9::/48 table 4700
            route add throw 192.168.9.0/24 table 4707)");
  {
    const PolicyRouting routing(config_, if_nametoindex("bond"));
    EXPECT_THAT(run_ip("route get 192.0.2.1 from 192.168.0.2"), HasSubstr("via 192.168.0.1 dev wan0"));
  }
  EXPECT_EQ(list_entries(), original_entries);
}

}  // namespace
}  // namespace stackbond
