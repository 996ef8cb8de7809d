#pragma once

// Rebuilds the keys that map names, addresses and routed prefixes to subscribers.

#include <span>

#include "restore/bundle_merge.h"

namespace stackbond {

// Visits the keys of the indexes. The copies of different subscribers can contradict each other. A name then belongs to
// the highest identifier, unless that only replaces a lost subscriber, and any other subscriber with it is removed. A
// binding belongs to the claim with the highest stamp, and any other subscriber loses it. Each such change adds to
// `warnings`.
void rebuild_indexes(std::span<MergedBundle> bundles, const std::vector<ledger::PoolRecord>& pools,
                     const EntryVisitor& write_entry, std::vector<std::string>& warnings);

}  // namespace stackbond
