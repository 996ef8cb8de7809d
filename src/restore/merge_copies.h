#pragma once

// The merge of a restore, without I/O. See journal/restore_stamps.md.

#include <set>

#include "base/address.h"
#include "ledger/history_records.h"
#include "restore/copy_set.h"

namespace stackbond {

// What a survey has found out about the running processes, apart from their copies.
struct GroupState {
  // The shards that a gateway serves now.
  std::map<ShardId, ledger::ShardRecord> shards;
  // Of the processes that have answered.
  std::set<SocketAddress> gateway_addresses;
  std::set<SocketAddress> server_addresses;
  // The silent processes on hosts that the operator has declared stopped.
  std::set<SocketAddress> stopped_addresses;
  // Every server and gateway has answered, and no server has restarted since the ledger was lost.
  bool is_complete = false;
  // No server has answered, and the operator has declared every silent process stopped.
  bool are_all_servers_stopped = false;
};

struct MergeResult {
  // Must be written after all other keys.
  ledger::LineageRecord lineage;
  backup::RestoreReport report;
};

// Visits the keys of the ledger `generation`, in which no bundle has an owner and every epoch is above all earlier
// ones. Omits those of key_transfer.h, and the counters, which stay in `copies.accounts`. The earliest_time of `stamp`
// is that of the backup. Throws std::runtime_error for a malformed record.
MergeResult merge_copies(CopySet& copies, const GroupState& state, uint64_t generation, const ChangeStamp& stamp,
                         const EntryVisitor& write_entry);

}  // namespace stackbond
