#include "ledger/shard_layout.h"

#include <algorithm>
#include <bit>

#include "base/host_prefix.h"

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

SubscriberAddresses PoolBlock::get_addresses(uint32_t offset) const {
  return {ipv4_prefix.address.to_ipv4() + offset,
          ipv6_prefix ? ipv6_prefix->address.get_word(0) + (uint64_t{offset} << (64 - ipv6_length)) : 0};
}

uint64_t count_pool_addresses(const IpPrefix& ipv4_prefix, const std::optional<IpPrefix>& ipv6_prefix,
                              int ipv6_length) {
  const uint64_t count = count_ipv4_addresses(ipv4_prefix);
  return ipv6_prefix ? std::min(count, uint64_t{1} << std::clamp(ipv6_length - ipv6_prefix->length, 0, 32)) : count;
}

std::vector<PoolBlock> list_pool_blocks(const ledger::PoolRecord& pool) {
  const std::optional<IpPrefix> ipv4_prefix = IpPrefix::parse(pool.ipv4_prefix());
  const std::optional<IpPrefix> ipv6_prefix = IpPrefix::parse(pool.ipv6_prefix());
  if (pool.is_removed() || !ipv4_prefix || !ipv4_prefix->address.is_ipv4() || pool.ipv6_length() > 64) return {};
  const auto ipv6_length = static_cast<uint8_t>(pool.ipv6_length() != 0 ? pool.ipv6_length() : 64);
  const PoolBlock whole{static_cast<ShardId>(pool.gateway_id()), *ipv4_prefix, ipv6_prefix, ipv6_length,
                        !pool.uses_all_addresses()};
  if (pool.gateway_id() != 0) return {whole};

  const uint64_t address_count = count_pool_addresses(*ipv4_prefix, ipv6_prefix, ipv6_length);
  if (!std::has_single_bit(pool.shard_count()) ||
      pool.shard_count() > std::min<uint64_t>(max_shard_count, address_count)) {
    return {};
  }
  const uint64_t block_size = address_count / pool.shard_count();
  const int offset_bit_count = std::countr_zero(block_size);
  std::vector<PoolBlock> blocks(pool.shard_count(), whole);
  for (uint32_t index = 0; index < pool.shard_count(); ++index) {
    const SubscriberAddresses first = whole.get_addresses(static_cast<uint32_t>(index * block_size));
    PoolBlock& block = blocks[index];
    block.shard_id = static_cast<ShardId>(index + 1);
    block.ipv4_prefix = {IpAddress::from_ipv4(first.ipv4_address), static_cast<uint8_t>(32 - offset_bit_count)};
    if (ipv6_prefix)
      block.ipv6_prefix = make_ipv6_prefix(first.ipv6_prefix, static_cast<uint8_t>(ipv6_length - offset_bit_count));
  }
  return blocks;
}

}  // namespace stackbond
