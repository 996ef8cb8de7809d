#pragma once

#include <gmock/gmock.h>

#include <map>

#include "gateway/daemon/core_port_set.h"
#include "lab/deployment/network_namespace.h"
#include "tests/net/private_network.h"

namespace stackbond {

enum class LinkKind : uint8_t { ip, ip_over_ipv6, tun, geneve, geneve_over_ipv6 };

// Returns a UDP packet with valid checksums, whose payload repeats `value`.
Bytes make_udp_packet(std::string_view source, std::string_view destination, size_t size, uint8_t value = 0,
                      uint8_t traffic_class = 0);

inline PathProbe make_probe(uint64_t token, std::string_view destination) {
  PathProbe probe{IpAddress::parse(destination).value(), token, 4, 7};
  probe.source = {probe.destination, 50000};
  probe.source.address.bytes.back() ^= 1;
  return probe;
}

// A gateway's host and a Linux router, joined by a veth pair with all its offloads. The core is the router itself, with
// 198.18.0.1 and 2001:db8:ffff::1. Bundle 1 has 100.64.0.2 and 2001:db8:0:2::/64 on thread 0. Bundle 2 has 100.64.0.3
// and the prefix 203.0.113.0/28 on thread 1.
class CoreNetworkTest : public testing::Test {
 protected:
  static constexpr size_t thread_count = 2;

  CoreNetworkTest();

  // With Geneve, the test is the core unless it calls add_geneve_device().
  static CorePortConfig make_config(LinkKind kind);
  void open_ports(const CorePortConfig& config);
  void add_geneve_device(LinkKind kind) const;

  [[nodiscard]] static UdpSocket open_socket(const lab::NetworkNamespace& host, std::string_view address);
  WriteResult write_packet(ByteView packet, const WriteOptions& options = {}, size_t thread_index = 0);
  // Reads until `count` packets have arrived or have been dropped.
  std::vector<Bytes> read_packets(size_t count, size_t thread_index = 0);
  [[nodiscard]] uint64_t get_drop_count() const;

  lab::NetworkNamespace gateway_;
  lab::NetworkNamespace router_;
  std::optional<CorePortSet> ports_;
  std::map<uint32_t, CoreDrops> drops_;
};

}  // namespace stackbond
