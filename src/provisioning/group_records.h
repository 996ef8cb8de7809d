#pragma once

#include <map>
#include <set>

#include "ledger/profile_table.h"
#include "provisioning/ledger_client.h"
#include "provisioning/process_query.h"

namespace stackbond {

// The members, gateways, shards and profiles of the ledger at one time.
struct GroupRecords {
  GroupRecords() = default;
  explicit GroupRecords(LedgerClient& client);

  // Returns nothing if the bundle has no owner, or its owner has been evicted or has restarted since.
  [[nodiscard]] const ledger::MemberRecord* find_owner(const ledger::BundleRecord& record) const;
  // Returns the servers that are not evicted, in the order of `members`.
  [[nodiscard]] std::vector<QueryTarget> list_server_targets() const;
  [[nodiscard]] std::vector<QueryTarget> list_gateway_targets() const;
  [[nodiscard]] const ledger::ShardRecord* find_shard(const ledger::BundleRecord& record) const;
  // Returns the gateway that serves the bundle, or nothing if there is none.
  [[nodiscard]] std::optional<QueryTarget> find_gateway_target(const ledger::BundleRecord& record) const;

  std::map<ServerId, ledger::MemberRecord> members;
  std::map<GatewayId, ledger::GatewayRecord> gateways;
  std::set<GatewayId> drained_gateway_ids;
  std::map<ShardId, ledger::ShardRecord> shards;
  ProfileTable profiles;
};

}  // namespace stackbond
