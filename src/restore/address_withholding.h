#pragma once

// An incomplete restore can lack subscribers whose sites still use their addresses. See journal/restore_survivors.md.

#include <span>

#include "restore/bundle_merge.h"
#include "restore/group_merge.h"

namespace stackbond {

// Sets withheld_addresses_key in `settings`, for the ledger `generation`. Addresses are allocated in ascending order,
// so it withholds at least the lower half of each block's addresses above those that `copies` and `bundles` show as
// used.
void withhold_addresses(const std::vector<GroupCopy>& copies, std::span<const MergedBundle> bundles,
                        uint64_t generation, GroupSettings& settings);

}  // namespace stackbond
