#pragma once

#include <span>

#include "base/address.h"
#include "base/ids.h"
#include "base/time.h"
#include "crypto/keys.h"
#include "wire/management.pb.h"

namespace stackbond {

// Queries a server (MemberRecord.control_address) or a gateway (GatewayRecord.trunk_address) over a new TCP connection
// from the calling thread's network namespace. Any number of `bundle_ids` is allowed: they are sent in several requests
// and the responses are merged. `timeout` applies to each request. Blocks; thread-safe.
// Throws std::runtime_error with the address and the cause.
management::Response query_management(const SocketAddress& address, const Key& group_key,
                                      std::span<const BundleId> bundle_ids, Duration timeout);

}  // namespace stackbond
