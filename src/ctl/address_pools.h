#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "ctl/ledger_client.h"
#include "ctl/prefix_range.h"
#include "ledger/shard_layout.h"

namespace stackbond {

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

// Returns the default shard_count for the prefixes of `pool`.
uint32_t choose_shard_count(const Pool& pool);
// Throws std::invalid_argument unless `pool` keeps the limits above.
void validate_pool(const Pool& pool);
// Does nothing if the same pool exists. Rejects any other overlap with a pool or a routed prefix.
void add_pool(LedgerClient& client, const Pool& pool);
std::vector<PoolUsage> list_pools(LedgerClient& client);
// Unlike list_pools(), these two read no binding.
std::vector<Pool> read_pools(LedgerClient& client);
uint64_t sum_pool_capacities(LedgerClient& client);

// Throws std::invalid_argument unless `prefix` is an IPv4 /8 to /32 or an IPv6 /8 to /64 without further bits set.
void validate_routed_prefix(const IpPrefix& prefix);

// A compare-and-swap on one key cannot exclude an overlapping prefix under another. So a process takes this lock, then
// reads the pools and routes, and creates new ones on the returned condition. Taking the lock never waits: it makes the
// previous holder's remaining transactions fail. `attempt_count` is how often the caller has lost it, for a backoff.
Transaction::Condition take_route_lock(LedgerClient& client, int attempt_count);

struct AddressBinding {
  SubscriberAddresses addresses;
  ShardId shard_id{};
  // A subscriber of another shard may have the address. That shard then announces a host route.
  bool is_portable = false;
};

// The pools and bindings at the time of construction, plus what it has proposed since. The caller makes a proposal a
// binding by creating its key. Conflicts throw std::runtime_error.
class AddressAllocator {
 public:
  explicit AddressAllocator(LedgerClient& client);

  // Returns a free address of the shard with the fewest bindings, or nothing if all pools are full.
  std::optional<AddressBinding> allocate_address();
  // Returns what comes with `ipv4_address`, whether it is free or not.
  [[nodiscard]] AddressBinding describe_address(uint32_t ipv4_address) const;
  // `holder` is a subscriber's name for error messages. A subscriber's routed prefixes may overlap its earlier ones.
  void reserve_address(uint32_t ipv4_address, const std::string& holder);
  void reserve_route(const IpPrefix& prefix, BundleId id, const std::string& holder);
  // Throws if `prefix` overlaps a pool, or a route of another subscriber than `id`.
  void check_overlap(const IpPrefix& prefix, BundleId id = {}) const;

  [[nodiscard]] const std::vector<PoolUsage>& get_pools() const { return pools_; }

 private:
  struct Route {
    IpPrefix prefix;
    BundleId id{};
    std::string holder;
  };

  struct Block {
    PoolBlock layout;
    size_t pool_index = 0;
    uint32_t capacity = 0;
    uint32_t bound_count = 0;
    // Every lower offset is bound or was proposed.
    uint32_t next_offset = 0;
  };

  [[nodiscard]] AddressBinding make_binding(const Block& block, uint32_t offset) const;
  // Returns false if the address was bound already.
  bool insert_address(uint32_t ipv4_address, const std::string& holder);

  std::vector<PoolUsage> pools_;
  std::vector<Block> blocks_;
  absl::flat_hash_map<ShardId, uint32_t> shard_bound_counts_;
  // The holder of each address.
  absl::flat_hash_map<uint32_t, std::string> bound_addresses_;
  std::map<PrefixRange, Route> routes_;
};

}  // namespace stackbond
