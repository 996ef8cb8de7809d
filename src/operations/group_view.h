#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "operations/context.h"
#include "operations/report.h"
#include "provisioning/group_records.h"
#include "provisioning/provisioning.h"

namespace stackbond::ctl {

// Describes the bundles and servers of the records.
struct GroupView : GroupRecords {
  using GroupRecords::GroupRecords;

  // Returns the keys of describe_subscriber(), and "routed_prefixes", "profile", "labels", "state", "restricted",
  // "offline_since", "owner" and "epoch".
  [[nodiscard]] Json describe_bundle(const Subscriber& subscriber) const;
  // Returns the name of a BundleState. An active bundle is "unknown" if its owner has not answered, and "disconnected"
  // if its site is silent.
  [[nodiscard]] std::string get_bundle_state(BundleId id, const ledger::BundleRecord& record) const;
  // Returns null for 0, and the number for a server that the ledger no longer has.
  [[nodiscard]] Json get_server_name(uint32_t server_id) const;
  // Sets the members below. `responses` are those of list_server_targets().
  void apply_server_responses(const std::vector<OptionalResponse>& responses);

  std::set<ServerId> unreachable_ids;
  std::set<BundleId> silent_bundle_ids;
};

// Returns a time of a ledger::SiteLog in the form of RFC 3339, or null for 0.
Json describe_log_time(uint32_t log_time);

// Protocol buffer maps have no defined order.
inline Json to_sorted_json(const google::protobuf::Map<std::string, uint64_t>& counters) {
  return std::map<std::string, uint64_t>(counters.begin(), counters.end());
}

}  // namespace stackbond::ctl
