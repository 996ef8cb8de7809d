#include "tests/core_port/core_network.h"

#include <fmt/core.h>

#include "base/internet_checksum.h"
#include "lab/deployment/process.h"
#include "tests/support/unit_capabilities.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

constexpr std::array pool_texts{"100.64.0.0/16", "2001:db8::/48"};

void enable_forwarding(const lab::NetworkNamespace& host) {
  host.set_sysctl("ipv4/ip_forward", "1");
  host.set_sysctl("ipv6/conf/all/forwarding", "1");
  host.set_sysctl("ipv6/conf/default/accept_dad", "0");
}

}  // namespace

Bytes make_udp_packet(std::string_view source, std::string_view destination, size_t size, uint8_t value,
                      uint8_t traffic_class) {
  const DatagramPath path{parse_address(source), parse_address(destination)};
  const size_t udp_offset = path.local.address.is_ipv4() ? ipv4_header_size : ipv6_header_size;
  Bytes packet(size, value);
  ByteWriter writer(packet);
  write_udp_headers(path, size - udp_offset, std::nullopt, writer);
  complete_checksum(MutableByteView(packet).subspan(udp_offset), udp_checksum_offset);
  if (path.local.address.is_ipv4()) {
    packet[1] = traffic_class;
    boost::endian::store_big_u16(&packet[ipv4_checksum_offset], 0);
    complete_checksum(MutableByteView(packet).first(udp_offset), ipv4_checksum_offset);
  } else {
    boost::endian::store_big_u16(packet.data(), 0x6000 | traffic_class << 4);
  }
  return packet;
}

CoreNetworkTest::CoreNetworkTest() {
  enable_forwarding(gateway_);
  enable_forwarding(router_);
  gateway_.run_ip_commands({"link add eth0 type veth peer name core0 netns " + router_.get_path().string(),
                            "address add 10.1.0.2/24 dev eth0", "address add fd01::2/64 dev eth0 nodad",
                            "link set eth0 up"});
  router_.run_ip_commands({"address add 10.1.0.1/24 dev core0", "address add fd01::1/64 dev core0 nodad",
                           "link set core0 up", "address add 198.18.0.1/32 dev lo",
                           "address add 2001:db8:ffff::1/128 dev lo nodad", "address add 10.0.0.9/32 dev lo",
                           "route add 100.64.0.0/16 via 10.1.0.2", "route add 203.0.113.0/24 via 10.1.0.2",
                           "route add 2001:db8::/48 via fd01::2"});
  // An exchange shows that the link is ready, and leaves the router with both neighbours.
  for (const char* address : {"10.1.0.2", "fd01::2"})
    lab::run_checked_command({"ping", "-c1", "-w10", address}, &router_);
}

CorePortConfig CoreNetworkTest::make_config(LinkKind kind) {
  const bool is_ipv6 = kind == LinkKind::ip_over_ipv6 || kind == LinkKind::geneve_over_ipv6;
  const SocketAddress router = parse_address(is_ipv6 ? "[fd01::1]:6081" : "10.1.0.1:6081");
  CorePortConfig config{.link = IpLinkConfig{{router.address}}, .ring_size = 4 << 20};
  if (kind == LinkKind::tun) config.link = TunLinkConfig{"sbcore0"};
  if (kind >= LinkKind::geneve)
    config.link = GeneveLinkConfig{parse_address(is_ipv6 ? "[fd01::2]:6081" : "10.1.0.2:6081"), router};
  return config;
}

void CoreNetworkTest::open_ports(const CorePortConfig& config) {
  gateway_.run_inside([&] {
    const UnitCapabilities capabilities;
    ports_.emplace(config, thread_count).start_receiving();
  });
  for (const char* text : pool_texts) ports_->add_pool(parse_prefix(text));
  for (const char* text : {"100.64.0.2/32", "2001:db8:0:2::/64"})
    ports_->get_port(0).add_destination(parse_prefix(text), BundleId{1});
  for (const char* text : {"100.64.0.3/32", "203.0.113.0/28"})
    ports_->get_port(1).add_destination(parse_prefix(text), BundleId{2});
  if (!std::holds_alternative<TunLinkConfig>(config.link)) return;
  gateway_.run_ip_commands({"route add 100.64.0.0/16 dev sbcore0", "route add 203.0.113.0/24 dev sbcore0",
                            "route add 2001:db8::/48 dev sbcore0", "route add 0.0.0.0/0 via 10.1.0.1",
                            "route add ::/0 via fd01::1"});
  for (const char* address : {"10.1.0.1", "fd01::1"})
    lab::run_checked_command({"ping", "-c1", "-w10", address}, &gateway_);
}

void CoreNetworkTest::add_geneve_device(LinkKind kind) const {
  // Linux fragments a full-size datagram over IPv4, and refuses it over IPv6.
  if (kind == LinkKind::geneve_over_ipv6) {
    router_.run_ip_commands({"link set core0 mtu 1576"});
    gateway_.run_ip_commands({"link set eth0 mtu 1576"});
  }
  router_.run_ip_commands({fmt::format("link add gateway1 type geneve id 0 remote {} innerprotoinherit tos inherit",
                                       kind == LinkKind::geneve ? "10.1.0.2" : "fd01::2"),
                           "link set gateway1 mtu 1500 up", "route replace 100.64.0.0/16 dev gateway1",
                           "route replace 203.0.113.0/24 dev gateway1", "route replace 2001:db8::/48 dev gateway1"});
  lab::run_checked_command({"ethtool", "-K", "gateway1", "tx", "off"}, &router_);
}

UdpSocket CoreNetworkTest::open_socket(const lab::NetworkNamespace& host, std::string_view address) {
  std::vector<UdpSocket> sockets;
  host.run_inside([&] {
    sockets.emplace_back(UdpOptions{.local_address = parse_address(address), .is_fragmentation_allowed = true});
  });
  return std::move(sockets.at(0));
}

WriteResult CoreNetworkTest::write_packet(ByteView packet, const WriteOptions& options, size_t thread_index) {
  CorePacket output{.bundle_id = BundleId{1}, .packet = packet};
  ports_->get_port(thread_index).write_packets({&output, 1}, options);
  return output.result;
}

std::vector<Bytes> CoreNetworkTest::read_packets(size_t count, size_t thread_index) {
  CoreInterface& port = ports_->get_port(thread_index);
  const uint64_t previous_drop_count = get_drop_count();
  std::vector<Bytes> packets;
  EventLoop loop;
  loop.add_reader(port.get_descriptor(), [&] {
    return port.read_packets(8, [&](std::span<const ByteView> batch, auto /*next_ranges*/) {
      for (const ByteView packet : batch) packets.emplace_back(packet.begin(), packet.end());
    });
  });
  EXPECT_TRUE(run_until(loop,
                        [&] {
                          port.take_drops([&](const CoreDrops& drops) {
                            drops_[to_underlying(drops.bundle_id)].flood_count += drops.flood_count;
                            drops_[to_underlying(drops.bundle_id)].overflow_count += drops.overflow_count;
                          });
                          return packets.size() + get_drop_count() - previous_drop_count >= count;
                        }))
      << packets.size() << " of " << count << " packets arrived";
  return packets;
}

uint64_t CoreNetworkTest::get_drop_count() const {
  uint64_t count = 0;
  for (const auto& [bundle_id, drops] : drops_) count += drops.flood_count + drops.overflow_count;
  return count;
}

}  // namespace stackbond
