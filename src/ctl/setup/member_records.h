#pragma once

#include <vector>

#include "base/time.h"
#include "ctl/setup/backup_file.h"
#include "ledger/etcd/etcd_options.h"
#include "wire/management.pb.h"

namespace stackbond {

// Returns the bundle records of each ledger member that still runs with its data, without a quorum. It skips a member
// that does not answer within `probe_timeout`, or does not send its records within `read_timeout`. It omits a
// record that `backup` has, and that is unchanged since the restore of an older state.
std::vector<management::CachedRecord> read_member_records(const EtcdOptions& options, const Backup& backup,
                                                          Duration probe_timeout, Duration read_timeout);

}  // namespace stackbond
