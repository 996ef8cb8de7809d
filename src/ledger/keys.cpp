#include "ledger/keys.h"

#include <fmt/core.h>

#include <charconv>

#include "base/random.h"

#include "base/host_prefix.h"

namespace stackbond {

PartitionIndex get_partition_index(BundleId bundle_id) {
  return static_cast<PartitionIndex>(mix_bits(to_underlying(bundle_id)) % partition_count);
}

std::string make_member_key(ServerId server_id) { return fmt::format("{}{}", member_prefix, to_underlying(server_id)); }

std::string make_drain_key(ServerId server_id) {
  return fmt::format("{}{}", drained_server_prefix, to_underlying(server_id));
}

std::string make_gateway_key(GatewayId gateway_id) {
  return fmt::format("{}{}", gateway_prefix, to_underlying(gateway_id));
}

std::string make_drain_key(GatewayId gateway_id) {
  return fmt::format("{}{}", drained_gateway_prefix, to_underlying(gateway_id));
}

std::string make_shard_key(ShardId shard_id) { return fmt::format("{}{}", shard_prefix, to_underlying(shard_id)); }

std::string make_account_prefix(ShardId shard_id) {
  return fmt::format("{}{}/", account_chunk_prefix, to_underlying(shard_id));
}

std::string make_partition_prefix(PartitionIndex partition_index) {
  return fmt::format("{}{:04}/", bundle_prefix, partition_index);
}

std::string make_bundle_key(BundleId bundle_id) {
  return fmt::format("{}{}", make_partition_prefix(get_partition_index(bundle_id)), to_underlying(bundle_id));
}

std::optional<uint32_t> parse_key_id(std::string_view key) {
  const std::string_view digits = key.substr(key.rfind('/') + 1);
  uint32_t id = 0;
  const auto [end, error] = std::from_chars(digits.data(), digits.data() + digits.size(), id);
  if (error != std::errc() || end != digits.data() + digits.size()) return std::nullopt;
  return id;
}

IpPrefix get_ipv6_prefix(const ledger::BundleRecord& record) {
  const uint32_t length = record.ipv6_prefix_length();
  return make_ipv6_prefix(record.ipv6_prefix(), static_cast<uint8_t>(length != 0 ? length : 64));
}

}  // namespace stackbond
