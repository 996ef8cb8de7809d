#include "gateway/daemon/core_address_watcher.h"
#include "ledger/keys.h"
#include "tests/core_port/routed_port_suite.h"
#include "tests/support/memory_store.h"

namespace stackbond {

INSTANTIATE_TEST_SUITE_P(Links, RoutedPortTest, testing::Values(LinkKind::ip, LinkKind::ip_over_ipv6, LinkKind::tun));

namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class IpLinkTest : public CoreNetworkTest {
 protected:
  // Writes until a packet arrives at `socket`.
  void expect_arrival(const UdpSocket& socket, uint32_t path_index) {
    EventLoop loop;
    UdpReceiver receiver;
    EXPECT_TRUE(run_until(loop, [&] {
      write_packet(make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 100), {.path_index = path_index});
      return !receiver.receive_batch(socket).empty();
    }));
  }
};

TEST_F(IpLinkTest, SelectsTheRouterByThePathIndexAndReceivesFromBoth) {
  const lab::NetworkNamespace second_router;
  gateway_.run_ip_commands({"link add eth1 type veth peer name core0 netns " + second_router.get_path().string(),
                            "address add 10.2.0.2/31 dev eth1", "link set eth1 up"});
  second_router.run_ip_commands({"address add 10.2.0.3/31 dev core0", "link set core0 up",
                                 "address add 198.18.0.1/32 dev lo", "route add 100.64.0.0/16 via 10.2.0.2"});
  CorePortConfig config = make_config(LinkKind::ip);
  std::get<IpLinkConfig>(config.link).routers.push_back(parse_address("10.2.0.3:1").address);
  open_ports(config);
  const std::array sockets{open_socket(router_, "198.18.0.1:9"), open_socket(second_router, "198.18.0.1:9")};
  for (const uint32_t path_index : {3, 4}) {
    expect_arrival(sockets[path_index % 2], path_index);
    UdpSender sender(sockets[path_index % 2]);
    sender.send_datagram({.remote = parse_address("100.64.0.2:7")}, Bytes(1));
    sender.flush();
    EXPECT_EQ(read_packets(1).size(), 1);
  }
}

TEST_F(IpLinkTest, FollowsANewEthernetAddressOfTheRouter) {
  open_ports(make_config(LinkKind::ip));
  router_.set_sysctl("ipv4/conf/core0/arp_notify", "1");
  router_.run_ip_commands({"link set core0 address 02:00:00:00:00:77"});
  expect_arrival(open_socket(router_, "198.18.0.1:9"), 0);
}

TEST_F(IpLinkTest, ReportsWritesToAnUnresolvedRouterAsFailed) {
  open_ports({.link = IpLinkConfig{{parse_address("10.1.0.99:1").address}}, .ring_size = 1 << 20});
  EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 100)), WriteResult::failed);
}

TEST_F(IpLinkTest, KeepsTheLinkAndEveryRegisteredHostPrivateByDefault) {
  open_ports(make_config(LinkKind::ip));
  MemoryStore store;
  const CoreAddressWatcher watcher(*ports_, store);
  ledger::MemberRecord member;
  member.set_control_address("10.7.0.1:4701");
  member.set_tunnel_address("10.8.0.1:4702");
  ledger::GatewayRecord gateway;
  gateway.set_trunk_address("10.7.0.2:4703");
  store.commit_transaction({.conditions = {{make_member_key(ServerId{1})}},
                            .writes = {{make_member_key(ServerId{1}), member.SerializeAsString()},
                                       {make_gateway_key(GatewayId{2}), gateway.SerializeAsString()}}},
                           [](const TransactionResult&) {});
  store.run_callbacks();
  for (const char* destination : {"10.1.0.1:179", "10.1.0.2:179", "10.7.0.1:9", "10.8.0.1:9", "10.7.0.2:9"}) {
    EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", destination, 100)), WriteResult::private_destination)
        << destination;
  }
}

TEST_F(IpLinkTest, ReportsARemovedFilterAndStopsWriting) {
  open_ports(make_config(LinkKind::ip));
  lab::run_checked_command({"tc", "qdisc", "delete", "dev", "eth0", "clsact"}, &gateway_);
  EventLoop loop;
  const Bytes packet = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 100);
  EXPECT_TRUE(run_until(loop, [&] { return write_packet(packet) == WriteResult::failed; }));
  EXPECT_THAT([&] { ports_->get_port(0).take_drops({}); },
              ThrowsMessage<std::runtime_error>("the device eth0 or its tc filter was removed"));
}

TEST_F(IpLinkTest, RefusesARouterThatIsNotOnALink) {
  EXPECT_THAT([&] { open_ports({.link = IpLinkConfig{{parse_address("10.1.1.1:1").address}}}); },
              ThrowsMessage<std::runtime_error>("core_port.routers: 10.1.1.1 is on no Ethernet network of this host"));
}

TEST_F(IpLinkTest, RefusesToFilterOutputThroughAnIngressQdisc) {
  lab::run_checked_command({"tc", "qdisc", "add", "dev", "eth0", "ingress"}, &gateway_);
  EXPECT_THAT([&] { open_ports(make_config(LinkKind::ip)); },
              ThrowsMessage<std::runtime_error>(HasSubstr("eth0 has an ingress qdisc")));
  EXPECT_EQ(lab::run_checked_command({"tc", "filter", "show", "dev", "eth0", "ingress"}, &gateway_), "");
}

TEST_F(IpLinkTest, RefusesToReplaceTheFiltersOfARunningGateway) {
  open_ports(make_config(LinkKind::ip));
  const auto open_second_set = [&] {
    gateway_.run_inside([] { const CorePortSet ports(make_config(LinkKind::ip), 1); });
  };
  EXPECT_THAT(open_second_set, ThrowsMessage<std::invalid_argument>(HasSubstr("another gateway uses eth0")));
  ports_.reset();
  EXPECT_NO_THROW(open_second_set());
}

}  // namespace
}  // namespace stackbond
