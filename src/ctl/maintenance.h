#pragma once

// The operator's requests for planned moves. The servers read them from the ledger.

#include <optional>
#include <set>
#include <vector>

#include "group/owner_placement.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

// A server that takes part in a rebalance.
struct ServerLoad {
  ServerId server_id{};
  ledger::MemberRecord member;
  // By shard.
  std::map<ShardId, uint32_t> bundle_counts;
};

// Returns the fewest moves after which the bundles are on the servers with the highest seed bid, in proportion to
// max_bundles, and outside the reserve for orphans. That reserve also depends on the `absent_bidder_count` members that
// are not ready. It leaves out the moves to a holder's host that a separation would undo.
ledger::RebalanceRecord plan_rebalance(const std::vector<ServerLoad>& servers,
                                       const std::map<ShardId, ShardLocations>& shards, size_t absent_bidder_count = 0);

// These throw like LedgerClient.
//
// Writes `drain_key` unless `check_capacity` throws. That is called again if another drain has been written meanwhile.
void commit_drain(LedgerClient& client, const std::string& drain_key, const std::function<void()>& check_capacity);
// The ledger has a drain before the status of its process shows it.
std::set<std::string> list_drain_keys(LedgerClient& client);
void set_server_drained(LedgerClient& client, ServerId server_id, bool is_drained);
void set_gateway_drained(LedgerClient& client, GatewayId gateway_id, bool is_drained);
void remove_gateway(LedgerClient& client, GatewayId gateway_id);
// Replaces the running rebalance, if any. Nothing stops it.
void set_rebalance(LedgerClient& client, const std::optional<ledger::RebalanceRecord>& record);

}  // namespace stackbond
