#pragma once

#include <vector>

#include "base/time.h"
#include "ctl/setup/backup_file.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/supervisor.pb.h"
#include "wire/management.pb.h"

namespace stackbond {

// Appends the bundle records of `snapshot` to `records`. It omits a record that `backup` has, and that is unchanged
// since the restore of an older state.
void append_member_records(const supervisor::MemberSnapshot& snapshot, const Backup& backup,
                           std::vector<management::CachedRecord>& records);

// Returns those records of each ledger member that still runs with its data, or did so until an unfinished restore.
// The timeouts are those of read_member_snapshot(). Throws std::runtime_error if a supervisor does not answer within
// `read_timeout`.
std::vector<management::CachedRecord> read_member_records(const EtcdOptions& options, const Backup& backup,
                                                          Duration probe_timeout, Duration read_timeout);

}  // namespace stackbond
