#pragma once

// Changes that an operator makes. Each is a compare-and-swap, so any number of processes may run them concurrently.
// Invalid input throws std::invalid_argument; a timeout or a conflict with existing records std::runtime_error.
//
//   EtcdStore store(options);
//   LedgerClient client(store);
//   add_pool(client, {.ipv4_prefix = *IpPrefix::parse("100.64.0.0/16"), .gateway_id = GatewayId{1}});
//   const auto subscribers = add_subscribers(client, {{"site-0", public_key}});

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "crypto/keys.h"
#include "ctl/address_pools.h"
#include "ctl/ledger_client.h"

namespace stackbond {

struct NewSubscriber {
  std::string name;
  Key public_key{};
};

struct Subscriber {
  BundleId id{};
  ledger::BundleRecord record;
};

// Accepts 1 to 64 ASCII letters, digits and the characters "-_.:@", beginning with a letter or a digit.
void validate_subscriber_name(const std::string& name);

// Returns the records in the order of `subscribers`. Identifiers are assigned in that order, from 1 in an empty ledger.
// Each subscriber is bound in the non-full pool that has the fewest bindings; if all are full, its ipv4_address is 0.
// Repeating an add with the same name and key changes nothing, except that it binds a missing address.
std::vector<Subscriber> add_subscribers(LedgerClient& client, const std::vector<NewSubscriber>& subscribers);

// Returns nothing if no subscriber has `name`. A removed subscriber keeps its name until another one is added under it.
std::optional<Subscriber> find_subscriber(LedgerClient& client, const std::string& name);

// Marks the subscriber as removed and fences its owner. Its addresses stay bound. Repeating it changes nothing.
Subscriber remove_subscriber(LedgerClient& client, const std::string& name);

// Deletes the member record of an evicted server, which then no longer counts toward the reserve for orphans. A server
// that is still running registers again.
void remove_server(LedgerClient& client, const std::string& name);

}  // namespace stackbond
