#pragma once

#include <vector>

#include "base/address.h"
#include "provisioning/ledger_client.h"
#include "provisioning/prefix_range.h"

namespace stackbond {

// The addresses that no subscriber may get, because the group needs them, no host can have them or the core does not
// route them.
class GroupPrefixes {
 public:
  // Combines LedgerClient::group_prefixes with what the servers and the gateways have registered in `entries`.
  GroupPrefixes(const LedgerClient& client, const std::vector<KeyValue>& entries);

  [[nodiscard]] bool is_usable(const SubscriberAddresses& addresses) const;
  // These throw std::invalid_argument, which names the cause. The first two include the third.
  void reject_unusable(const SubscriberAddresses& addresses) const;
  void reject_unusable(const IpPrefix& prefix) const;
  void reject_overlap(const IpPrefix& prefix) const;

 private:
  struct Entry {
    PrefixRange range;
    // Completes an error message that begins with the refused prefix.
    std::string description;
  };

  void add_prefix(const IpPrefix& prefix, std::string description);
  [[nodiscard]] const Entry* find_overlap(const IpPrefix& prefix) const;

  std::vector<Entry> entries_;
  std::vector<IpPrefix> subscriber_prefixes_;
};

// Returns whether the routers accept a route for `prefix`; see LedgerClient::subscriber_prefixes.
bool is_routed(const IpPrefix& prefix, const std::vector<IpPrefix>& subscriber_prefixes);
// Returns the error message for a prefix that is not routed.
std::string describe_unrouted_prefix(const IpPrefix& prefix);

// Appends the address of "ADDRESS:PORT". A DNS name or an empty text adds nothing.
void add_endpoint_prefix(const std::string& endpoint, std::vector<IpPrefix>& prefixes);

}  // namespace stackbond
