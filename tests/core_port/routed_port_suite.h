#pragma once

#include <thread>

// The rules of every kind of port, with a Linux router as the core. A test program instantiates the suite for its
// kinds.

#include "base/random.h"
#include "gateway/daemon/core_maps.h"
#include "lab/deployment/process.h"
#include "ledger/shard_layout.h"
#include "net/native_address.h"
#include "net/socket_calls.h"
#include "net/udp_sender.h"
#include "tests/core_port/core_network.h"
#include "wire/ip_packet.h"

namespace stackbond {

class RoutedPortTest : public CoreNetworkTest, public testing::WithParamInterface<LinkKind> {
 protected:
  RoutedPortTest() {
    CorePortConfig config = make_config(GetParam());
    config.private_prefixes = {parse_prefix("10.0.0.0/24"), parse_prefix("10.0.0.4/30"), parse_prefix("fd00::/64")};
    config.private_hosts = {"localhost"};
    open_ports(config);
    if (GetParam() >= LinkKind::geneve) add_geneve_device(GetParam());
  }

  // Equal datagrams leave the router as one GSO buffer with a partial checksum.
  void send_datagrams(std::string_view destination, size_t count, size_t payload_size = 10) {
    const SocketAddress address = parse_address(destination);
    UdpSender sender(address.address.is_ipv4() ? ipv4_core_ : ipv6_core_);
    for (size_t index = 0; index < count; ++index)
      sender.send_datagram({.remote = address}, Bytes(payload_size, static_cast<uint8_t>(index)));
    sender.flush();
    ASSERT_EQ(sender.get_counters().failed_datagrams, 0);
  }

  void expect_tcp_download(const char* core_address, const char* site_address);

  const UdpSocket ipv4_core_ = open_socket(router_, "198.18.0.1:9");
  const UdpSocket ipv6_core_ = open_socket(router_, "[2001:db8:ffff::1]:9");
};

// The site's kernel verifies every checksum and sequence number.
inline void RoutedPortTest::expect_tcp_download(const char* core_address, const char* site_address) {
  const lab::NetworkNamespace site;
  TunDevice device = site.open_tun_device("site0");
  site.run_ip_commands({"link set site0 up", std::string("address add dev site0 ") + site_address,
                        "route add 198.18.0.1 dev site0", "route add 2001:db8:ffff::1 dev site0"});
  const SocketAddress address = parse_address(core_address);
  FileDescriptor listener;
  FileDescriptor client;
  router_.run_inside([&] { listener = stackbond::open_socket(address.address, SOCK_STREAM); });
  site.run_inside([&] { client = stackbond::open_socket(address.address, SOCK_STREAM); });
  const NativeAddress native = to_native_address(bind_socket(listener.get(), address));
  ASSERT_EQ(listen(listener.get(), 1), 0);
  std::ignore = connect(client.get(), &native.generic, native.get_size());

  CoreInterface& port = ports_->get_port(0);
  size_t max_size = 0;
  EventLoop loop;
  loop.add_reader(device.get_descriptor(),
                  [&] { return device.read_packets(64, [&](ByteView packet) { write_packet(packet); }); });
  loop.add_reader(port.get_descriptor(), [&] {
    return port.read_packets(64, [&](std::span<const ByteView> packets, auto /*next_ranges*/) {
      for (const ByteView packet : packets) {
        max_size = std::max(max_size, packet.size());
        device.write_packet(packet);
      }
    });
  });
  Bytes expected(1'000'001);
  SeededRandom(1).fill_bytes(expected);
  Bytes received(expected.size());
  size_t sent_size = 0;
  size_t received_size = 0;
  FileDescriptor server;
  ASSERT_TRUE(run_until(loop, [&] {
    if (!server.is_open()) server = FileDescriptor(accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK));
    sent_size += std::max<ssize_t>(write(server.get(), expected.data() + sent_size, expected.size() - sent_size), 0);
    received_size +=
        std::max<ssize_t>(read(client.get(), received.data() + received_size, received.size() - received_size), 0);
    return received_size == expected.size();
  })) << received_size;
  EXPECT_EQ(received, expected);
  EXPECT_EQ(max_size, max_packet_size);
  // A wrong segment could have been repaired by a retransmission.
  EXPECT_THAT(
      lab::run_checked_command({"nstat", "-asz", "TcpInCsumErrors", "IpInHdrErrors", "TcpExtTCPOFOQueue"}, &site),
      testing::Not(testing::ContainsRegex(" [1-9]")));
}

TEST_P(RoutedPortTest, CarriesAnIpv4Download) { expect_tcp_download("198.18.0.1:80", "100.64.0.2/32"); }

TEST_P(RoutedPortTest, CarriesAnIpv6Download) {
  expect_tcp_download("[2001:db8:ffff::1]:80", "2001:db8:0:2::1/64 nodad");
}

TEST_P(RoutedPortTest, SplitsUdpBatchesAndCompletesChecksums) {
  for (const auto& [source, destination, header_size] :
       {std::tuple("198.18.0.1:9", "100.64.0.2:7", 28),
        std::tuple("[2001:db8:ffff::1]:9", "[2001:db8:0:2::5]:7", 48)}) {
    for (const size_t count : {1, 20}) {
      send_datagrams(destination, count, 1001);
      const std::vector<Bytes> packets = read_packets(count);
      ASSERT_EQ(packets.size(), count);
      for (size_t index = 0; index < count; ++index) {
        const Bytes expected = make_udp_packet(source, destination, header_size + 1001, static_cast<uint8_t>(index));
        EXPECT_THAT(ByteView(packets[index]).subspan(header_size - 8),
                    testing::ElementsAreArray(ByteView(expected).subspan(header_size - 8)));
      }
    }
  }
}

TEST_P(RoutedPortTest, SteersEachDestinationToItsThreadUntilItIsRemoved) {
  send_datagrams("100.64.0.3:7", 1);
  send_datagrams("203.0.113.15:7", 1);
  EXPECT_EQ(read_packets(2, 1).size(), 2);
  ports_->get_port(0).add_destination(parse_prefix("100.64.0.3/32"), BundleId{1});
  ports_->get_port(1).remove_destination(parse_prefix("100.64.0.3/32"), BundleId{2});
  send_datagrams("100.64.0.3:7", 1);
  EXPECT_EQ(read_packets(1).size(), 1);
  ports_->get_port(0).remove_destination(parse_prefix("100.64.0.3/32"), BundleId{1});
  send_datagrams("100.64.0.3:7", 1);
  EXPECT_THAT(read_packets(1), testing::IsEmpty());
}

// The copy keeps the TUN device with its routes, or the Geneve socket with its port.
TEST_P(RoutedPortTest, NextProcessContinuesWithACopyOfTheReceiveDescriptor) {
  FileDescriptor copy(dup(ports_->find_receive_descriptor().value_or(-1)));
  ports_.reset();
  gateway_.run_inside(
      [&] { ports_.emplace(make_config(GetParam()), thread_count, std::move(copy)).start_receiving(); });
  ports_->get_port(0).add_destination(parse_prefix("100.64.0.2/32"), BundleId{1});
  send_datagrams("100.64.0.2:7", 1);
  EXPECT_EQ(read_packets(1).size(), 1);
}

TEST_P(RoutedPortTest, TellsApartAddressesThatPreferTheSameSlot) {
  const uint32_t first_address = parse_address("100.64.0.2:7").address.to_ipv4();
  uint32_t address = first_address + 1;
  constexpr uint32_t slot_count = default_gateway_bundle_count + 1;
  while (get_address_slot_index(address, slot_count) != get_address_slot_index(first_address, slot_count)) ++address;
  const IpPrefix prefix{IpAddress::from_ipv4(address), 32};
  // Both hosts route it like the pool.
  for (const lab::NetworkNamespace* host : {&router_, &gateway_}) {
    const std::string route = lab::run_checked_command({"ip", "route", "show", "100.64.0.0/16"}, host);
    if (!route.empty()) host->run_ip_commands({"route add " + prefix.to_string() + route.substr(route.find(' '))});
  }
  ports_->get_port(1).add_destination(prefix, BundleId{3});
  send_datagrams(prefix.address.to_string() + ":7", 2);
  send_datagrams("100.64.0.2:7", 1);
  EXPECT_EQ(read_packets(2, 1).size(), 2);
  EXPECT_EQ(read_packets(1).size(), 1);
}

TEST_P(RoutedPortTest, CarriesAPacketBetweenTwoSites) {
  EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", "100.64.0.3:7", max_packet_size)), WriteResult::written);
  const std::vector<Bytes> packets = read_packets(1, 1);
  ASSERT_EQ(packets.size(), 1);
  constexpr size_t time_to_live_offset = 8;
  EXPECT_EQ(packets[0][time_to_live_offset], 63) << "the packet must pass exactly one router";
}

TEST_P(RoutedPortTest, ReturnsAProbeToItsThread) {
  for (const char* address : {"100.64.0.0", "100.64.0.2", "2001:db8::"}) {
    CoreInterface& port = ports_->get_port(1);
    const PathProbe probe = make_probe(port.find_probe_token().value(), address);
    EXPECT_EQ(port.write_probe(probe, {}), WriteResult::written);
    EXPECT_EQ(parse_path_probe(read_packets(1, 1).at(0)), probe);
  }
}

TEST_P(RoutedPortTest, PassesAProbeWithAnotherTokenToTheThreadOfItsShard) {
  PathProbe probe = make_probe(1, "100.64.0.0");
  for (probe.shard_id = 2; probe.shard_id < 4; ++probe.shard_id) {
    EXPECT_EQ(ports_->get_port(0).write_probe(probe, {}), WriteResult::written);
    EXPECT_EQ(parse_path_probe(read_packets(1, probe.shard_id % 2).at(0)), probe);
  }
  EXPECT_EQ(drops_[0].flood_count, 0);
}

TEST_P(RoutedPortTest, DropsWhatIsWrittenAfterTheDeadline) {
  for (const size_t size : {size_t{100}, max_packet_size}) {
    const std::array deadlines{read_monotonic_clock() + 60s, read_monotonic_clock(), no_deadline};
    for (uint8_t index = 0; index < deadlines.size(); ++index) {
      EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", "198.18.0.1:9", size, index), {deadlines[index]}),
                index == 1 ? WriteResult::expired : WriteResult::written);
      if (index != 1) continue;
      // Neither another thread nor the host shares the deadline.
      write_packet(make_udp_packet("100.64.0.3:7", "198.18.0.1:9", size, 8), {}, 1);
      lab::run_checked_command({"ping", "-c1", "-w10", "10.1.0.1"}, &gateway_);
    }
    std::vector<uint8_t> values;
    for (const StoredDatagram& datagram : receive_datagrams(ipv4_core_, 3)) values.push_back(datagram.payload.at(0));
    EXPECT_THAT(values, testing::UnorderedElementsAre(0, 8, 2));
  }
}

TEST_P(RoutedPortTest, DropsPacketsForPrivateAddresses) {
  const UdpSocket private_socket = open_socket(router_, "10.0.0.9:9");
  ports_->add_group_addresses(std::array{parse_address("192.0.2.7:1").address});
  for (const char* destination : {"10.0.0.0:9", "10.0.0.9:9", "10.0.0.255:9", "192.0.2.7:9", "127.0.0.1:9"}) {
    EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", destination, 100)), WriteResult::private_destination)
        << destination;
  }
  EXPECT_EQ(write_packet(make_udp_packet("[2001:db8:0:2::1]:7", "[fd00::5]:9", 100)), WriteResult::private_destination);
  for (const char* destination : {"9.255.255.255:9", "10.0.1.0:9", "192.0.2.8:9", "198.18.0.1:9"}) {
    EXPECT_EQ(write_packet(make_udp_packet("100.64.0.2:7", destination, 100)), WriteResult::written) << destination;
  }
  receive_datagrams(ipv4_core_, 1);
  EXPECT_THAT(UdpReceiver().receive_batch(private_socket), testing::IsEmpty());
}

TEST_P(RoutedPortTest, CountsAFloodForItsBundleAndSparesTheOthers) {
  constexpr size_t flood_count = 20'000;
  ports_->get_port(0).add_destination(parse_prefix("100.64.0.4/32"), BundleId{3});
  ports_->get_port(0).set_packet_rate_limit(BundleId{3}, 10);
  send_datagrams("100.64.0.4:7", flood_count);
  send_datagrams("100.64.9.9:7", flood_count);
  send_datagrams("100.64.0.2:7", 100);
  const size_t received_count = read_packets(2 * flood_count + 100).size();
  EXPECT_EQ(drops_[0].flood_count, flood_count);
  EXPECT_GT(drops_[3].flood_count, flood_count * 9 / 10);
  EXPECT_EQ(received_count, 100 + flood_count - drops_[3].flood_count);
  EXPECT_FALSE(drops_.contains(1));
}

TEST_P(RoutedPortTest, FairShareSparesLightBundlesAndCalls) {
  constexpr size_t bulk_count = 400;
  constexpr uint32_t packet_rate = 25;
  CoreInterface& port = ports_->get_port(0);
  port.add_destination(parse_prefix("100.64.0.4/32"), BundleId{3});
  // The rates of the thread and of the owner, and the size of the bulk packets.
  for (const auto& [thread_rate, owner_rate, size] :
       {std::tuple(0U, 0U, 1200), {packet_rate, 0, 1200}, {0, packet_rate, 1200}, {packet_rate, 0, 64}}) {
    port.set_thread_share(thread_rate, CorePort::share_burst_duration);
    port.set_owner_share(BundleId{1}, owner_rate);
    drops_.clear();
    send_datagrams("100.64.0.2:7", bulk_count, size);
    send_datagrams("100.64.0.2:5060", 1, 200);
    send_datagrams("100.64.0.4:7", 1, 1100);
    const std::vector<Bytes> packets = read_packets(bulk_count + 2);
    EXPECT_EQ(drops_[1].overflow_count > bulk_count / 2, thread_rate + owner_rate > 0);
    EXPECT_EQ(packets.size() + drops_[1].overflow_count, bulk_count + 2);
    EXPECT_THAT(packets, testing::Contains(testing::SizeIs(228)));
    EXPECT_THAT(packets, testing::Contains(testing::SizeIs(1128)));
    // The bundles regain their shares.
    std::this_thread::sleep_for(300ms);
  }
}

TEST_P(RoutedPortTest, CountsEachPacketThatFindsTheRingFullAndLetsProbesPass) {
  constexpr size_t packet_count = 4000;
  CoreInterface& port = ports_->get_port(0);
  port.set_packet_rate_limit(BundleId{1}, 1'000'000'000);
  send_datagrams("100.64.0.2:7", packet_count, 1200);
  port.write_probe(make_probe(port.find_probe_token().value(), "100.64.0.0"), {});
  const std::vector<Bytes> packets = read_packets(packet_count + 1);
  EXPECT_TRUE(parse_path_probe(packets.at(0)));
  EXPECT_GT(drops_[1].overflow_count, 0);
  EXPECT_EQ(packets.size() + drops_[1].overflow_count, packet_count + 1);
  EXPECT_EQ(std::ranges::count_if(packets, [](ByteView packet) { return parse_path_probe(packet).has_value(); }), 1);
}

}  // namespace stackbond
