#pragma once

// The ledger keys that only stackbondctl reads and writes.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/address.h"
#include "ledger/keys.h"
#include "ledger/subscriber_record.h"

namespace stackbond {

// The highest identifier that was reserved, in decimal.
inline constexpr std::string_view last_id_key = "/stackbond/v1/provisioning/last_id";
// Only its revision matters; see take_route_lock().
inline constexpr std::string_view route_lock_key = "/stackbond/v1/provisioning/route_lock";
// Every drain writes it, so that concurrent ones conflict, also with those of release 0.4.0, which lack the fence.
inline constexpr std::string_view drain_lock_key = "/stackbond/v1/provisioning/drain_lock";
// Exists while an import writes; see ImportLock.
inline constexpr std::string_view import_lock_key = "/stackbond/v1/provisioning/import_lock";
// Only its revision matters; see AddressAllocator::make_pool_condition().
inline constexpr std::string_view pool_removal_key = "/stackbond/v1/provisioning/pool_removal";
// Holds AllocationCursors. Without it, the next binding reads all others.
inline constexpr std::string_view allocation_cursors_key = "/stackbond/v1/provisioning/cursors";
// No writer creates it, so a transaction that expects its absence succeeds and returns the ledger's revision.
inline constexpr std::string_view absent_key = "/stackbond/absent";

inline std::string make_name_key(const std::string& name) { return std::string(name_prefix) + name; }

}  // namespace stackbond
