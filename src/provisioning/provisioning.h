#pragma once

// Changes that an operator makes. Each is a compare-and-swap, so any number of processes may run them concurrently.
// Invalid input throws std::invalid_argument; a timeout or a conflict with existing records std::runtime_error.
//
//   EtcdStore store(options);
//   LedgerClient client(store);
//   add_pool(client, {.ipv4_prefix = *IpPrefix::parse("100.64.0.0/16"), .gateway_id = GatewayId{1}});
//   const auto subscribers = add_subscribers(client, {{"site-0", public_key}});

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "crypto/keys.h"
#include "provisioning/address_pools.h"
#include "provisioning/ledger_client.h"
#include "provisioning/subscriber_change.h"

namespace stackbond {

struct ChangeResult {
  // In the order of the changes.
  std::vector<Subscriber> subscribers;
  size_t added_count = 0;
  size_t changed_count = 0;
  // The changes that were dropped because a condition of their `additions`, or their check_state, has failed.
  std::vector<size_t> outdated_indexes;
  // By index, why a change with a radius_state or a remote_request conflicts with the ledger. That does not prevent
  // the other changes.
  std::map<size_t, std::string> errors;
};

// Adds or changes subscribers. Checks every change against the ledger before the first write, and then commits each
// subscriber atomically. Identifiers are assigned in order, from 1 in an empty ledger. A subscriber without an address
// is bound in the non-full shard that has the fewest bindings; if all are full, its ipv4_address is 0. Repeating a call
// changes nothing, except that it binds missing addresses.
ChangeResult apply_changes(LedgerClient& client, const std::vector<SubscriberChange>& changes);

inline std::vector<Subscriber> add_subscribers(LedgerClient& client, const std::vector<SubscriberChange>& changes) {
  return apply_changes(client, changes).subscribers;
}

// Returns nothing if no subscriber has `name`. A removed subscriber keeps its name until another one is added under it.
std::optional<Subscriber> find_subscriber(LedgerClient& client, const std::string& name);
// Throws std::runtime_error instead.
Subscriber get_subscriber(LedgerClient& client, const std::string& name);

struct SubscriberPage {
  bool includes_removed = false;
  // The page begins after this identifier.
  BundleId previous_id{};
  size_t max_count = SIZE_MAX;
  // Only the subscribers with this profile, or with none if it is empty, and with these labels; see has_labels().
  std::optional<std::string> profile;
  Labels labels;
};

// Returns subscribers in the order of their identifiers. A small page takes time in proportion to its size.
std::vector<Subscriber> list_subscribers(LedgerClient& client, const SubscriberPage& page);

// Marks the subscriber as removed and fences its owner. Its bindings enter quarantine. Repeating it changes nothing,
// and neither does a request that its check_state drops.
Subscriber remove_subscriber(LedgerClient& client, const std::string& name,
                             const RemoteRequest<Subscriber>& request = {});

// Deletes the member record of an evicted server, which then no longer counts toward the reserve for orphans. A server
// that is still running registers again.
void remove_server(LedgerClient& client, const std::string& name);

}  // namespace stackbond
