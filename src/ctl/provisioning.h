#pragma once

// Changes to pools and subscribers. Each is a compare-and-swap, so any number of processes may run them concurrently.
// Invalid input throws std::invalid_argument; a timeout or a conflict with existing records std::runtime_error.
//
//   EtcdStore store(options);
//   LedgerClient client(store);
//   add_pool(client, {.ipv4_prefix = *IpPrefix::parse("100.64.0.0/16"), .gateway_id = GatewayId{1}});
//   const auto subscribers = add_subscribers(client, {{"site-0", public_key}});

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "crypto/keys.h"
#include "ctl/ledger_client.h"

namespace stackbond {

struct Pool {
  // /8 to /30. Addresses are bound in ascending order from the third one; the last one is not used.
  IpPrefix ipv4_prefix;
  // At most /63. The subscriber with the IPv4 address at offset N gets the /64 at offset N.
  std::optional<IpPrefix> ipv6_prefix;
  GatewayId gateway_id{};

  friend bool operator==(const Pool&, const Pool&) = default;
};

struct PoolUsage {
  Pool pool;
  uint32_t bound_count = 0;
  uint32_t capacity = 0;
};

struct NewSubscriber {
  std::string name;
  Key public_key{};
};

struct Subscriber {
  BundleId id{};
  ledger::BundleRecord record;
};

// Does nothing if the same pool exists. Rejects any other overlap.
void add_pool(LedgerClient& client, const Pool& pool);
std::vector<PoolUsage> list_pools(LedgerClient& client);

// Returns the records in the order of `subscribers`. Identifiers are assigned in that order, from 1 in an empty ledger.
// Each subscriber is bound in the non-full pool that has the fewest bindings; if all are full, its ipv4_address is 0.
// Repeating an add with the same name and key changes nothing, except that it binds a missing address.
std::vector<Subscriber> add_subscribers(LedgerClient& client, const std::vector<NewSubscriber>& subscribers);

// Returns nothing if no subscriber has `name`. A removed subscriber keeps its name until another one is added under it.
std::optional<Subscriber> find_subscriber(LedgerClient& client, const std::string& name);

// Marks the subscriber as removed and fences its owner. Its addresses stay bound. Repeating it changes nothing.
Subscriber remove_subscriber(LedgerClient& client, const std::string& name);

}  // namespace stackbond
