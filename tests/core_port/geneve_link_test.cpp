#include <set>
#include <thread>

#include "base/random.h"
#include "lab/deployment/process.h"
#include "net/socket_calls.h"
#include "net/udp_sender.h"
#include "tests/core_port/core_network.h"
#include "wire/geneve.h"

namespace stackbond {
namespace {

// The test is the core.
class GeneveLinkTest : public CoreNetworkTest, public testing::WithParamInterface<LinkKind> {
 protected:
  GeneveLinkTest() { open_ports(config_); }

  // Consecutive packets of one size leave as a GSO batch.
  void send_packets(const std::vector<Bytes>& packets, uint8_t traffic_class = 0) const {
    UdpSender sender(core_);
    sender.set_traffic_class(traffic_class);
    for (const Bytes& packet : packets) {
      const GeneveDatagram datagram{.packet = packet};
      write_geneve_datagram(datagram,
                            sender.append_datagram({.remote = link_.local_address}, get_geneve_size(datagram)));
    }
    EXPECT_THAT(sender.flush(), testing::IsEmpty());
  }

  static Bytes make_downstream_packet(size_t size, uint8_t value = 0, uint8_t traffic_class = 0) {
    return make_udp_packet("198.18.0.1:9", "100.64.0.2:7", size, value, traffic_class);
  }

  std::vector<GenevePosition> receive_positions(size_t count) const {
    std::vector<GenevePosition> positions;
    for (const StoredDatagram& stored : receive_datagrams(core_, count)) {
      positions.push_back(
          parse_geneve_datagram(stored.payload).value_or(GeneveDatagram{}).position.value_or(GenevePosition{}));
    }
    return positions;
  }

  const CorePortConfig config_ = make_config(GetParam());
  const GeneveLinkConfig link_ = std::get<GeneveLinkConfig>(config_.link);
  const UdpSocket core_ = open_socket(router_, link_.remote_address.to_string());
  const Bytes upstream_packet_ = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", 100);
};

TEST_P(GeneveLinkTest, KeepsTheOrderOfEachBundle) {
  std::vector<Bytes> payloads;
  for (const size_t size : {40, 52, 101, 1500}) {
    for (const uint8_t traffic_class : {0, 2})
      payloads.push_back(make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size, 0, traffic_class));
  }
  SeededRandom random(1);
  std::vector<CorePacket> packets;
  std::map<BundleId, std::vector<SequenceNumber>> expected;
  for (SequenceNumber sequence = 0; sequence < 200; ++sequence) {
    const BundleId bundle_id{static_cast<uint32_t>(random.generate_uint64() % 20 * 256 + 1)};
    packets.push_back({bundle_id, Epoch{1}, sequence, payloads[random.generate_uint64() % payloads.size()]});
    expected[bundle_id].push_back(sequence);
  }
  ports_->get_port(0).write_packets(packets, {});
  EXPECT_THAT(packets, testing::Each(testing::Field(&CorePacket::result, WriteResult::written)));
  std::map<BundleId, std::vector<SequenceNumber>> received;
  for (const StoredDatagram& stored : receive_datagrams(core_, packets.size())) {
    const GeneveDatagram datagram = parse_geneve_datagram(stored.payload).value_or(GeneveDatagram{});
    const GenevePosition position = datagram.position.value_or(GenevePosition{});
    EXPECT_TRUE(std::ranges::equal(datagram.packet, packets.at(position.sequence).packet));
    received[position.bundle_id].push_back(position.sequence);
  }
  EXPECT_EQ(received, expected);
}

TEST_P(GeneveLinkTest, PadsAProbeToTheSizeOfTheLargestPacket) {
  ports_->get_port(0).write_probe(make_probe(0, "100.64.0.1"), {});
  const std::vector<StoredDatagram> datagrams = receive_datagrams(core_, 1);
  ASSERT_EQ(datagrams.size(), 1);
  EXPECT_EQ(datagrams[0].payload.size(), geneve_position_header_size + max_packet_size);
  const GeneveDatagram datagram = parse_geneve_datagram(datagrams[0].payload).value_or(GeneveDatagram{});
  EXPECT_FALSE(datagram.position.has_value());
  EXPECT_TRUE(parse_path_probe(datagram.packet).has_value());
}

TEST_P(GeneveLinkTest, ReportsRejectedPacketsAsFailed) {
  gateway_.run_ip_commands({"link set eth0 down"});
  std::vector packets(3000, CorePacket{.packet = upstream_packet_, .result = WriteResult::written});
  ports_->get_port(0).write_packets(packets, {});
  EXPECT_THAT(packets, testing::Each(testing::Field(&CorePacket::result, WriteResult::failed)));
}

TEST_P(GeneveLinkTest, ReportsWhatTheQdiscDropsAsFailed) {
  write_packet(upstream_packet_);
  receive_positions(1);
  lab::run_checked_command({"tc", "qdisc", "add", "dev", "eth0", "root", "pfifo", "limit", "0"}, &gateway_);
  EXPECT_EQ(write_packet(upstream_packet_), WriteResult::failed);
}

// Linux maps these traffic classes to the bands 2, 1 and 0 of pfifo_fast. 1,500 bytes are fragmented.
TEST_P(GeneveLinkTest, KeepsTheOrderOfTrafficClassesInAQdiscWithBands) {
  write_packet(upstream_packet_);
  receive_positions(1);
  lab::run_checked_command({"sh", "-c",
                            "tc qdisc add dev eth0 root handle 1: tbf rate 2mbit burst 1600 limit 100000 && "
                            "tc qdisc add dev eth0 parent 1:1 pfifo_fast"},
                           &gateway_);
  std::vector<GenevePosition> expected;
  for (const size_t size : {1000, 1500, 1000}) {
    for (const uint8_t traffic_class : {0x48, 0, 0x10}) {
      const Bytes payload = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size, 0, traffic_class);
      CorePacket packet{BundleId{1}, Epoch{1}, expected.size(), payload};
      ports_->get_port(0).write_packets({&packet, 1}, {});
      expected.push_back({packet.bundle_id, packet.epoch, packet.sequence});
    }
  }
  EXPECT_EQ(receive_positions(expected.size()), expected);
}

// 1,500 bytes are fragmented.
TEST_P(GeneveLinkTest, DropsOnlyTheThreadsDatagramsAfterTheDeadline) {
  for (const size_t size : {100, 1500}) {
    const Bytes payload = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size);
    const std::array deadlines{read_monotonic_clock() + 60s, read_monotonic_clock(), no_deadline, no_deadline};
    for (size_t index = 0; index < deadlines.size(); ++index) {
      CorePacket packet{BundleId{1}, Epoch{1}, index, payload};
      ports_->get_port(index == 2 ? 1 : 0).write_packets({&packet, 1}, {deadlines[index]});
      EXPECT_EQ(packet.result, index == 1 ? WriteResult::expired : WriteResult::written);
    }
    std::vector<SequenceNumber> sequences;
    for (const GenevePosition& position : receive_positions(3)) sequences.push_back(position.sequence);
    EXPECT_THAT(sequences, testing::UnorderedElementsAre(0, 2, 3));
  }
}

// The datagrams wait until the gateway's host has the router's Ethernet address. 1,500 bytes are fragmented.
TEST_P(GeneveLinkTest, DropsADatagramThatWaitsForTheNeighbourAndExpiresOrIsCancelled) {
  const std::string neighbour = link_.remote_address.address.to_string() + " dev eth0";
  const std::string ethernet_address = "02:00:00:00:00:01";
  router_.run_ip_commands({"link set core0 arp off address " + ethernet_address});
  lab::run_checked_command({"tc", "qdisc", "add", "dev", "core0", "root", "pfifo", "limit", "0"}, &router_);
  gateway_.run_ip_commands({"neighbour flush dev eth0 nud all", "ntable change name arp_cache dev eth0 retrans 60000",
                            "ntable change name ndisc_cache dev eth0 retrans 60000"});
  write_packet(upstream_packet_, {read_monotonic_clock() + 60s});
  ports_->get_port(0).cancel_waiting_writes();
  const TimePoint early_deadline = read_monotonic_clock() + 50ms;
  SequenceNumber sequence = 0;
  for (const TimePoint deadline : {early_deadline, early_deadline + 60s, no_deadline}) {
    for (const size_t size : {100, 1500}) {
      const Bytes payload = make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size);
      CorePacket packet{BundleId{1}, Epoch{1}, sequence++, payload};
      ports_->get_port(0).write_packets({&packet, 1}, {deadline});
    }
  }
  while (read_monotonic_clock() <= early_deadline) std::this_thread::sleep_for(10ms);
  gateway_.run_ip_commands({"neighbour replace " + neighbour + " lladdr " + ethernet_address});
  std::vector<SequenceNumber> sequences;
  for (const GenevePosition& position : receive_positions(4)) sequences.push_back(position.sequence);
  EXPECT_THAT(sequences, testing::ElementsAre(2, 3, 4, 5));
  EXPECT_GE(ports_->get_port(0).get_silent_drop_count(), 3);
}

TEST_P(GeneveLinkTest, DropsTheDatagramsThatWaitForTheNeighbourAtAStopAndAtAStart) {
  const std::string neighbour = link_.remote_address.address.to_string() + " dev eth0";
  const std::string ethernet_address = "02:00:00:00:00:01";
  router_.run_ip_commands({"link set core0 arp off address " + ethernet_address});
  lab::run_checked_command({"tc", "qdisc", "add", "dev", "core0", "root", "pfifo", "limit", "0"}, &router_);
  gateway_.run_ip_commands(
      {"ntable change name arp_cache dev eth0 retrans 60000", "ntable change name ndisc_cache dev eth0 retrans 60000"});
  const auto resolve_neighbour = [&] {
    gateway_.run_ip_commands({"neighbour replace " + neighbour + " lladdr " + ethernet_address});
  };
  gateway_.run_ip_commands({"neighbour flush dev eth0 nud all"});
  write_packet(upstream_packet_, {read_monotonic_clock() + 60s});
  ports_.reset();
  resolve_neighbour();

  // No filter knows this socket, like that of a crashed process.
  gateway_.run_ip_commands({"neighbour flush dev eth0 nud all"});
  const UdpSocket old_socket = open_socket(gateway_, SocketAddress{link_.local_address.address, 0}.to_string());
  UdpSender sender(old_socket);
  const GeneveDatagram datagram{.packet = upstream_packet_};
  write_geneve_datagram(datagram, sender.append_datagram({.remote = link_.remote_address}, get_geneve_size(datagram)));
  EXPECT_THAT(sender.flush(), testing::IsEmpty());
  open_ports(config_);
  resolve_neighbour();

  CorePacket packet{BundleId{1}, Epoch{1}, 77, upstream_packet_};
  ports_->get_port(0).write_packets({&packet, 1}, {});
  EXPECT_THAT(receive_positions(1), testing::ElementsAre(testing::Field(&GenevePosition::sequence, 77)));
}

TEST_P(GeneveLinkTest, GivesEachThreadAndPathItsOwnSourcePort) {
  for (size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
    for (const uint32_t path_index : {0, 1, 2, 0})
      write_packet(upstream_packet_, {.path_index = path_index}, thread_index);
  }
  std::set<uint16_t> ports;
  for (const StoredDatagram& stored : receive_datagrams(core_, 8)) ports.insert(stored.path.remote.port);
  EXPECT_EQ(ports.size(), 6);
}

TEST_P(GeneveLinkTest, CopiesTheTrafficClassToTheOuterHeader) {
  const bool is_ipv4 = GetParam() == LinkKind::geneve;
  set_socket_option(core_.get_descriptor(), is_ipv4 ? IPPROTO_IP : IPPROTO_IPV6, is_ipv4 ? IP_RECVTOS : IPV6_RECVTCLASS,
                    1, "TOS");
  constexpr uint8_t traffic_class = 46 << 2 | 2;
  write_packet(make_udp_packet("[2001:db8:0:2::1]:7", "[2001:db8:ffff::1]:9", 100, 0, traffic_class));
  alignas(cmsghdr) std::array<uint8_t, 64> control{};
  EventLoop loop;
  ASSERT_TRUE(run_until(loop, [&] {
    msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
    return recvmsg(core_.get_descriptor(), &message, 0) >= 0;
  }));
  EXPECT_EQ(control[CMSG_LEN(0)], traffic_class);
}

// Figure 4 of RFC 6040, by inner and then outer value. -1 is a drop.
TEST_P(GeneveLinkTest, PropagatesTheOuterEcnField) {
  constexpr std::array<std::array<int, 4>, 4> results{{{0, 0, 0, -1}, {1, 1, 1, 3}, {2, 1, 2, 3}, {3, 3, 3, 3}}};
  for (const auto& [source, destination] :
       {std::pair("198.18.0.1:9", "100.64.0.2:7"), std::pair("[2001:db8:ffff::1]:9", "[2001:db8:0:2::1]:7")}) {
    for (uint8_t inner = 0; inner < 4; ++inner) {
      for (uint8_t outer = 0; outer < 4; ++outer) {
        send_packets({make_udp_packet(source, destination, 100, 0, 0x20 | inner)}, outer);
        std::vector<Bytes> expected;
        if (const int ecn = results[inner][outer]; ecn >= 0)
          expected.push_back(make_udp_packet(source, destination, 100, 0, static_cast<uint8_t>(0x20 | ecn)));
        EXPECT_EQ(read_packets(1), expected) << int{inner} << " in " << int{outer};
      }
    }
  }
  EXPECT_EQ(drops_[1].overflow_count, 2);
}

TEST_P(GeneveLinkTest, ReadsOnlyWellFormedDatagramsFromTheRemoteAddress) {
  router_.run_ip_commands({"address add 10.1.0.3/24 dev core0", "address add fd01::3/64 dev core0 nodad"});
  const UdpSocket other = open_socket(router_, GetParam() == LinkKind::geneve ? "10.1.0.3:6081" : "[fd01::3]:6081");
  const auto send_datagram = [&](const UdpSocket& socket, Bytes datagram, uint8_t value) {
    std::ranges::copy(make_downstream_packet(100, value), std::back_inserter(datagram));
    UdpSender sender(socket);
    sender.send_datagram({.remote = link_.local_address}, datagram);
    sender.send_datagram({.remote = link_.local_address}, Bytes{value});
    sender.flush();
  };
  send_datagram(other, {0, 0, 8, 0, 0, 0, 0, 0}, 1);
  // Another version, a control message, a critical option, Ethernet, another VNI, and options beyond the end.
  for (const auto& [offset, value] : {std::pair(0, 0x40), {1, 0x80}, {1, 0x40}, {2, 0x65}, {6, 1}, {0, 0x3f}}) {
    Bytes header{0, 0, 8, 0, 0, 0, 0, 0};
    header[offset] = static_cast<uint8_t>(value);
    send_datagram(core_, header, 2);
  }
  send_datagram(core_, {1, 0, 8, 0, 0, 0, 0, 0, 0xff, 0xff, 1, 0}, 3);
  EXPECT_THAT(read_packets(1), testing::ElementsAre(make_downstream_packet(100, 3)));
}

// The series wraps the ring. Each batch has packets for both threads and for no bundle.
TEST_P(GeneveLinkTest, SteersThePacketsOfBatchesAndFragmentsInOrder) {
  SeededRandom random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<Bytes> packets;
    std::array<std::vector<Bytes>, 3> expected;
    for (const size_t size : {29, 1500, 1500, 1200, 90, 700}) {
      for (uint64_t count = 1 + random.generate_uint64() % 50; count > 0; --count) {
        const size_t index = random.generate_uint64() % expected.size();
        packets.push_back(make_udp_packet("198.18.0.1:9", "100.64.0." + std::to_string(2 + index) + ":7", size,
                                          static_cast<uint8_t>(count)));
        expected[index].push_back(packets.back());
      }
    }
    send_packets(packets);
    ASSERT_EQ(read_packets(expected[0].size() + expected[2].size()), expected[0]);
    ASSERT_EQ(read_packets(expected[1].size(), 1), expected[1]);
  }
}

TEST_P(GeneveLinkTest, CountsEachPacketThatFindsTheRingFull) {
  constexpr size_t packet_count = 4001;
  send_packets(std::vector(packet_count, make_downstream_packet(1200)));
  const size_t received_count = read_packets(packet_count).size();
  EXPECT_GT(received_count, 0);
  EXPECT_LT(received_count, config_.ring_size / 1200);
  EXPECT_EQ(received_count + drops_[1].overflow_count, packet_count);
}

TEST_P(GeneveLinkTest, SharesItsDeviceWithAGatewayOnAnotherPort) {
  CorePortConfig config = config_;
  std::get<GeneveLinkConfig>(config.link).local_address.port = 6082;
  std::optional<CorePortSet> other_ports;
  gateway_.run_inside([&] { other_ports.emplace(config, 1); });
  write_packet(upstream_packet_, {distant_past});
  CorePacket packet{BundleId{9}, Epoch{1}, 0, upstream_packet_};
  other_ports->get_port(0).write_packets({&packet, 1}, {});
  EXPECT_THAT(receive_positions(1), testing::ElementsAre(GenevePosition{BundleId{9}, Epoch{1}, 0}));
}

TEST_P(GeneveLinkTest, RefusesADeviceThatTheRouteToTheCoreDoesNotUse) {
  CorePortConfig config = config_;
  std::get<GeneveLinkConfig>(config.link).device = "lo";
  EXPECT_THAT([&] { open_ports(config); }, testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr(
                                               "leaves through eth0, not through core_port.device (lo)")));
}

INSTANTIATE_TEST_SUITE_P(Families, GeneveLinkTest, testing::Values(LinkKind::geneve, LinkKind::geneve_over_ipv6));

}  // namespace
}  // namespace stackbond
