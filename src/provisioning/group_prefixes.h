#pragma once

#include <vector>

#include "base/address.h"
#include "provisioning/ledger_client.h"
#include "provisioning/prefix_range.h"

namespace stackbond {

// The addresses that no subscriber may get, because the group needs them or no host can have them.
class GroupPrefixes {
 public:
  // Combines LedgerClient::group_prefixes with what the servers and the gateways have registered.
  explicit GroupPrefixes(LedgerClient& client);

  [[nodiscard]] bool has_overlap(const SubscriberAddresses& addresses) const;
  // Both throw std::invalid_argument, which names the overlap.
  void reject_overlap(const SubscriberAddresses& addresses) const;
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
};

// Appends the address of "ADDRESS:PORT". A DNS name or an empty text adds nothing.
void add_endpoint_prefix(const std::string& endpoint, std::vector<IpPrefix>& prefixes);

}  // namespace stackbond
