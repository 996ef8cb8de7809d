#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "ctl/ledger_client.h"

namespace stackbond {

struct Pool {
  // /8 to /30. Addresses are bound in ascending order from the third one; the last one is not used.
  IpPrefix ipv4_prefix;
  // /8 to /62. The subscriber with the IPv4 address at offset N gets the /64 at offset N, so a prefix with fewer /64s
  // than that limits the capacity.
  std::optional<IpPrefix> ipv6_prefix;
  GatewayId gateway_id{};

  friend bool operator==(const Pool&, const Pool&) = default;
};

struct PoolUsage {
  Pool pool;
  uint32_t bound_count = 0;
  uint32_t capacity = 0;
};

// Does nothing if the same pool exists. Rejects any other overlap.
void add_pool(LedgerClient& client, const Pool& pool);
std::vector<PoolUsage> list_pools(LedgerClient& client);
// Unlike list_pools(), reads no binding.
uint64_t sum_pool_capacities(LedgerClient& client);

struct AddressBinding {
  SubscriberAddresses addresses;
  GatewayId gateway_id{};
};

// Proposes addresses that were unbound when it was constructed. The caller binds one by creating its address key.
class AddressAllocator {
 public:
  explicit AddressAllocator(LedgerClient& client);

  // Returns the lowest free address of the non-full pool with the fewest bindings, or nothing if all pools are full.
  std::optional<AddressBinding> allocate_address();
  [[nodiscard]] const std::vector<PoolUsage>& get_pools() const { return pools_; }

 private:
  std::vector<PoolUsage> pools_;
  // Per pool: every lower offset is bound or was proposed.
  std::vector<uint32_t> next_offsets_;
  absl::flat_hash_set<uint32_t> bound_addresses_;
};

}  // namespace stackbond
