#pragma once

#include <functional>

#include "ledger/site_tallies.h"
#include "operations/group_view.h"
#include "operations/radius_instances.h"
#include "provisioning/group_clock.h"

namespace stackbond::ctl {

// What the ledger says about a group, apart from its bundles.
struct GroupLayout {
  GroupLayout() = default;
  explicit GroupLayout(LedgerClient& client);

  // False if no ledger member has answered. The other members are then empty.
  bool is_known = true;
  GroupView group;
  uint64_t address_capacity = 0;
  // From warn_of_unknown_gateways().
  std::vector<std::string> pool_warnings;
  // From describe_unrouted_prefix(), by pool.
  std::map<std::string, std::string> unrouted_pools;
  RadiusInstances radius_instances;
};

// Reads the layout from one member's own copy, for a report while the ledger has no quorum.
GroupLayout read_stale_layout(const Context& context);

// The ledger's bundle records, counted.
struct Census {
  void add_record(const ledger::BundleRecord& record, const GroupView& group);

  // By the name of a BundleState.
  std::map<std::string, uint64_t> bundle_counts;
  uint64_t bound_address_count = 0;
  // See is_expired().
  uint64_t expired_bundle_count = 0;
  SiteTallies site_tallies;
};

// The facts from which assess_group() derives the health.
struct GroupObservation {
  GroupLayout layout;
  // Set if the ledger does not answer: the age of `layout` and of the records behind `census`.
  std::optional<Duration> ledger_age;
  // The results of describe_servers() and describe_gateways().
  Json servers = Json::array();
  Json gateways = Json::array();
  // By gateway name: the keys of count_gateway_drops(), in packets per second.
  std::map<std::string, std::map<std::string, double>> gateway_drop_rates;
  // Whether each endpoint answers a linearizable read.
  std::map<std::string, bool> ledger_members;
  // The result of query_ledger_zones().
  std::map<std::string, std::string> ledger_zones;
  Census census;
  GroupClock clock;
};

// Counts the records of one member's own copy. Throws std::runtime_error if no member answers.
Census read_stale_census(const Context& context, const GroupView& group);
Census read_census(LedgerClient& client, const GroupView& group);

// Queries every server, gateway and ledger member at once. It calls `count_records` only if the servers' own censuses
// do not cover the ledger, does not use `context.ledger`, and is thread-safe.
GroupObservation observe_group(const Context& context, GroupLayout layout,
                               const std::function<Census(const GroupView&)>& count_records);

}  // namespace stackbond::ctl
