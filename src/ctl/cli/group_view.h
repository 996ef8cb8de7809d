#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "ctl/cli/context.h"
#include "ctl/cli/report.h"
#include "ctl/provisioning.h"
#include "wire/management.pb.h"

namespace stackbond::ctl {

// The members and gateways of the ledger at one time.
struct GroupView {
  explicit GroupView(LedgerClient& client) : members(client.list_members()), gateways(client.list_gateways()) {}

  // Returns nothing if the bundle has no owner, or its owner has been evicted or has restarted since.
  [[nodiscard]] const ledger::MemberRecord* find_owner(const ledger::BundleRecord& record) const;
  // Returns the keys of describe_subscriber(), and "state", "owner" and "epoch".
  [[nodiscard]] Json describe_bundle(const Subscriber& subscriber) const;
  // Returns "active", "orphaned", "offline" or "removed".
  [[nodiscard]] std::string get_bundle_state(const ledger::BundleRecord& record) const;

  std::map<ServerId, ledger::MemberRecord> members;
  std::map<GatewayId, ledger::GatewayRecord> gateways;
};

struct QueryTarget {
  std::string name;
  std::string address;
};

// Queries all `targets` concurrently and returns the responses in order. A failed query adds to `warnings`.
std::vector<std::optional<management::Response>> query_targets(const Context& context,
                                                               const std::vector<QueryTarget>& targets,
                                                               const std::vector<BundleId>& bundle_ids,
                                                               std::vector<std::string>& warnings);

// Protocol buffer maps have no defined order.
inline Json to_sorted_json(const google::protobuf::Map<std::string, uint64_t>& counters) {
  return std::map<std::string, uint64_t>(counters.begin(), counters.end());
}

}  // namespace stackbond::ctl
