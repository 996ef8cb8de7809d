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

// No subscriber gets a block's network address, or the one after it, which is left to the operator's router.
inline constexpr uint32_t first_pool_offset = 2;

struct Pool {
  // /8 to /30. Each block's addresses are bound in ascending order from the third one; the last one is not used.
  IpPrefix ipv4_prefix;
  // /8 to /62. The subscriber with the IPv4 address at offset N gets the /64 at offset N, so a prefix with fewer /64s
  // than that limits the capacity.
  std::optional<IpPrefix> ipv6_prefix;
  // Exactly one of these two is not 0; see ledger::PoolRecord.
  GatewayId gateway_id{};
  uint32_t shard_count = 0;

  friend bool operator==(const Pool&, const Pool&) = default;
};

struct PoolUsage {
  Pool pool;
  // Includes the addresses in quarantine.
  uint32_t bound_count = 0;
  uint32_t capacity = 0;
};

std::vector<PoolBlock> list_blocks(const Pool& pool);
uint32_t get_capacity(const PoolBlock& block);
ledger::PoolRecord make_pool_record(const Pool& pool);
// Returns the default shard_count for the prefixes of `pool`.
uint32_t choose_shard_count(const Pool& pool);
// Throws std::invalid_argument unless `pool` keeps the limits above.
void validate_pool(const Pool& pool);
// Does nothing if the same pool exists. Rejects any other overlap with a pool, a routed prefix or GroupPrefixes, and a
// pool that is not routed.
void add_pool(LedgerClient& client, const Pool& pool);
// Throws std::runtime_error if a subscriber has an address of the pool, or is in a shard that no other pool has.
void remove_pool(LedgerClient& client, const IpPrefix& ipv4_prefix);
// Returns a prefix of `pool` that has a block outside `subscriber_prefixes`.
std::optional<IpPrefix> find_unrouted_prefix(const Pool& pool, const std::vector<IpPrefix>& subscriber_prefixes);
// Returns the gateway with the lowest max_subscribers.
std::optional<ledger::GatewayRecord> find_smallest_gateway(const std::map<GatewayId, ledger::GatewayRecord>& gateways);
std::vector<PoolUsage> list_pools(LedgerClient& client);
// Unlike list_pools(), these two read no binding.
std::vector<Pool> read_pools(LedgerClient& client);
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
