#include <fmt/format.h>
#include <netinet/ip.h>

#include <atomic>
#include <thread>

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

  std::vector<WriteResult> write_batch(const std::vector<Bytes>& packets, const WriteOptions& options = {}) {
    std::vector<CorePacket> batch;
    batch.reserve(packets.size());
    for (const Bytes& packet : packets) batch.push_back({.bundle_id = BundleId{1}, .packet = packet});
    ports_->get_port(0).write_packets(batch, options);
    std::vector<WriteResult> results(batch.size());
    std::ranges::transform(batch, results.begin(), &CorePacket::result);
    return results;
  }

  // It is full after two packets of 1,000 bytes. The host's own small packets still have room.
  void add_full_qdisc() const {
    lab::run_checked_command({"sh", "-c", "tc qdisc add dev eth0 root tbf rate 8bit burst 1900 limit 1900"}, &gateway_);
  }

  uint64_t read_checked_drop_count() {
    CoreInterface& port = ports_->get_port(0);
    const uint64_t check_number = port.request_drop_check();
    EventLoop loop;
    EXPECT_TRUE(run_until(loop, [&] { return port.is_drop_check_finished(check_number); }));
    return port.get_silent_drop_count();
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

TEST_F(IpLinkTest, WritesABatchOfBothFamiliesInOrder) {
  open_ports(make_config(LinkKind::ip));
  ports_->get_port(0).add_destination(parse_prefix("2001:db8:0:3::/64"), BundleId{1});
  SeededRandom random(7);
  std::vector<Bytes> expected;
  while (expected.size() < 300) {
    const uint64_t bits = random.generate_uint64();
    const size_t size = bits % 3 == 0 ? 48 : 48 + bits % (max_packet_size - 47);
    const auto value = static_cast<uint8_t>(expected.size());
    expected.push_back(bits >> 63 == 0 ? make_udp_packet("100.64.0.3:7", "100.64.0.2:7", size, value)
                                       : make_udp_packet("[2001:db8:0:2::1]:7", "[2001:db8:0:3::1]:7", size, value));
  }
  // After a packet with IPv4 options, the kernel cannot shrink its buffer to the next one.
  expected[0] = make_udp_packet("100.64.0.3:7", "100.64.0.2:7", 100, IPOPT_NOOP);
  std::fill(&expected[0][ipv4_header_size], &expected[0][60], IPOPT_NOOP);
  expected[0][0] = 0x4f;
  boost::endian::store_big_u16(&expected[0][ipv4_checksum_offset], 0);
  complete_checksum(MutableByteView(expected[0]).first(60), ipv4_checksum_offset);
  EXPECT_THAT(write_batch(expected), testing::Each(WriteResult::written));
  const std::vector<Bytes> received = read_packets(expected.size());
  ASSERT_EQ(received.size(), expected.size());
  // The router has changed the hop limit and the header checksum.
  for (size_t index = 0; index < expected.size(); ++index)
    EXPECT_THAT(ByteView(received[index]).subspan(12),
                testing::ElementsAreArray(ByteView(expected[index]).subspan(12)));
}

TEST_F(IpLinkTest, ReportsEachPacketOfABatchThatTheQdiscRefuses) {
  add_full_qdisc();
  open_ports(make_config(LinkKind::ip));
  std::vector<Bytes> packets;
  for (const size_t size : {1000, 1000, 1000, 100, 1000})
    packets.push_back(make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size));
  using enum WriteResult;
  EXPECT_THAT(write_batch(packets), testing::ElementsAre(written, written, failed, written, failed));
  EXPECT_EQ(read_checked_drop_count(), 0);
}

TEST_F(IpLinkTest, DeadlineEndsABatchBetweenTwoPackets) {
  open_ports(make_config(LinkKind::ip));
  const std::vector<Bytes> packets(1000, make_udp_packet("100.64.0.3:7", "100.64.0.2:7", 100));
  const Bytes last_packet = make_udp_packet("100.64.0.3:7", "100.64.0.2:7", 101);
  bool has_ended_inside_a_batch = false;
  for (Duration timeout = 100us; !has_ended_inside_a_batch; timeout += timeout / 32) {
    ASSERT_LT(timeout, 1s);
    const std::vector<WriteResult> results = write_batch(packets, {read_monotonic_clock() + timeout});
    const auto count = static_cast<size_t>(std::ranges::count(results, WriteResult::written));
    EXPECT_THAT(std::span(results).subspan(count), testing::Each(WriteResult::expired));
    write_packet(last_packet);
    EXPECT_THAT(read_packets(count + 1).at(count), testing::SizeIs(last_packet.size()));
    has_ended_inside_a_batch = count % max_batch_frame_count > 1 && count < packets.size();
  }
}

TEST_F(IpLinkTest, FollowsANewEthernetAddressOfTheRouter) {
  open_ports(make_config(LinkKind::ip));
  router_.set_sysctl("ipv4/conf/core0/arp_notify", "1");
  router_.run_ip_commands({"link set core0 address 02:00:00:00:00:77"});
  expect_arrival(open_socket(router_, "198.18.0.1:9"), 0);
}

TEST_F(IpLinkTest, ReportsWhenTheCarrierWasLastAbsent) {
  open_ports(make_config(LinkKind::ip));
  EventLoop loop;
  const auto has_carrier = [this] {
    const TimePoint start_time = read_monotonic_clock();
    return ports_->get_port(0).read_carrier_loss_time() < start_time;
  };
  router_.run_ip_commands({"link set core0 down"});
  EXPECT_TRUE(run_until(loop, std::not_fn(has_carrier)));
  router_.run_ip_commands({"link set core0 up"});
  EXPECT_TRUE(run_until(loop, has_carrier));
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

TEST_F(IpLinkTest, LeavesTheHostItsAddressesInsideAPoolOrARoutedPrefix) {
  open_ports(make_config(LinkKind::ip));
  ports_->get_port(0).add_destination(parse_prefix("10.0.0.0/8"), BundleId{1});
  ports_->add_pool(parse_prefix("fd01::/48"));
  gateway_.run_ip_commands({"address add 100.64.0.3/32 dev lo", "address add 2001:db8:0:2::9/128 dev lo nodad"});
  for (const char* address : {"10.1.0.2", "fd01::2", "100.64.0.3", "2001:db8:0:2::9"})
    lab::run_checked_command({"ping", "-c1", "-i0.1", "-w10", address}, &router_);
  EXPECT_EQ(write_packet(make_udp_packet("10.1.0.2:7", "198.18.0.1:9", 100)), WriteResult::private_destination);
  EXPECT_EQ(write_packet(make_udp_packet("10.9.0.2:7", "198.18.0.1:9", 100)), WriteResult::written);
}

TEST_F(IpLinkTest, AnnouncesNoPrefixThatWouldAttractAnAddressOfTheGroup) {
  CorePortConfig config = make_config(LinkKind::ip);
  config.private_prefixes = {parse_prefix("10.7.0.0/16")};
  open_ports(config);
  ports_->add_group_addresses(std::array{parse_address("10.7.0.1:1").address, parse_address("10.8.0.1:1").address});
  ports_->add_published_address(parse_address("192.0.2.1:1").address);
  const auto policy = ports_->get_address_policy();
  for (const char* text : {"10.1.0.0/24", "10.1.0.0/30", "fd01::/64", "10.7.0.0/20", "10.8.0.1/32", "192.0.2.1/32"})
    EXPECT_FALSE(policy->may_announce(parse_prefix(text))) << text;
  for (const char* text : {"10.0.0.0/8", "fd01::/48", "10.7.1.0/24", "192.0.2.0/24", "100.64.0.0/21"})
    EXPECT_TRUE(policy->may_announce(parse_prefix(text))) << text;
}

TEST_F(IpLinkTest, LeavesAWrongChecksumThatEqualsThePseudoHeaderSum) {
  open_ports(make_config(LinkKind::ip));
  Bytes packet(100, 1);
  ByteWriter writer(packet);
  write_udp_headers({parse_address("100.64.0.3:7"), parse_address("100.64.0.2:7")}, 80, std::nullopt, writer);
  write_packet(packet);
  const Bytes received = read_packets(1).at(0);
  EXPECT_THAT(ByteView(received).subspan(20), testing::ElementsAreArray(ByteView(packet).subspan(20)));
}

TEST_F(IpLinkTest, ReturnsNoProbeWhileAnEarlierFilterBypassesTheDeadline) {
  open_ports(make_config(LinkKind::ip));
  CoreInterface& port = ports_->get_port(0);
  const auto exchange_probes = [&] {
    for (int count = 0; count < 3; ++count)
      port.write_probe(make_probe(port.find_probe_token().value(), "100.64.0.0"), {});
    write_packet(make_udp_packet("100.64.0.3:7", "100.64.0.2:7", 100));
    return read_packets(1).size() - 1;
  };
  lab::run_checked_command({"tc", "filter", "add", "dev", "eth0", "egress", "priority", "1", "protocol", "ip", "u32",
                            "match", "u32", "0", "0", "classid", "1:1"},
                           &gateway_);
  EXPECT_EQ(exchange_probes(), 0);
  lab::run_checked_command({"tc", "filter", "delete", "dev", "eth0", "egress", "priority", "1"}, &gateway_);
  EXPECT_GT(exchange_probes(), 0);
}

TEST_F(IpLinkTest, ReplacesAQdiscThatDropsAcceptedPackets) {
  const auto run_tc = [&](const std::string& arguments) {
    lab::run_checked_command({"sh", "-c", "tc " + arguments}, &gateway_);
  };
  run_tc("qdisc add dev eth0 root handle 1: tbf rate 8kbit burst 1600 limit 1600");
  run_tc("qdisc add dev eth0 parent 1:1 pfifo_head_drop limit 2");
  open_ports(make_config(LinkKind::ip));
  run_tc("qdisc show dev eth0 | grep -q tbf");
  const Bytes packet = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 100);
  int failed_count = 0;
  for (int count = 0; count < 1500; ++count) failed_count += write_packet(packet) == WriteResult::failed;
  // Each drop of the qdisc was reported.
  EXPECT_GT(failed_count, 0);
  run_tc(fmt::format("-s qdisc show dev eth0 root | grep -q 'dropped {},'", failed_count));
}

// A kernel with net.core.qdisc_max_burst reports success whenever it enqueues the packets of several CPUs in one step.
TEST_F(IpLinkTest, FindsTheUnreportedDropsOfAContendedQdisc) {
  add_full_qdisc();
  open_ports(make_config(LinkKind::ip));
  const Bytes packet = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 1000);
  // The bucket and the queue have room for one packet each.
  constexpr int max_accepted_count = 2;
  std::atomic<int> written_count = 0;
  const TimePoint deadline = read_monotonic_clock() + 2s;
  const auto write_packets = [&](size_t thread_index) {
    while (written_count <= max_accepted_count && read_monotonic_clock() < deadline)
      written_count += write_packet(packet, {}, thread_index) == WriteResult::written ? 1 : 0;
  };
  std::jthread other_writer(write_packets, 1);
  write_packets(0);
  other_writer.join();
  EXPECT_TRUE(written_count <= max_accepted_count || read_checked_drop_count() > 0) << written_count;
}

TEST_F(IpLinkTest, CountsADropAsSilentOnlyIfNoWriteHasReportedIt) {
  add_full_qdisc();
  open_ports(make_config(LinkKind::ip));
  const Bytes packet = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 1000);
  for (const size_t thread_index : {0, 0, 0}) write_packet(packet, {}, thread_index);
  EXPECT_EQ(write_packet(packet, {}, 1), WriteResult::failed);
  EXPECT_EQ(read_checked_drop_count(), 0);
  lab::run_command({"ping", "-c1", "-W0.01", "-s1000", "10.1.0.1"}, &gateway_);
  EXPECT_EQ(read_checked_drop_count(), 1);
  EXPECT_EQ(read_checked_drop_count(), 1);
}

TEST_F(IpLinkTest, ReportsARemovedFilterAndStopsWriting) {
  open_ports(make_config(LinkKind::ip));
  EventLoop loop;
  // The kernel refuses the deletion while it answers one of the gateway's queries for its filter.
  ASSERT_TRUE(run_until(loop, [&] {
    return lab::run_command({"tc", "qdisc", "delete", "dev", "eth0", "clsact"}, &gateway_).exit_status == 0;
  }));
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
