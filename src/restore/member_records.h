#pragma once

#include <vector>

#include "base/time.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/supervisor.pb.h"
#include "restore/backup_file.h"
#include "wire/management.pb.h"

namespace stackbond {

// Appends the bundle records of `snapshot` to `records`.
void append_member_records(const supervisor::MemberSnapshot& snapshot, std::vector<management::CachedRecord>& records);

// Replaces each bundle's counters in `contents` with those of `snapshot`, unless they are lower.
void merge_member_accounts(const supervisor::MemberSnapshot& snapshot, LedgerContents& contents);

// Returns a snapshot of each ledger member that still runs with its data, or did so until an unfinished restore.
// The timeouts are those of read_member_snapshot(). Throws std::runtime_error if a supervisor does not answer within
// `read_timeout`.
std::vector<supervisor::MemberSnapshot> read_member_snapshots(const EtcdOptions& options, Duration probe_timeout,
                                                              Duration read_timeout);

}  // namespace stackbond
