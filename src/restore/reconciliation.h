#pragma once

// Merges a backup with what the running servers and gateways have in memory. See journal/ledger_recovery.md.

#include <set>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "ledger/history_records.h"
#include "ledger/records.pb.h"
#include "restore/backup_file.h"
#include "wire/management.pb.h"

namespace stackbond {

struct GroupKnowledge {
  std::vector<management::CachedRecord> records;
  // One element for each process that has read the ledger.
  std::vector<management::CachedSettings> settings;
  // The shards that a gateway serves now.
  std::map<ShardId, ledger::ShardRecord> shards;
  std::set<SocketAddress> gateway_addresses;
  // The servers that have answered.
  std::set<SocketAddress> server_addresses;
  // The silent processes on hosts that the operator has declared stopped.
  std::set<SocketAddress> stopped_addresses;
  // Every server and gateway has answered, and no server has restarted since the ledger was lost.
  bool is_complete = false;
  // No server has answered, and the operator has declared every silent process stopped.
  bool are_all_servers_stopped = false;
};

struct Reconciliation {
  LedgerContents contents;
  // The counters' keys, which `contents` lacks.
  LedgerContents accounts;
  size_t subscriber_count = 0;
  // Subscribers that are not in the backup, and whose whole record a server had.
  size_t recovered_count = 0;
  // A gateway has reported on the shard of every subscriber that has one.
  bool has_all_counters = true;
  // No subscriber's address or shard shows that a pool is missing.
  bool has_all_pools = true;
  // What the operator must repair.
  std::vector<std::string> warnings;
};

// Returns a ledger in which no bundle has an owner, every epoch is above all earlier ones, and every address that a
// process knew is bound. The earliest_time of `stamp` is that of the backup.
Reconciliation reconcile_backup(LedgerContents contents, const GroupKnowledge& knowledge, const ChangeStamp& stamp,
                                Revision backup_revision = 0, const KeyRevisions& process_revisions = {});

// Replaces each bundle's counters in `accounts` with those of a gateway or else of an owner, unless they are lower.
void merge_accounts(LedgerContents& accounts, const GroupKnowledge& knowledge);

}  // namespace stackbond
