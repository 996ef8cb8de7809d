#pragma once

// The addresses inside a lab. Every lab has its own namespaces, so all labs use the same ones.

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"

namespace stackbond::lab {

inline constexpr size_t max_server_count = 200;
inline constexpr size_t max_gateway_count = 32;

inline constexpr uint16_t published_port = 4700;
inline constexpr uint16_t tunnel_port = 4702;
inline constexpr uint16_t geneve_port = 6081;

// The public addresses of channels: 10.128.0.0/9.
inline constexpr uint32_t channel_address_base = 0x0a800000;
inline constexpr uint32_t channel_address_count = 1U << 23;
inline constexpr const char* channel_prefix = "10.128.0.0/9";

inline constexpr const char* core_ipv4_address = "198.18.0.1";
inline constexpr const char* core_ipv4_prefix = "198.18.0.0/15";
inline constexpr const char* core_ipv6_address = "2001:db8:ffff::1";
inline constexpr const char* core_ipv6_prefix = "2001:db8:ffff::/48";

// A host on the fabric, 10.0.0.0/16.
struct FabricHost {
  enum class Role : uint8_t { server, gateway, core, sites, ledger, management };

  Role role{};
  size_t index = 0;

  [[nodiscard]] IpAddress get_address() const {
    return IpAddress::from_ipv4(0x0a000001 + (static_cast<uint32_t>(role) << 8) + static_cast<uint32_t>(index));
  }

  static FabricHost from_address(const IpAddress& address) {
    const uint32_t offset = address.to_ipv4() - FabricHost().get_address().to_ipv4();
    return {static_cast<Role>(offset >> 8), offset & 0xff};
  }

  // Such as "server-0" or "core".
  [[nodiscard]] std::string get_name() const;

  friend std::strong_ordering operator<=>(const FabricHost&, const FabricHost&) = default;
};

inline std::array<uint8_t, 6> get_mac_address(FabricHost host) {
  return {2, 0, 0, 0, static_cast<uint8_t>(host.role), static_cast<uint8_t>(host.index)};
}

inline constexpr FabricHost core_host{FabricHost::Role::core};
inline constexpr FabricHost sites_host{FabricHost::Role::sites};
// Has the member of the ledger that runs in a zone of its own.
inline constexpr FabricHost ledger_host{FabricHost::Role::ledger};
inline constexpr FabricHost management_host{FabricHost::Role::management};
constexpr FabricHost get_server_host(size_t index) { return {FabricHost::Role::server, index}; }
constexpr FabricHost get_gateway_host(size_t index) { return {FabricHost::Role::gateway, index}; }

std::vector<FabricHost> list_fabric_hosts(size_t server_count, size_t gateway_count);

// Returns the indexes of the servers that host a member of the ledger: 5, or 3 below five servers, evenly spread. With
// fewer than three servers, an index repeats.
std::vector<size_t> list_ledger_hosts(size_t server_count);

// The hosts of a deployment, and their zones.
struct HostLayout {
  size_t server_count = 0;
  size_t gateway_count = 0;
  size_t zone_count = 1;

  // Like list_fabric_hosts(), and with ledger_host if the ledger has a zone of its own.
  [[nodiscard]] std::vector<FabricHost> list_hosts() const;
  // Returns the host of each member of the ledger. With one zone, those are the servers of list_ledger_hosts().
  [[nodiscard]] std::vector<FabricHost> list_ledger_members() const;
  // Returns nothing for the sites, the core and the management host.
  [[nodiscard]] std::optional<size_t> find_zone(FabricHost host) const;
  [[nodiscard]] bool is_between_zones(FabricHost sender, FabricHost receiver) const;
};

// The gateways divide 100.64.0.0/10 evenly.
IpPrefix get_ipv4_pool(size_t gateway_index, size_t gateway_count);
IpPrefix get_ipv6_pool(size_t gateway_index);
// Returns the index of the pool that has the destination of `packet`.
std::optional<size_t> find_pool_index(ByteView packet, size_t gateway_count);

// With ECMP, every server has the address of `index` 0. With DNS, each server has its own.
inline SocketAddress get_published_address(size_t index = 0) {
  return {IpAddress::from_ipv4(0xc0000201 + static_cast<uint32_t>(index)), published_port};
}

// For management queries.
inline SocketAddress get_control_address(size_t server_index) {
  return {get_server_host(server_index).get_address(), 4701};
}
inline SocketAddress get_trunk_address(size_t gateway_index) {
  return {get_gateway_host(gateway_index).get_address(), 4703};
}

inline SocketAddress get_gateway_geneve_address(size_t gateway_index) {
  return {get_gateway_host(gateway_index).get_address(), geneve_port};
}
inline SocketAddress get_core_geneve_address() { return {core_host.get_address(), geneve_port}; }

}  // namespace stackbond::lab
