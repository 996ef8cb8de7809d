#include "agent/daemon/site_routing.h"

#include <gmock/gmock.h>
#include <poll.h>

#include "lab/deployment/files.h"
#include "lab/deployment/process.h"
#include "tests/net/private_network.h"
#include "tests/support/temporary_directory.h"

namespace stackbond {
namespace {

// A router that forwards, with a LAN and one dual-stack uplink.
class SiteRoutingTest : public PrivateNetworkTest {
 protected:
  static constexpr SubscriberAddresses dual_stack_addresses{0x64400002, 0x20010db801000007};

  void SetUp() override {
    PrivateNetworkTest::SetUp();
    lab::write_text_file("/proc/sys/net/ipv4/ip_forward", "1");
    lab::write_text_file("/proc/sys/net/ipv6/conf/all/forwarding", "1");
    run_script(
        R"(for name in lan wan; do ip link add $name up type veth peer name $name-peer; ip link set $name-peer up; done
                  ip address add 172.16.0.1/24 dev lan
                  ip address add 192.168.0.2/24 dev wan
                  ip route add default via 192.168.0.1
                  ip route add default via fe80::1 dev wan)");
    config_.state_path = directory_.get_path() / "bond.state";
    config_.routes = {parse_prefix("0.0.0.0/0"), parse_prefix("::/0")};
    config_.lan_interface = "lan";
    interface_ = std::make_unique<SiteInterface>("bond", config_.routes);
    restart_routing();
  }

  void TearDown() override {
    routing_.reset();
    interface_.reset();
    PrivateNetworkTest::TearDown();
  }

  void restart_routing() {
    routing_.reset();
    routing_ = std::make_unique<SiteRouting>(config_, *interface_, TimePoint());
  }

  static std::string run_script(const std::string& script) { return lab::run_checked_command({"sh", "-ec", script}); }

  // Returns the output interface of the LAN's IPv4 packets, and that of its IPv6 packets.
  static std::string find_lan_outputs() {
    return run_script(R"sh(for flow in '192.0.2.1 from 172.16.0.9' '2001:db8:9::1 from fd00::9'; do
                             ip route get $flow iif lan 2>&1 | grep -owE 'bond|wan|sim' || echo none
                           done | xargs echo -n)sh");
  }

  TemporaryDirectory directory_;
  AgentConfig config_;
  std::unique_ptr<SiteInterface> interface_;
  std::unique_ptr<SiteRouting> routing_;
};

TEST_F(SiteRoutingTest, BlocksAFamilyThatTheBundleLacks) {
  routing_->set_addresses(SubscriberAddresses{dual_stack_addresses.ipv4_address}, TimePoint());
  EXPECT_EQ(find_lan_outputs(), "bond none");
  routing_->handle_stop();
  routing_.reset();
  interface_.reset();
  EXPECT_EQ(find_lan_outputs(), "wan wan");
}

TEST_F(SiteRoutingTest, LeavesTheDefaultRouteToTheUplinks) {
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  run_script("ip route delete default dev wan; ip route add default dev wan; ip route replace default via 192.168.0.1");
  EXPECT_EQ(find_lan_outputs(), "bond bond");
}

TEST_F(SiteRoutingTest, BlocksUntilItHasRestoredTheDevice) {
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  run_script("ip link set bond down");
  EXPECT_EQ(find_lan_outputs(), "none none");
  routing_->restore_configuration();
  EXPECT_EQ(find_lan_outputs(), "bond bond");
}

TEST_F(SiteRoutingTest, EndsAFallbackBeforeADeliveryOnlyAfterNewContact) {
  const OutagePolicy policy{5};
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  routing_->poll({TimePoint(1s), policy}, TimePoint(6s));
  routing_->prepare_delivery({TimePoint(1s), policy}, TimePoint(7s));
  EXPECT_EQ(find_lan_outputs(), "wan wan");
  routing_->prepare_delivery({TimePoint(8s), policy}, TimePoint(8s));
  EXPECT_EQ(find_lan_outputs(), "bond bond");
}

TEST_F(SiteRoutingTest, RestoresEachPartOfTheBlock) {
  for (const std::string command : {"rule delete table 4708", "rule delete priority 4708", "route flush table 4708"}) {
    const InterfaceMonitor monitor(InterfaceMonitor::Scope::with_routes);
    run_script("for family in -4 -6; do ip $family " + command + "; done");
    pollfd descriptor{.fd = monitor.get_descriptor(), .events = POLLIN};
    EXPECT_EQ(poll(&descriptor, 1, 0), 1) << command;
    routing_->restore_configuration();
    EXPECT_EQ(find_lan_outputs(), "none none") << command;
    EXPECT_THAT(run_script("ip route get 192.168.0.1 from 172.16.0.9 iif lan"), testing::HasSubstr("dev wan"));
  }
}

TEST_F(SiteRoutingTest, OverridesTheRoutesThatAModemHasGiven) {
  config_.uplinks = {{.interface = "wan"}};
  run_script(R"(ip route add 192.0.2.0/24 via 192.168.0.1 protocol dhcp
                ip route add 192.0.2.7 via 192.168.0.1
                ip route add 2001:db8:9::/48 via fe80::1 dev wan protocol ra)");
  routing_->restore_configuration();
  EXPECT_EQ(find_lan_outputs(), "none none");
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  EXPECT_EQ(find_lan_outputs(), "bond bond");
  for (const std::string flow :
       {"192.0.2.1", "192.0.2.7 from 172.16.0.9 iif lan", "192.168.0.1 from 172.16.0.9 iif lan"})
    EXPECT_THAT(run_script("ip route get " + flow), testing::HasSubstr("dev wan"));
  const InterfaceMonitor monitor(InterfaceMonitor::Scope::with_routes);
  routing_->restore_configuration();
  pollfd descriptor{.fd = monitor.get_descriptor(), .events = POLLIN};
  EXPECT_EQ(poll(&descriptor, 1, 0), 0) << "a notification would repeat the call without end";
  routing_->poll({TimePoint(1s), OutagePolicy{5}}, TimePoint(6s));
  EXPECT_EQ(find_lan_outputs(), "wan wan");
  routing_->poll({TimePoint(7s), OutagePolicy{5}}, TimePoint(7s));
  routing_->handle_stop();
  EXPECT_EQ(run_script(
                "for family in -4 -6; do ip $family rule; ip $family route show table all; done | grep -c 470 || true"),
            "0\n");
}

TEST_F(SiteRoutingTest, ReachesOtherSitesWithinACarriersNetwork) {
  config_.uplinks = {{.interface = "wan"}};
  run_script("ip address add 100.100.7.9/10 dev wan; ip route add default via 100.100.7.1 metric 9");
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  EXPECT_THAT(run_script("ip route get 100.64.0.3"), testing::HasSubstr("dev bond"));
  EXPECT_THAT(run_script("ip route get 100.64.0.3 from 172.16.0.9 iif lan"), testing::HasSubstr("dev bond"));
  EXPECT_THAT(run_script("ip route get 100.100.7.1"), testing::HasSubstr("dev wan"));
  routing_->set_addresses(std::nullopt, TimePoint());
  EXPECT_THAT(run_script("ip route get 100.64.0.3"), testing::HasSubstr("dev wan"));
}

TEST_F(SiteRoutingTest, ReachesTheSitesHostsOnAnUplinksPort) {
  config_.uplinks = {{.interface = "wan"}};
  run_script(R"(ip address add 100.64.200.1/28 dev wan
                ip route add 100.64.201.0/24 via 100.64.200.2
                ip address add 2001:db8:100:7::3/64 dev wan nodad)");
  config_.lan_interface.clear();
  routing_->restore_configuration();
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  for (const std::string flow : {"100.64.200.2 from 192.0.2.1", "2001:db8:100:7::50 from 2001:db8:9::1"})
    EXPECT_THAT(run_script("ip route get " + flow + " iif bond"), testing::HasSubstr("dev wan"));
  EXPECT_EQ(find_lan_outputs(), "bond bond");
}

TEST_F(SiteRoutingTest, OverridesAModemsPublicNetworks) {
  config_.uplinks = {{.interface = "wan"}};
  run_script(R"(ip address add 192.0.2.9/24 dev wan
                ip route add default via 192.0.2.254 metric 9
                ip address add 2001:db8:9::9/64 dev wan nodad valid_lft 3600 preferred_lft 3600)");
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  EXPECT_EQ(find_lan_outputs(), "bond bond");
}

TEST_F(SiteRoutingTest, AFallbackAvoidsAClosedUplink) {
  run_script(R"(ip link add sim up type veth peer name sim-peer; ip link set sim-peer up
                ip address add 192.168.1.2/24 dev sim; ip route add default via 192.168.1.1 metric 200)");
  config_.uplinks = {{.interface = "wan", .closure = ChannelFailure::over_quota},
                     {.interface = "sim", .closure = ChannelFailure::over_quota}};
  const OwnerContact contact{TimePoint(1s), OutagePolicy{5}};
  routing_->poll(contact, TimePoint(60s));
  EXPECT_EQ(routing_->get_lan_route(), LanRoute::blocked);
  config_.uplinks[1].closure = ChannelFailure::none;
  routing_->poll(contact, TimePoint(61s));
  EXPECT_EQ(routing_->get_lan_route(), LanRoute::blocked);
  routing_->poll(contact, TimePoint(65s));
  EXPECT_EQ(find_lan_outputs(), "sim none");
  EXPECT_THAT(run_script("ip route get 172.16.0.9 from 192.0.2.1 iif sim"), testing::HasSubstr("dev lan"));
  config_.uplinks[0].closure = ChannelFailure::none;
  routing_->restore_configuration();
  EXPECT_EQ(find_lan_outputs(), "wan wan");
}

TEST_F(SiteRoutingTest, RemovedSubscriberGivesUpItsPrefix) {
  const auto list_lan_addresses = [] { return run_script("ip -6 address show dev lan scope global"); };
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  routing_->set_addresses(std::nullopt, TimePoint());
  EXPECT_THAT(list_lan_addresses(), testing::HasSubstr("2001:db8:100:7::2/64"));
  routing_->handle_refusal(RefusalReason::removed_subscriber, TimePoint());
  routing_->poll({}, TimePoint());
  EXPECT_EQ(list_lan_addresses(), "");
  restart_routing();
  EXPECT_EQ(list_lan_addresses(), "");
}

TEST_F(SiteRoutingTest, PrefixMovesToAChangedLanInterface) {
  const auto list_prefix_interfaces = [] { return run_script("ip -6 route show 2001:db8:100:7::/64 | cut -d' ' -f3"); };
  routing_->set_addresses(dual_stack_addresses, TimePoint());
  config_.lan_interface = "lan-peer";
  restart_routing();
  EXPECT_EQ(list_prefix_interfaces(), "lan-peer\n");
  config_.lan_interface.clear();
  restart_routing();
  EXPECT_EQ(list_prefix_interfaces(), "lan-peer\n") << "without lan_interface, the administrator assigns the prefix";
}

TEST_F(SiteRoutingTest, RepeatsAFailedWriteOfTheStateFile) {
  const std::filesystem::path temporary_path = config_.state_path.string() + ".partial";
  create_directory(temporary_path);
  routing_->handle_refusal(RefusalReason::suspended_subscriber, TimePoint());
  EventLoop loop;
  ASSERT_TRUE(run_until(loop, [&] { return routing_->poll({}, TimePoint()) == TimePoint(1s); }));
  std::filesystem::remove(temporary_path);
  ASSERT_TRUE(run_until(loop, [&] { return routing_->poll({}, TimePoint(1s)) == no_deadline; }));
  EXPECT_TRUE(load_outage_record(config_.state_path, config_.options.bundle_id).is_refused);
}

}  // namespace
}  // namespace stackbond
