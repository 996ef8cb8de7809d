#pragma once

// etcd has no checksum of its database, so only a comparison with other members shows a changed record. etcd's own
// checks are of no use: one differing member makes a healthy one exit, or stops the whole cluster with an alarm.

#include <string>

#include "ledger/etcd/etcd_options.h"
#include "ledger/etcd/member_ports.h"

namespace stackbond::supervisor {

//   unavailable  The member's own etcd does not answer, or is a learner.
//   unconfirmed  Too few others have answered.
//   disputed     Another member differs, and no hash has a majority.
//   confirmed    A majority of the members has this member's hash.
//   damaged      A majority has another one.
enum class DatabaseVerdict { unavailable, unconfirmed, disputed, confirmed, damaged };

// Compares the keys of the member at `endpoint`, which serves clients on `client_port`, with those of the others. It
// blocks. A member applies no commit while it computes its hash, so they are asked one at a time, and as few as
// possible.
DatabaseVerdict compare_database(EtcdOptions options, const std::string& endpoint, Port client_port);

}  // namespace stackbond::supervisor
