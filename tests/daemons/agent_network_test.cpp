#include <gmock/gmock.h>

#include <set>

#include "agent/daemon/site_interface.h"
#include "agent/daemon/uplink.h"
#include "lab/deployment/process.h"
#include "tests/net/private_network.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

size_t count_open_descriptors() { return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/fd")); }

void send_byte(const UdpSocket& socket, const SocketAddress& destination, uint8_t value) {
  UdpSender sender(socket);
  sender.send_datagram({.remote = destination}, Bytes{value});
  sender.flush();
}

std::string read_source_address(TunDevice& device) {
  const auto packet = device.read_packet();
  if (!packet) return "no route";
  return IpAddress::from_bytes((*packet)[0] >> 4 == 4 ? packet->subspan(12, 4) : packet->subspan(8, 16)).to_string();
}

class UplinkTest : public PrivateNetworkTest {
 protected:
  static constexpr uint8_t answer_byte = 100;

  Uplink create_uplink(UplinkConfig config) {
    const auto store_datagram = [this](ChannelIndex /*channel*/, ByteView datagram, TimePoint /*now*/) {
      received_bytes_.push_back(datagram[0]);
      return datagram[0] == answer_byte;
    };
    return {0, std::move(config), {loop_, receiver_, random_, address_lists_, store_datagram}};
  }

  // Returns the path on which a datagram of `uplink` reaches `server`.
  static DatagramPath probe_path(Uplink& uplink, const UdpSocket& server) {
    uplink.append_datagram(1)[0] = 0;
    uplink.flush(read_monotonic_clock());
    return receive_datagrams(server, 1).at(0).path;
  }

  EventLoop loop_;
  UdpReceiver receiver_;
  SeededRandom random_{1};
  AddressLists address_lists_{{parse_address("127.0.0.1:4700")}};
  std::vector<SocketAddress>& server_addresses_ = address_lists_.front();
  Bytes received_bytes_;
};

TEST_F(UplinkTest, ReadsThePreviousPortForAWhileAndOnlyFromTheDialedAddress) {
  const UdpSocket server({.local_address = server_addresses_[0]});
  Uplink uplink = create_uplink({.source_address = IpAddress::parse("127.0.0.5")});
  ASSERT_TRUE(uplink.refresh_state());
  const SocketAddress old_source = probe_path(uplink, server).remote;
  uplink.change_port();
  const SocketAddress new_source = probe_path(uplink, server).remote;
  EXPECT_EQ(new_source.address.to_string(), "127.0.0.5");
  EXPECT_NE(new_source.port, old_source.port);

  send_byte(UdpSocket({.local_address = parse_address("127.0.0.1:4701")}), new_source, 9);
  send_byte(server, old_source, 1);
  send_byte(server, new_source, answer_byte);
  ASSERT_TRUE(run_until(loop_, [&] { return received_bytes_.size() >= 2; }));
  EXPECT_THAT(received_bytes_, testing::UnorderedElementsAre(1, answer_byte));

  const size_t descriptor_count = count_open_descriptors();
  EXPECT_EQ(uplink.flush(read_monotonic_clock() + 10s), no_deadline);
  loop_.run_once(distant_past);
  EXPECT_EQ(count_open_descriptors(), descriptor_count - 1);
}

TEST_F(UplinkTest, ContinuesFromTheFirstPortThatGetsAnAnswer) {
  const UdpSocket server({.local_address = server_addresses_[0]});
  Uplink uplink = create_uplink({.source_address = IpAddress::parse("127.0.0.5")});
  ASSERT_TRUE(uplink.refresh_state());
  std::vector<SocketAddress> sources;
  for (int count = 0; count < 3; ++count) {
    sources.push_back(probe_path(uplink, server).remote);
    uplink.change_port();
  }
  for (const size_t index : {1, 2}) {
    send_byte(server, sources[index], answer_byte);
    ASSERT_TRUE(run_until(loop_, [&] { return received_bytes_.size() == index; }));
    EXPECT_EQ(probe_path(uplink, server).remote, sources[1]);
  }
}

TEST_F(UplinkTest, DialsEveryRecordOfItsAddressFamily) {
  const UdpSocket server({.local_address = parse_address("0.0.0.0:4700"), .has_per_datagram_address = true});
  server_addresses_ = {parse_address("[::1]:4700"), parse_address("127.0.0.2:4700"), parse_address("127.0.0.3:4700")};
  Uplink uplink = create_uplink({.source_address = IpAddress::parse("127.0.0.1")});
  uplink.refresh_state();
  std::set<SocketAddress> dialed_addresses;
  for (int count = 0; count < 20; ++count) {
    dialed_addresses.insert(probe_path(uplink, server).local);
    uplink.change_port();
  }
  EXPECT_THAT(dialed_addresses, ElementsAre(server_addresses_[1], server_addresses_[2]));
}

TEST_F(UplinkTest, AlternatesBetweenItsListsAndStartsWithTheNewestAfterAnAnswer) {
  const UdpSocket server({.local_address = parse_address("0.0.0.0:4700"), .has_per_datagram_address = true});
  address_lists_.push_back({parse_address("127.0.0.2:4700"), parse_address("127.0.0.3:4700")});
  Uplink uplink = create_uplink({.source_address = IpAddress::parse("127.0.0.1")});
  uplink.refresh_state();
  std::vector<SocketAddress> dialed_addresses;
  for (int count = 0; count < 4; ++count) {
    dialed_addresses.push_back(probe_path(uplink, server).local);
    uplink.change_port();
  }
  const SocketAddress newest_address = address_lists_[0][0];
  EXPECT_THAT(dialed_addresses, ElementsAre(newest_address, testing::_, newest_address, testing::_));
  EXPECT_THAT(dialed_addresses, testing::IsSupersetOf(address_lists_[1]));

  send_byte(server, probe_path(uplink, server).remote, answer_byte);
  ASSERT_TRUE(run_until(loop_, [&] { return !received_bytes_.empty(); }));
  uplink.change_port();
  EXPECT_EQ(probe_path(uplink, server).local, newest_address);
}

TEST_F(UplinkTest, AlternatesBetweenItsRoutableFamiliesAndUsesItsOwnDeprecatedAddress) {
  TunDevice modem("wan0");
  modem.bring_up(10);
  lab::run_checked_command({"sh", "-ec", R"(ip address add 10.0.0.2 dev wan0; ip address add 2001:db8:1::2 dev lo nodad
                                            ip address add 2001:db8::2 dev wan0 nodad preferred_lft 0)"});
  server_addresses_ = {parse_address("[2001:db8:9::1]:4700"), parse_address("[2001:db8:9::2]:4700"),
                       parse_address("192.0.2.1:4700"), parse_address("192.0.2.2:4700")};
  Uplink uplink = create_uplink({.interface = "wan0"});
  uplink.refresh_state();
  const auto read_next_source = [&] {
    uplink.change_port();
    uplink.append_datagram(1)[0] = 0;
    uplink.flush(read_monotonic_clock());
    return read_source_address(modem);
  };
  for (int count = 0; count < 4; ++count) EXPECT_EQ(read_next_source(), "10.0.0.2");
  Netlink().add_route(modem.get_interface_index(), parse_prefix("::/0"));
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT((std::set{read_next_source(), read_next_source()}), ElementsAre("10.0.0.2", "2001:db8::2"));
    read_next_source();
  }
}

TEST_F(UplinkTest, FollowsARecreatedInterfaceWithoutLeakingDescriptors) {
  InterfaceMonitor monitor;
  Uplink uplink = create_uplink({.interface = "wan0"});
  loop_.add_descriptor(monitor.get_descriptor(), [&] {
    monitor.discard_notifications();
    uplink.refresh_state();
  });
  std::set<size_t> descriptor_counts;
  for (uint32_t round = 1; round <= 20; ++round) {
    {
      TunDevice modem("wan0");
      modem.bring_up(10);
      const IpAddress address = IpAddress::from_ipv4(0x0a000000 + round);
      server_addresses_ = {parse_address("192.0.2.1:4700")};
      Netlink().add_address(modem.get_interface_index(), {address, 32});
      ASSERT_TRUE(run_until(loop_, [&] { return uplink.is_available(); }));
      uplink.append_datagram(1)[0] = 0;
      uplink.flush(read_monotonic_clock());
      const ByteView packet = modem.read_packet().value_or(ByteView());
      ASSERT_EQ(packet.size(), 29);
      EXPECT_EQ(IpAddress::from_bytes(packet.subspan(12, 4)), address);
    }
    ASSERT_TRUE(run_until(loop_, [&] { return !uplink.is_available(); }));
    uplink.flush(read_monotonic_clock() + 10s);
    loop_.run_once(distant_past);
    descriptor_counts.insert(count_open_descriptors());
  }
  EXPECT_EQ(descriptor_counts.size(), 1);
}

TEST_F(UplinkTest, ReplacesTheSocketOnlyWhenItsAddressChanges) {
  const TunDevice modem("wan0");
  modem.bring_up(10);
  Netlink netlink;
  Uplink uplink = create_uplink({.interface = "wan0"});
  EXPECT_FALSE(uplink.refresh_state());
  netlink.add_address(modem.get_interface_index(), parse_prefix("10.0.0.1/32"));
  EXPECT_TRUE(uplink.refresh_state());
  netlink.add_address(modem.get_interface_index(), parse_prefix("10.0.0.2/32"));
  EXPECT_FALSE(uplink.refresh_state());
  netlink.remove_address(modem.get_interface_index(), parse_prefix("10.0.0.1/32"));
  EXPECT_TRUE(uplink.refresh_state());
  EXPECT_TRUE(uplink.is_available());
}

TEST_F(PrivateNetworkTest, SiteInterfaceRoutesOnlyDuringASession) {
  SiteInterface site("bond0", {parse_prefix("198.18.0.0/15"), parse_prefix("::/0")});
  const SubscriberAddresses addresses{0x64400002, 0x20010db800000007};
  const auto get_routed_source = [&](const char* wildcard, const char* destination) {
    send_byte(UdpSocket({.local_address = parse_address(wildcard)}), parse_address(destination), 0);
    return read_source_address(site.get_device());
  };
  for (int session = 0; session < 2; ++session) {
    site.configure_addresses(addresses);
    EXPECT_EQ(get_routed_source("0.0.0.0:0", "198.19.0.1:9"), "100.64.0.2");
    EXPECT_EQ(get_routed_source("[::]:0", "[2001:db8:1::1]:9"), "2001:db8:0:7::1");
    site.remove_addresses();
    EXPECT_EQ(get_routed_source("0.0.0.0:0", "198.19.0.1:9"), "no route");
    EXPECT_EQ(get_routed_source("[::]:0", "[2001:db8:1::1]:9"), "no route");
  }
}

}  // namespace
}  // namespace stackbond
