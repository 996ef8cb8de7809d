#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "ledger/shard_layout.h"
#include "provisioning/ledger_client.h"
#include "provisioning/prefix_range.h"

namespace stackbond {

// What an operator can change of a pool. See ledger::PoolRecord.
struct PoolSettings {
  std::string name;
  bool is_manual = false;
  bool is_disabled = false;

  friend bool operator==(const PoolSettings&, const PoolSettings&) = default;
};

struct Pool {
  // /8 to /30. Each block's addresses are bound in ascending order from get_first_offset().
  IpPrefix ipv4_prefix;
  // The subscriber with the IPv4 address at offset N gets the Nth prefix of `ipv6_length`, so a prefix with fewer of
  // those limits the capacity.
  std::optional<IpPrefix> ipv6_prefix;
  // Exactly one of these two is not 0; see ledger::PoolRecord.
  GatewayId gateway_id{};
  uint32_t shard_count = 0;
  uint8_t ipv6_length = 64;
  bool uses_all_addresses = false;
  PoolSettings settings;

  // Returns whether a subscriber that asks for `pool_name`, or for no pool with an empty one, may get an address.
  [[nodiscard]] bool offers_addresses(const std::string& pool_name) const {
    return !settings.is_disabled && (pool_name.empty() ? !settings.is_manual : settings.name == pool_name);
  }
  friend bool operator==(const Pool&, const Pool&) = default;
};

struct PoolChange {
  std::optional<std::string> name;
  std::optional<bool> is_manual;
  std::optional<bool> is_disabled;
};

struct PoolUsage {
  Pool pool;
  // Includes the addresses in quarantine.
  uint32_t bound_count = 0;
  uint32_t capacity = 0;
};

std::vector<PoolBlock> list_blocks(const Pool& pool);
// The subscribers' addresses of `block` begin at this offset.
uint32_t get_first_offset(const PoolBlock& block);
uint32_t get_capacity(const PoolBlock& block);
ledger::PoolRecord make_pool_record(const Pool& pool);
Pool parse_pool_record(const ledger::PoolRecord& record);
// Returns the default shard_count for the prefixes of `pool`.
uint32_t choose_shard_count(const Pool& pool);
// Throws std::invalid_argument unless `pool` keeps the limits above.
void validate_pool(const Pool& pool);
// Does nothing if the same pool exists. Rejects any other overlap with a pool, a routed prefix or GroupPrefixes, and a
// pool that is not routed.
void add_pool(LedgerClient& client, const Pool& pool);
// Returns the pool with the IPv4 prefix `text`, or all with that name. Throws std::runtime_error if there is none,
// and an addition that has timed out cannot apply afterwards.
std::vector<Pool> select_pools(LedgerClient& client, const std::string& text);
// An address that another process is binding meanwhile obeys the new settings.
void change_pool(LedgerClient& client, const IpPrefix& ipv4_prefix, const PoolChange& change);
// Throws std::runtime_error if a subscriber has an address of the pool, or if a subscriber or a pool needs one of its
// shards.
void remove_pool(LedgerClient& client, const IpPrefix& ipv4_prefix);
// Returns a prefix of `pool` that has a block outside `subscriber_prefixes`.
std::optional<IpPrefix> find_unrouted_prefix(const Pool& pool, const std::vector<IpPrefix>& subscriber_prefixes);
// Returns the gateway with the lowest max_subscribers.
std::optional<ledger::GatewayRecord> find_smallest_gateway(const std::map<GatewayId, ledger::GatewayRecord>& gateways);
std::vector<PoolUsage> list_pools(LedgerClient& client);
// Unlike list_pools(), it reads no binding.
std::vector<Pool> read_pools(LedgerClient& client);
// It skips the entries that are no pools.
std::vector<Pool> parse_pools(const std::vector<KeyValue>& entries);
// Of a pool that is manual or disabled, only the bound addresses count.
uint64_t sum_pool_capacities(LedgerClient& client);

// Throws std::invalid_argument unless `prefix` is an IPv4 /8 to /32 or an IPv6 /8 to /64 without further bits set.
void validate_routed_prefix(const IpPrefix& prefix);

// A compare-and-swap on one key cannot exclude an overlapping prefix under another. So a process takes this lock, then
// reads the pools and routes, and creates new ones on the returned condition. Taking the lock makes the previous
// holder's remaining transactions fail. `attempt_count` is how often the caller has lost it. Unless that is 0, others
// wait for the release, up to a timeout that doubles with each attempt.
Transaction::Condition take_route_lock(LedgerClient& client, int attempt_count);
// Does nothing if `lock` is empty.
void release_route_lock(LedgerClient& client, const Transaction::Condition& lock, int attempt_count);

}  // namespace stackbond
