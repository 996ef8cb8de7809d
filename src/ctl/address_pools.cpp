#include "ctl/address_pools.h"

#include <fmt/core.h>

#include <algorithm>

#include "ctl/provisioning_keys.h"

namespace stackbond {
namespace {

// The network address and the one after it, which is left to the operator's router.
constexpr uint32_t first_offset = 2;

uint64_t get_upper_half(const IpAddress& address) { return boost::endian::load_big_u64(address.bytes.data()); }

// The half-open range of IPv4 addresses, or of IPv6 /64 prefixes, that a prefix covers.
struct PrefixRange {
  explicit PrefixRange(const IpPrefix& prefix)
      : first(prefix.address.is_ipv4() ? prefix.address.to_ipv4() : get_upper_half(prefix.address)),
        size(uint64_t{1} << ((prefix.address.is_ipv4() ? 32 : 64) - prefix.length)) {}

  [[nodiscard]] bool contains(uint64_t value) const { return value - first < size; }
  [[nodiscard]] bool overlaps(const PrefixRange& other) const { return contains(other.first) || other.contains(first); }

  uint64_t first;
  uint64_t size;
};

void validate_prefix(const IpPrefix& prefix, bool is_ipv4) {
  const int max_length = is_ipv4 ? 30 : 62;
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

void validate_pool(const Pool& pool) {
  validate_prefix(pool.ipv4_prefix, true);
  if (pool.ipv6_prefix) validate_prefix(*pool.ipv6_prefix, false);
  if (pool.gateway_id == GatewayId{}) throw std::invalid_argument("a pool's gateway identifier must be 1 to 65535");
}

bool have_overlap(const Pool& first, const Pool& second) {
  return PrefixRange(first.ipv4_prefix).overlaps(PrefixRange(second.ipv4_prefix)) ||
         (first.ipv6_prefix && second.ipv6_prefix &&
          PrefixRange(*first.ipv6_prefix).overlaps(PrefixRange(*second.ipv6_prefix)));
}

uint32_t get_capacity(const Pool& pool) {
  uint64_t end_offset = PrefixRange(pool.ipv4_prefix).size - 1;
  if (pool.ipv6_prefix) end_offset = std::min(end_offset, PrefixRange(*pool.ipv6_prefix).size);
  return static_cast<uint32_t>(end_offset - first_offset);
}

std::string serialize_pool(const Pool& pool) {
  ledger::PoolRecord record;
  record.set_ipv4_prefix(pool.ipv4_prefix.to_string());
  if (pool.ipv6_prefix) record.set_ipv6_prefix(pool.ipv6_prefix->to_string());
  record.set_gateway_id(to_underlying(pool.gateway_id));
  return record.SerializeAsString();
}

std::vector<Pool> read_pools(LedgerClient& client) {
  std::vector<Pool> pools;
  for (const KeyValue& entry : client.read_prefix(std::string(pool_prefix))) {
    const auto record = parse_ledger_record<ledger::PoolRecord>(entry);
    validate_pool(
        pools.emplace_back(Pool{IpPrefix::parse(record.ipv4_prefix()).value_or(IpPrefix{}),
                                IpPrefix::parse(record.ipv6_prefix()), static_cast<GatewayId>(record.gateway_id())}));
  }
  std::ranges::sort(pools, {}, [](const Pool& pool) { return pool.ipv4_prefix.address; });
  return pools;
}

}  // namespace

// Pool keys are consecutive, so creating the next one proves that no pool was added since the overlap check.
void add_pool(LedgerClient& client, const Pool& pool) {
  validate_pool(pool);
  while (true) {
    const std::vector<Pool> pools = read_pools(client);
    for (const Pool& other : pools) {
      if (other == pool) return;
      if (!have_overlap(pool, other)) continue;
      throw std::runtime_error(fmt::format(
          "the pool overlaps the pool {}{} of gateway {}", other.ipv4_prefix.to_string(),
          other.ipv6_prefix ? " and " + other.ipv6_prefix->to_string() : "", to_underlying(other.gateway_id)));
    }
    const std::string key = fmt::format("{}{}", pool_prefix, pools.size());
    const Transaction transaction{.conditions = {{key, 0}}, .writes = {{key, serialize_pool(pool)}}};
    if (client.commit_transactions({transaction}).front().is_applied) return;
  }
}

std::vector<PoolUsage> list_pools(LedgerClient& client) { return AddressAllocator(client).get_pools(); }

uint64_t sum_pool_capacities(LedgerClient& client) {
  uint64_t capacity = 0;
  for (const Pool& pool : read_pools(client)) capacity += get_capacity(pool);
  return capacity;
}

AddressAllocator::AddressAllocator(LedgerClient& client) {
  for (const Pool& pool : read_pools(client)) pools_.push_back({.pool = pool, .capacity = get_capacity(pool)});
  next_offsets_.assign(pools_.size(), first_offset);
  for (const KeyValue& entry : client.read_prefix(std::string(address_prefix))) {
    const auto address = IpAddress::parse(std::string_view(entry.key).substr(address_prefix.size()));
    if (!address) throw std::runtime_error(fmt::format("ledger key {} does not end in an address", entry.key));
    bound_addresses_.insert(address->to_ipv4());
    for (PoolUsage& usage : pools_)
      usage.bound_count += PrefixRange(usage.pool.ipv4_prefix).contains(address->to_ipv4());
  }
}

std::optional<AddressBinding> AddressAllocator::allocate_address() {
  const auto usage = std::ranges::min_element(pools_, {}, [](const PoolUsage& candidate) {
    return std::pair(candidate.bound_count >= candidate.capacity, candidate.bound_count);
  });
  if (usage == pools_.end() || usage->bound_count >= usage->capacity) return std::nullopt;
  const Pool& pool = usage->pool;
  uint32_t& offset = next_offsets_[usage - pools_.begin()];
  while (!bound_addresses_.insert(pool.ipv4_prefix.address.to_ipv4() + offset).second) ++offset;
  ++usage->bound_count;
  const uint64_t ipv6_prefix = pool.ipv6_prefix ? get_upper_half(pool.ipv6_prefix->address) + offset : 0;
  return AddressBinding{{pool.ipv4_prefix.address.to_ipv4() + offset, ipv6_prefix}, pool.gateway_id};
}

}  // namespace stackbond
