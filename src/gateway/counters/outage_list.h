#pragma once

// The changes of ShardRecord::outages. Each adds the time that it newly covers to ShardRecord::unobserved_ms.

#include "ledger/records.pb.h"

namespace stackbond {

inline constexpr int max_outage_count = 8;

// Extends an overlapping outage of the same gateway, or adds one. An outage without a start overlaps only one that
// contains its end. Returns false if `record` already covers `outage`. At most one outage is open.
bool merge_outage(const ledger::ShardOutage& outage, ledger::ShardRecord& record);
// Returns false if no outage is open.
bool close_outage(int64_t end_unix_ms, ledger::ShardRecord& record);
bool has_open_outage(const ledger::ShardRecord& record);

}  // namespace stackbond
