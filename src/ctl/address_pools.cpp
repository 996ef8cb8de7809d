#include "ctl/address_pools.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "crypto/keys.h"
#include "ctl/provisioning_keys.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

// The network address and the one after it, which is left to the operator's router.
constexpr uint32_t first_offset = 2;
// Six gateways with four threads each get an even load from so many shards, also after one has failed.
constexpr uint32_t default_shard_count = 32;
// Three addresses of each block are not used. The default keeps that below 5%.
constexpr uint64_t min_block_size = 4;
constexpr uint64_t min_default_block_size = 64;

void validate_prefix(const IpPrefix& prefix, bool is_ipv4, int max_length) {
  if (prefix.address.is_ipv4() != is_ipv4 || prefix.length < 8 || prefix.length > max_length) {
    throw std::invalid_argument(fmt::format("{} is not an IPv{} prefix with a length from 8 to {}", prefix.to_string(),
                                            is_ipv4 ? 4 : 6, max_length));
  }
  const PrefixRange range(prefix);
  const bool has_interface_bits = !is_ipv4 && boost::endian::load_big_u64(&prefix.address.bytes[8]) != 0;
  if (range.first % range.size != 0 || has_interface_bits) {
    throw std::invalid_argument(fmt::format("{} has bits set after its prefix length", prefix.to_string()));
  }
}

bool has_overlap(const Pool& pool, const PrefixRange& range) {
  return PrefixRange(pool.ipv4_prefix).overlaps(range) ||
         (pool.ipv6_prefix && PrefixRange(*pool.ipv6_prefix).overlaps(range));
}

uint32_t get_capacity(const PoolBlock& block) {
  const uint64_t end_offset =
      std::min(PrefixRange(block.ipv4_prefix).size - 1, count_pool_addresses(block.ipv4_prefix, block.ipv6_prefix));
  return static_cast<uint32_t>(end_offset - first_offset);
}

ledger::PoolRecord make_pool_record(const Pool& pool) {
  ledger::PoolRecord record;
  record.set_ipv4_prefix(pool.ipv4_prefix.to_string());
  if (pool.ipv6_prefix) record.set_ipv6_prefix(pool.ipv6_prefix->to_string());
  record.set_gateway_id(to_underlying(pool.gateway_id));
  record.set_shard_count(pool.shard_count);
  return record;
}

uint32_t get_capacity(const Pool& pool) {
  uint32_t capacity = 0;
  for (const PoolBlock& block : list_pool_blocks(make_pool_record(pool))) capacity += get_capacity(block);
  return capacity;
}

// Returns the number of pools, or nothing if `pool` exists.
std::optional<size_t> check_new_pool(LedgerClient& client, const Pool& pool) {
  const AddressAllocator allocator(client);
  if (std::ranges::count(allocator.get_pools(), pool, &PoolUsage::pool) > 0) return std::nullopt;
  allocator.check_overlap(pool.ipv4_prefix);
  if (pool.ipv6_prefix) allocator.check_overlap(*pool.ipv6_prefix);
  return allocator.get_pools().size();
}

std::string describe_holder(const KeyValue& entry) { return "the subscriber with id " + entry.value; }

}  // namespace

uint32_t choose_shard_count(const Pool& pool) {
  const uint64_t block_count = count_pool_addresses(pool.ipv4_prefix, pool.ipv6_prefix) / min_default_block_size;
  return static_cast<uint32_t>(std::clamp<uint64_t>(block_count, 1, default_shard_count));
}

void validate_pool(const Pool& pool) {
  validate_prefix(pool.ipv4_prefix, true, 30);
  if (pool.ipv6_prefix) validate_prefix(*pool.ipv6_prefix, false, 62);
  if (pool.gateway_id != GatewayId{}) {
    if (pool.shard_count != 0) throw std::invalid_argument("a pool of one gateway cannot be divided among shards");
    return;
  }
  const uint64_t limit =
      std::min<uint64_t>(max_shard_count, count_pool_addresses(pool.ipv4_prefix, pool.ipv6_prefix) / min_block_size);
  if (!std::has_single_bit(pool.shard_count) || pool.shard_count > limit) {
    throw std::invalid_argument(fmt::format("the shard count of {} must be a power of two from 1 to {}, not {}",
                                            pool.ipv4_prefix.to_string(), limit, pool.shard_count));
  }
}

// Pool keys are consecutive, so creating the next one proves that no pool was added since the overlap check.
void add_pool(LedgerClient& client, const Pool& pool) {
  validate_pool(pool);
  for (int attempt_count = 0; check_new_pool(client, pool); ++attempt_count) {
    const Transaction::Condition lock = take_route_lock(client, attempt_count);
    const std::optional<size_t> pool_count = check_new_pool(client, pool);
    if (!pool_count) return;
    const std::string key = fmt::format("{}{}", pool_prefix, *pool_count);
    const Transaction transaction{.conditions = {{key, 0}, lock},
                                  .writes = {{key, make_pool_record(pool).SerializeAsString()}}};
    if (client.commit_transactions({transaction}).front().is_applied) return;
  }
}

std::vector<PoolUsage> list_pools(LedgerClient& client) { return AddressAllocator(client).get_pools(); }

std::vector<Pool> read_pools(LedgerClient& client) {
  std::vector<Pool> pools;
  for (const KeyValue& entry : client.read_prefix(std::string(pool_prefix))) {
    const auto record = parse_ledger_record<ledger::PoolRecord>(entry);
    validate_pool(pools.emplace_back(Pool{IpPrefix::parse(record.ipv4_prefix()).value_or(IpPrefix{}),
                                          IpPrefix::parse(record.ipv6_prefix()),
                                          static_cast<GatewayId>(record.gateway_id()), record.shard_count()}));
  }
  std::ranges::sort(pools, {}, [](const Pool& pool) { return pool.ipv4_prefix.address; });
  return pools;
}

uint64_t sum_pool_capacities(LedgerClient& client) {
  uint64_t capacity = 0;
  for (const Pool& pool : read_pools(client)) capacity += get_capacity(pool);
  return capacity;
}

void validate_routed_prefix(const IpPrefix& prefix) {
  validate_prefix(prefix, prefix.address.is_ipv4(), prefix.address.is_ipv4() ? 32 : 64);
}

Transaction::Condition take_route_lock(LedgerClient& client, int attempt_count) {
  const std::string key(route_lock_key);
  // A random value lets a process recognize its own write after a lost response.
  const std::string token = std::to_string(SystemRandom().generate_uint64());
  for (;; ++attempt_count) {
    const uint64_t max_delay_ms = (uint64_t{50} << std::min(attempt_count, 6)) - 49;
    std::this_thread::sleep_for(std::chrono::milliseconds(SystemRandom().generate_uint64() % max_delay_ms));
    const Transaction transaction{{{key, client.read_keys({key}).front().revision}}, {{key, token}}};
    const TransactionResult result = client.commit_transactions({transaction}).front();
    if (result.is_applied) return {key, result.revision};
    if (result.current.front().value == token) return {key, result.current.front().revision};
  }
}

AddressAllocator::AddressAllocator(LedgerClient& client) {
  for (const Pool& pool : read_pools(client)) {
    for (const PoolBlock& block : list_pool_blocks(make_pool_record(pool))) {
      blocks_.push_back({block, pools_.size(), get_capacity(block), 0, first_offset});
    }
    pools_.push_back({.pool = pool, .capacity = get_capacity(pool)});
  }
  for (const KeyValue& entry : client.read_prefix(std::string(address_prefix))) {
    const auto address = IpAddress::parse(std::string_view(entry.key).substr(address_prefix.size()));
    if (!address) throw std::runtime_error(fmt::format("ledger key {} does not end in an address", entry.key));
    insert_address(address->to_ipv4(), describe_holder(entry));
  }
  for (const KeyValue& entry : client.read_prefix(std::string(route_prefix))) {
    const auto prefix = IpPrefix::parse(std::string_view(entry.key).substr(route_prefix.size()));
    if (!prefix) throw std::runtime_error(fmt::format("ledger key {} does not end in a prefix", entry.key));
    validate_routed_prefix(*prefix);
    routes_.emplace(*prefix, Route{*prefix, BundleId{parse_key_id(entry.value).value_or(0)}, describe_holder(entry)});
  }
}

std::optional<AddressBinding> AddressAllocator::allocate_address() {
  const auto block = std::ranges::min_element(blocks_, {}, [this](const Block& candidate) {
    return std::tuple(candidate.bound_count >= candidate.capacity, shard_bound_counts_[candidate.layout.shard_id],
                      candidate.bound_count);
  });
  if (block == blocks_.end() || block->bound_count >= block->capacity) return std::nullopt;
  while (!insert_address(block->layout.ipv4_prefix.address.to_ipv4() + block->next_offset, {})) ++block->next_offset;
  return make_binding(*block, block->next_offset);
}

AddressBinding AddressAllocator::make_binding(const Block& block, uint32_t offset) const {
  const auto& [shard_id, ipv4_prefix, ipv6_prefix] = block.layout;
  return {{ipv4_prefix.address.to_ipv4() + offset, ipv6_prefix ? PrefixRange(*ipv6_prefix).first + offset : 0},
          shard_id,
          pools_[block.pool_index].pool.shard_count != 0};
}

AddressBinding AddressAllocator::describe_address(uint32_t ipv4_address) const {
  for (const Block& block : blocks_) {
    const uint32_t offset = ipv4_address - block.layout.ipv4_prefix.address.to_ipv4();
    if (offset - first_offset < block.capacity) return make_binding(block, offset);
  }
  throw std::runtime_error(fmt::format("the address {} is not a usable address of any pool",
                                       IpAddress::from_ipv4(ipv4_address).to_string()));
}

void AddressAllocator::reserve_address(uint32_t ipv4_address, const std::string& holder) {
  if (insert_address(ipv4_address, holder)) return;
  throw std::runtime_error(fmt::format("the address {} is bound to {} or in its quarantine",
                                       IpAddress::from_ipv4(ipv4_address).to_string(),
                                       bound_addresses_.at(ipv4_address)));
}

void AddressAllocator::reserve_route(const IpPrefix& prefix, BundleId id, const std::string& holder) {
  check_overlap(prefix, id);
  routes_.emplace(prefix, Route{prefix, id, holder});
}

void AddressAllocator::check_overlap(const IpPrefix& prefix, BundleId id) const {
  const PrefixRange range(prefix);
  for (const PoolUsage& usage : pools_) {
    const Pool& pool = usage.pool;
    if (!has_overlap(pool, range)) continue;
    throw std::runtime_error(fmt::format("{} overlaps the pool {}{}", prefix.to_string(), pool.ipv4_prefix.to_string(),
                                         pool.ipv6_prefix ? " and " + pool.ipv6_prefix->to_string() : ""));
  }
  const auto check_route = [&](const Route& route) {
    if (id != BundleId{} && route.id == id) return;
    throw std::runtime_error(fmt::format("{} overlaps {}, which is routed to {} or in its quarantine",
                                         prefix.to_string(), route.prefix.to_string(), route.holder));
  };
  // Routes of different subscribers are disjoint, and a subscriber has few. So an enclosing route is among the nearest
  // lower ones that have one holder.
  PrefixRange start = range;
  start.size = 0;
  const auto first_inner = routes_.lower_bound(start);
  const auto nearest_lower = std::make_reverse_iterator(first_inner);
  for (auto lower = nearest_lower; lower != routes_.rend() && lower->second.id == nearest_lower->second.id; ++lower) {
    if (lower->first.overlaps(range)) check_route(lower->second);
    if (lower->second.id == BundleId{}) break;
  }
  for (auto inner = first_inner; inner != routes_.end() && inner->first.overlaps(range); ++inner) {
    check_route(inner->second);
  }
}

bool AddressAllocator::insert_address(uint32_t ipv4_address, const std::string& holder) {
  if (!bound_addresses_.try_emplace(ipv4_address, holder).second) return false;
  for (Block& block : blocks_) {
    if (!block.layout.contains(ipv4_address)) continue;
    ++block.bound_count;
    ++pools_[block.pool_index].bound_count;
    ++shard_bound_counts_[block.layout.shard_id];
  }
  return true;
}

}  // namespace stackbond
