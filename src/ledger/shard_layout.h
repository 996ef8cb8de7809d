#pragma once

// How the pools are divided among the shards, and where a gateway's threads listen.

#include <optional>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "ledger/records.pb.h"

namespace stackbond {

inline constexpr uint32_t max_shard_count = 256;
inline constexpr uint32_t max_gateway_thread_count = 64;
inline constexpr uint16_t thread_port_offset = 100;
// The default and the limit of a gateway's max_subscribers.
inline constexpr uint32_t default_gateway_bundle_count = (1 << 19) - 1;
inline constexpr uint32_t max_gateway_bundle_count = (1 << 22) - 1;

constexpr uint32_t get_thread_index(ShardId shard_id, uint32_t thread_count) {
  return to_underlying(shard_id) % thread_count;
}

// Returns where a gateway's thread accepts trunks and standbys.
inline SocketAddress get_thread_address(const SocketAddress& trunk_address, uint32_t thread_index) {
  const uint32_t offset = thread_index == 0 ? 0 : thread_port_offset + thread_index;
  return {trunk_address.address, static_cast<uint16_t>(trunk_address.port + offset)};
}

// The part of one pool that belongs to one shard. The subscriber with the IPv4 address at offset N gets the Nth IPv6
// prefix of `ipv6_length`.
struct PoolBlock {
  ShardId shard_id{};
  IpPrefix ipv4_prefix;
  std::optional<IpPrefix> ipv6_prefix;
  uint8_t ipv6_length = 64;
  // The gateways' probes use the first two and the last IPv4 address, and the first two /64s.
  bool has_probe_addresses = true;

  // The core routes it like the rest of the block.
  [[nodiscard]] IpAddress get_holder_probe_address() const { return ipv4_prefix.address; }
  // Only the shard's standby announces a host route for it.
  [[nodiscard]] IpAddress get_standby_probe_address() const;
  [[nodiscard]] bool contains(uint32_t ipv4_address) const;
  [[nodiscard]] SubscriberAddresses get_addresses(uint32_t offset) const;

  friend bool operator==(const PoolBlock&, const PoolBlock&) = default;
};

// Returns the number of IPv4 addresses that have an IPv6 prefix of `ipv6_length`, or of all without an `ipv6_prefix`.
uint64_t count_pool_addresses(const IpPrefix& ipv4_prefix, const std::optional<IpPrefix>& ipv6_prefix,
                              int ipv6_length = 64);

// Returns the blocks in the order of their addresses, or none if `pool` is removed or malformed.
std::vector<PoolBlock> list_pool_blocks(const ledger::PoolRecord& pool);

}  // namespace stackbond
