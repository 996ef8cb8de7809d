#pragma once

#include <optional>
#include <string>

#include "base/time.h"
#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/supervisor.pb.h"

namespace stackbond::supervisor {

// Reads the etcd at `endpoint`, which needs no quorum. Returns nothing if it does not answer within `probe_timeout`, or
// does not send its bundle records or its accounts within `read_timeout`.
std::optional<MemberSnapshot> read_member_snapshot(EtcdOptions options, const std::string& endpoint,
                                                   Duration probe_timeout, Duration read_timeout);

}  // namespace stackbond::supervisor
