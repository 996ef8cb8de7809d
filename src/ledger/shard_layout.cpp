#include "ledger/shard_layout.h"

#include <algorithm>
#include <bit>

namespace stackbond {
namespace {

uint64_t count_ipv4_addresses(const IpPrefix& prefix) { return uint64_t{1} << (32 - prefix.length); }

}  // namespace

IpAddress PoolBlock::get_standby_probe_address() const {
  return IpAddress::from_ipv4(ipv4_prefix.address.to_ipv4() +
                              static_cast<uint32_t>(count_ipv4_addresses(ipv4_prefix) - 1));
}

bool PoolBlock::contains(uint32_t ipv4_address) const {
  return ipv4_address - ipv4_prefix.address.to_ipv4() < count_ipv4_addresses(ipv4_prefix);
}

uint64_t count_pool_addresses(const IpPrefix& ipv4_prefix, const std::optional<IpPrefix>& ipv6_prefix) {
  const uint64_t count = count_ipv4_addresses(ipv4_prefix);
  return ipv6_prefix ? std::min(count, uint64_t{1} << std::clamp(64 - ipv6_prefix->length, 0, 32)) : count;
}

std::vector<PoolBlock> list_pool_blocks(const ledger::PoolRecord& pool) {
  const std::optional<IpPrefix> ipv4_prefix = IpPrefix::parse(pool.ipv4_prefix());
  const std::optional<IpPrefix> ipv6_prefix = IpPrefix::parse(pool.ipv6_prefix());
  if (pool.is_removed() || !ipv4_prefix || !ipv4_prefix->address.is_ipv4()) return {};
  if (pool.gateway_id() != 0) return {{static_cast<ShardId>(pool.gateway_id()), *ipv4_prefix, ipv6_prefix}};

  const uint64_t address_count = count_pool_addresses(*ipv4_prefix, ipv6_prefix);
  if (!std::has_single_bit(pool.shard_count()) ||
      pool.shard_count() > std::min<uint64_t>(max_shard_count, address_count)) {
    return {};
  }
  const uint64_t block_size = address_count / pool.shard_count();
  const int offset_bit_count = std::countr_zero(block_size);
  std::vector<PoolBlock> blocks;
  for (uint32_t index = 0; index < pool.shard_count(); ++index) {
    const uint64_t offset = index * block_size;
    PoolBlock& block = blocks.emplace_back(PoolBlock{static_cast<ShardId>(index + 1)});
    block.ipv4_prefix = {IpAddress::from_ipv4(ipv4_prefix->address.to_ipv4() + static_cast<uint32_t>(offset)),
                         static_cast<uint8_t>(32 - offset_bit_count)};
    if (!ipv6_prefix) continue;
    block.ipv6_prefix = {.length = static_cast<uint8_t>(64 - offset_bit_count)};
    boost::endian::store_big_u64(block.ipv6_prefix->address.bytes.data(), ipv6_prefix->address.get_word(0) + offset);
  }
  return blocks;
}

}  // namespace stackbond
