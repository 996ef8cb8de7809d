#include "provisioning/address_pools.h"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <bit>
#include <set>
#include <thread>

#include "crypto/keys.h"
#include "ledger/bundle_state.h"
#include "ledger/keys.h"
#include "provisioning/address_allocator.h"
#include "provisioning/change_fence.h"
#include "provisioning/import_lock.h"
#include "provisioning/provisioning_keys.h"
#include "provisioning/subscriber_change.h"
#include "wire/site_documents.h"

namespace stackbond {
namespace {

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

uint64_t count_addresses(const Pool& pool) {
  return count_pool_addresses(pool.ipv4_prefix, pool.ipv6_prefix, pool.ipv6_length);
}

// Returns the settings that differ, for the audit log.
std::vector<std::string> describe_pool_changes(const PoolSettings& previous, const PoolSettings& settings) {
  std::vector<std::string> details;
  if (settings.name != previous.name) details.push_back("name=" + (settings.name.empty() ? "none" : settings.name));
  if (settings.is_manual != previous.is_manual) details.emplace_back(settings.is_manual ? "manual=yes" : "manual=no");
  if (settings.is_disabled != previous.is_disabled)
    details.emplace_back(settings.is_disabled ? "disabled=yes" : "disabled=no");
  return details;
}

// A gateway serves an address family of a shard only while its probes return.
void check_probe_blocks(const std::vector<Pool>& pools) {
  std::set<std::pair<ShardId, bool>> probed_families;
  for (const Pool& pool : pools) {
    for (const PoolBlock& block : list_blocks(pool)) {
      if (block.has_probe_addresses)
        probed_families.insert({{block.shard_id, false}, {block.shard_id, block.ipv6_prefix.has_value()}});
    }
  }
  for (const Pool& pool : pools) {
    for (const PoolBlock& block : list_blocks(pool)) {
      if (probed_families.contains({block.shard_id, block.ipv6_prefix.has_value()})) continue;
      throw std::runtime_error(fmt::format(
          "{} uses all of its addresses, so the probes of shard {} need an ordinary pool{} with that shard",
          pool.ipv4_prefix.to_string(), to_underlying(block.shard_id), pool.ipv6_prefix ? " with IPv6" : ""));
    }
  }
}

// Returns the number of pool keys, or nothing if `pool` exists.
std::optional<size_t> check_new_pool(LedgerClient& client, const Pool& pool) {
  const size_t key_count = client.read_prefix(std::string(pool_prefix)).size();
  AddressAllocator allocator(client);
  const std::vector<PoolUsage> pools = allocator.list_pool_usages();
  if (std::ranges::count(pools, pool, &PoolUsage::pool) > 0) return std::nullopt;
  allocator.check_overlap(pool.ipv4_prefix);
  if (pool.ipv6_prefix) allocator.check_overlap(*pool.ipv6_prefix);
  if (const std::optional<IpPrefix> prefix = find_unrouted_prefix(pool, client.subscriber_prefixes))
    throw std::invalid_argument(describe_unrouted_prefix(*prefix));
  if (pool.uses_all_addresses) {
    std::vector<Pool> all_pools{pool};
    std::ranges::transform(pools, std::back_inserter(all_pools), &PoolUsage::pool);
    check_probe_blocks(all_pools);
  }
  return key_count;
}

// Includes 0, which stands for no shard.
std::set<uint32_t> list_shard_ids(const std::vector<Pool>& pools) {
  std::set<uint32_t> shard_ids{0};
  for (const Pool& pool : pools) {
    for (const PoolBlock& block : list_blocks(pool)) shard_ids.insert(to_underlying(block.shard_id));
  }
  return shard_ids;
}

void check_pool_is_unused(LedgerClient& client, const IpPrefix& ipv4_prefix) {
  std::vector<Pool> other_pools;
  for (const PoolUsage& usage : list_pools(client)) {
    if (usage.pool.ipv4_prefix != ipv4_prefix) {
      other_pools.push_back(usage.pool);
    } else if (usage.bound_count > 0) {
      throw std::runtime_error(
          fmt::format("{} addresses of {} are bound or in quarantine: give their subscribers other addresses first",
                      usage.bound_count, ipv4_prefix.to_string()));
    }
  }
  check_probe_blocks(other_pools);
  const std::set<uint32_t> shard_ids = list_shard_ids(other_pools);
  for (const auto& [id, record] : client.list_bundles()) {
    if (count_bound_addresses(record) == 0 || shard_ids.contains(record.gateway_id())) continue;
    throw std::runtime_error(
        fmt::format("subscriber {} is in shard {}, which no other pool has: add a pool with as many shards first",
                    record.name(), record.gateway_id()));
  }
}

// `lock` keeps other commands from binding an address after the check.
Transaction plan_pool_removal(LedgerClient& client, const KeyValue& entry, const IpPrefix& ipv4_prefix,
                              const ImportLock& lock) {
  check_pool_is_unused(client, ipv4_prefix);
  auto record = parse_ledger_record<ledger::PoolRecord>(entry);
  record.set_is_removed(true);
  Transaction transaction = make_replacement(entry, record.SerializeAsString());
  transaction.conditions.push_back(lock.make_held_condition());
  transaction.writes.push_back({std::string(pool_removal_key), ipv4_prefix.to_string()});
  transaction.writes.push_back(
      make_audit_write(pool_subject, "remove pool", {"ipv4_prefix=" + ipv4_prefix.to_string()}, client.create_stamp()));
  return transaction;
}

std::optional<KeyValue> find_pool_entry(LedgerClient& client, const IpPrefix& ipv4_prefix) {
  for (const KeyValue& entry : client.read_prefix(std::string(pool_prefix))) {
    const auto record = parse_ledger_record<ledger::PoolRecord>(entry);
    if (!record.is_removed() && IpPrefix::parse(record.ipv4_prefix()) == ipv4_prefix) return entry;
  }
  return std::nullopt;
}

// Only a pool that a restore has lost has subscribers already. They keep their shards, and no gateway serves a shard
// without a pool.
void check_subscriber_shards(LedgerClient& client, const Pool& new_pool) {
  std::vector<Pool> pools = read_pools(client);
  pools.push_back(new_pool);
  const std::set<uint32_t> shard_ids = list_shard_ids(pools);
  const PoolBlock addresses{.ipv4_prefix = new_pool.ipv4_prefix};
  std::set<IpAddress> reserved_addresses;
  for (const PoolBlock& block : list_blocks(new_pool)) {
    if (block.has_probe_addresses)
      reserved_addresses.insert({block.get_holder_probe_address(), block.get_standby_probe_address()});
  }
  uint32_t highest_missing_id = 0;
  for (const auto& [id, record] : client.list_bundles()) {
    if (const IpAddress address = IpAddress::from_ipv4(record.ipv4_address()); reserved_addresses.contains(address)) {
      throw std::runtime_error(
          fmt::format("{} would reserve {}, which a subscriber has: use the pool's former --shards or --gateway",
                      new_pool.ipv4_prefix.to_string(), address.to_string()));
    }
    if (addresses.contains(record.ipv4_address()) && !shard_ids.contains(record.gateway_id()))
      highest_missing_id = std::max(highest_missing_id, record.gateway_id());
  }
  if (highest_missing_id == 0) return;
  throw std::runtime_error(fmt::format(
      "{} has subscribers in shard {}, which no pool would have: use the pool's former --shards or --gateway",
      new_pool.ipv4_prefix.to_string(), highest_missing_id));
}

// Returns the lock's entry once its holder has released it, or has had it for the seconds that end its value.
KeyValue wait_for_route_lock(LedgerClient& client) {
  Revision revision = 0;
  for (TimePoint end_time = distant_past;; std::this_thread::sleep_for(50ms)) {
    KeyValue entry = client.read_keys({std::string(route_lock_key)}).front();
    const size_t space_index = entry.value.find(' ');
    int protection_s = 0;
    if (space_index == std::string::npos || !absl::SimpleAtoi(entry.value.substr(space_index), &protection_s))
      return entry;
    if (std::exchange(revision, entry.revision) != entry.revision)
      end_time = read_monotonic_clock() + std::chrono::seconds(protection_s);
    if (read_monotonic_clock() >= end_time) return entry;
  }
}

}  // namespace

std::vector<PoolBlock> list_blocks(const Pool& pool) { return list_pool_blocks(make_pool_record(pool)); }

uint32_t get_first_offset(const PoolBlock& block) { return block.has_probe_addresses ? 2 : 0; }

uint32_t get_capacity(const PoolBlock& block) {
  const uint64_t end_offset = std::min(PrefixRange(block.ipv4_prefix).size - (block.has_probe_addresses ? 1 : 0),
                                       count_pool_addresses(block.ipv4_prefix, block.ipv6_prefix, block.ipv6_length));
  return static_cast<uint32_t>(end_offset - get_first_offset(block));
}

ledger::PoolRecord make_pool_record(const Pool& pool) {
  ledger::PoolRecord record;
  record.set_ipv4_prefix(pool.ipv4_prefix.to_string());
  if (pool.ipv6_prefix) record.set_ipv6_prefix(pool.ipv6_prefix->to_string());
  record.set_gateway_id(to_underlying(pool.gateway_id));
  record.set_shard_count(pool.shard_count);
  if (pool.ipv6_length != 64) record.set_ipv6_length(pool.ipv6_length);
  record.set_uses_all_addresses(pool.uses_all_addresses);
  record.set_name(pool.settings.name);
  record.set_is_manual(pool.settings.is_manual);
  record.set_is_disabled(pool.settings.is_disabled);
  return record;
}

Pool parse_pool_record(const ledger::PoolRecord& record) {
  return {IpPrefix::parse(record.ipv4_prefix()).value_or(IpPrefix{}),
          IpPrefix::parse(record.ipv6_prefix()),
          static_cast<GatewayId>(record.gateway_id()),
          record.shard_count(),
          static_cast<uint8_t>(record.ipv6_length() != 0 ? record.ipv6_length() : 64),
          record.uses_all_addresses(),
          {record.name(), record.is_manual(), record.is_disabled()}};
}

uint32_t choose_shard_count(const Pool& pool) {
  const uint64_t block_count = count_addresses(pool) / min_default_block_size;
  return static_cast<uint32_t>(std::clamp<uint64_t>(block_count, 1, default_shard_count));
}

void validate_pool(const Pool& pool) {
  validate_prefix(pool.ipv4_prefix, true, 30);
  if (pool.ipv6_length < min_delegated_length || pool.ipv6_length > 64) {
    throw std::invalid_argument(
        fmt::format("the IPv6 length must be from {} to 64, not {}", min_delegated_length, pool.ipv6_length));
  }
  if (pool.ipv6_length != 64 && !pool.ipv6_prefix) throw std::invalid_argument("an IPv6 length needs an IPv6 prefix");
  if (pool.ipv6_prefix) validate_prefix(*pool.ipv6_prefix, false, pool.ipv6_length - 2);
  if (!pool.settings.name.empty()) validate_name("pool", pool.settings.name);
  if (pool.gateway_id != GatewayId{}) {
    if (pool.shard_count != 0) throw std::invalid_argument("a pool of one gateway cannot be divided among shards");
    return;
  }
  const uint64_t limit = std::min<uint64_t>(max_shard_count, count_addresses(pool) / min_block_size);
  if (!std::has_single_bit(pool.shard_count) || pool.shard_count > limit) {
    throw std::invalid_argument(fmt::format("the shard count of {} must be a power of two from 1 to {}, not {}",
                                            pool.ipv4_prefix.to_string(), limit, pool.shard_count));
  }
}

// Pool keys are consecutive, so creating the next one proves that no pool was added since the overlap check.
void add_pool(LedgerClient& client, const Pool& pool) {
  validate_pool(pool);
  std::vector<std::string> details{"ipv4_prefix=" + pool.ipv4_prefix.to_string()};
  if (pool.ipv6_prefix) details.push_back("ipv6_prefix=" + pool.ipv6_prefix->to_string());
  std::ranges::move(describe_pool_changes({}, pool.settings), std::back_inserter(details));
  for (int attempt_count = 0;; ++attempt_count) {
    if (ChangeFence fence(client, pool_subject); !check_new_pool(client, pool) && fence.commit_change({})) return;
    if (attempt_count == 0) check_subscriber_shards(client, pool);
    if (attempt_count > 0) ImportLock::wait_until_free(client);
    const Transaction::Condition lock = take_route_lock(client, attempt_count);
    ChangeFence fence(client, pool_subject);
    Transaction transaction;
    if (const std::optional<size_t> pool_count = check_new_pool(client, pool)) {
      const std::string key = fmt::format("{}{}", pool_prefix, *pool_count);
      transaction = {.conditions = {{key, 0}, lock, ImportLock::make_free_condition()},
                     .writes = {{key, make_pool_record(pool).SerializeAsString()},
                                make_audit_write(pool_subject, "add pool", details, client.create_stamp())}};
    }
    const bool is_applied = fence.commit_change(transaction);
    release_route_lock(client, lock, attempt_count);
    if (is_applied) return;
  }
}

std::vector<Pool> select_pools(LedgerClient& client, const std::string& text) {
  const bool is_prefix = text.find('/') != std::string::npos;
  const IpPrefix prefix = is_prefix ? parse_prefix(text) : IpPrefix();
  if (!is_prefix) validate_name("pool", text);
  while (true) {
    ChangeFence fence(client, pool_subject);
    std::vector<Pool> pools = read_pools(client);
    std::erase_if(pools, [&](const Pool& pool) { return pool.ipv4_prefix != prefix && pool.settings.name != text; });
    if (!pools.empty()) return pools;
    if (fence.commit_change({}))
      throw std::runtime_error(fmt::format("no pool {} {}", is_prefix ? "has the IPv4 prefix" : "is named", text));
  }
}

void change_pool(LedgerClient& client, const IpPrefix& ipv4_prefix, const PoolChange& change) {
  while (true) {
    ChangeFence fence(client, pool_subject);
    const std::optional<KeyValue> entry = find_pool_entry(client, ipv4_prefix);
    if (!entry) throw std::runtime_error(fmt::format("no pool has the IPv4 prefix {}", ipv4_prefix.to_string()));
    Pool pool = parse_pool_record(parse_ledger_record<ledger::PoolRecord>(*entry));
    const PoolSettings previous = pool.settings;
    pool.settings = {change.name.value_or(previous.name), change.is_manual.value_or(previous.is_manual),
                     change.is_disabled.value_or(previous.is_disabled)};
    validate_pool(pool);
    std::vector<std::string> details = describe_pool_changes(previous, pool.settings);
    if (details.empty()) {
      if (fence.commit_change({})) return;
      continue;
    }
    details.insert(details.begin(), "ipv4_prefix=" + ipv4_prefix.to_string());
    ImportLock::wait_until_free(client);
    Transaction transaction = make_replacement(*entry, make_pool_record(pool).SerializeAsString());
    transaction.conditions.push_back(ImportLock::make_free_condition());
    transaction.writes.push_back({std::string(pool_removal_key), ipv4_prefix.to_string()});
    transaction.writes.push_back(make_audit_write(pool_subject, "change pool", details, client.create_stamp()));
    if (fence.commit_change(transaction)) return;
  }
}

void remove_pool(LedgerClient& client, const IpPrefix& ipv4_prefix) {
  for (bool has_existed = false;;) {
    ChangeFence fence(client, pool_subject);
    const std::optional<KeyValue> entry = find_pool_entry(client, ipv4_prefix);
    if (!entry && has_existed) return;
    if (!entry) throw std::runtime_error(fmt::format("no pool has the IPv4 prefix {}", ipv4_prefix.to_string()));
    // A refusal then leaves no lock behind.
    if (!std::exchange(has_existed, true)) check_pool_is_unused(client, ipv4_prefix);
    ImportLock lock(client);
    lock.acquire_lock();
    const bool is_applied = fence.commit_change(plan_pool_removal(client, *entry, ipv4_prefix, lock));
    lock.release_lock();
    if (is_applied) return;
  }
}

std::optional<IpPrefix> find_unrouted_prefix(const Pool& pool, const std::vector<IpPrefix>& subscriber_prefixes) {
  for (const PoolBlock& block : list_blocks(pool)) {
    if (!is_routed(block.ipv4_prefix, subscriber_prefixes)) return pool.ipv4_prefix;
    if (block.ipv6_prefix && !is_routed(*block.ipv6_prefix, subscriber_prefixes)) return pool.ipv6_prefix;
  }
  return std::nullopt;
}

std::optional<ledger::GatewayRecord> find_smallest_gateway(const std::map<GatewayId, ledger::GatewayRecord>& gateways) {
  std::optional<ledger::GatewayRecord> smallest;
  for (const auto& [id, record] : gateways) {
    if (record.max_subscribers() != 0 && (!smallest || record.max_subscribers() < smallest->max_subscribers()))
      smallest = record;
  }
  return smallest;
}

std::vector<PoolUsage> list_pools(LedgerClient& client) {
  AddressAllocator allocator(client);
  allocator.load_all_bindings();
  return allocator.list_pool_usages();
}

std::vector<Pool> read_pools(LedgerClient& client) { return parse_pools(client.read_prefix(std::string(pool_prefix))); }

std::vector<Pool> parse_pools(const std::vector<KeyValue>& entries) {
  std::vector<Pool> pools;
  for (const KeyValue& entry : entries) {
    if (!entry.key.starts_with(pool_prefix)) continue;
    const auto record = parse_ledger_record<ledger::PoolRecord>(entry);
    if (!record.is_removed()) validate_pool(pools.emplace_back(parse_pool_record(record)));
  }
  std::ranges::sort(pools, {}, [](const Pool& pool) { return pool.ipv4_prefix.address; });
  return pools;
}

uint64_t sum_pool_capacities(LedgerClient& client) {
  uint64_t capacity = 0;
  for (const Pool& pool : read_pools(client)) {
    if (find_unrouted_prefix(pool, client.subscriber_prefixes)) continue;
    if (pool.offers_addresses("")) {
      for (const PoolBlock& block : list_blocks(pool)) capacity += get_capacity(block);
      continue;
    }
    for (const KeyValue& entry : client.read_prefixes(address_prefix, list_overlap_text_prefixes(pool.ipv4_prefix)))
      capacity += PrefixRange(pool.ipv4_prefix).contains(parse_ipv4_address(entry.key.substr(address_prefix.size())));
  }
  return capacity;
}

void validate_routed_prefix(const IpPrefix& prefix) {
  validate_prefix(prefix, prefix.address.is_ipv4(), prefix.address.is_ipv4() ? 32 : 64);
}

Transaction::Condition take_route_lock(LedgerClient& client, int attempt_count) {
  const int protection_s = attempt_count == 0 ? 0 : 1 << std::min(attempt_count, 7);
  // A random value lets a process recognize its own write after a lost response.
  const std::string token = fmt::format("{} {}", SystemRandom().generate_uint64(), protection_s);
  while (true) {
    const KeyValue entry = wait_for_route_lock(client);
    const TransactionResult result = client.commit_transactions({make_replacement(entry, token)}).front();
    if (result.is_applied) return {entry.key, result.revision};
    if (result.current.front().value == token) return {entry.key, result.current.front().revision};
  }
}

void release_route_lock(LedgerClient& client, const Transaction::Condition& lock, int attempt_count) {
  if (lock.revision != 0 && attempt_count > 0) client.commit_transactions({{{lock}, {{lock.key, ""}}}});
}

}  // namespace stackbond
