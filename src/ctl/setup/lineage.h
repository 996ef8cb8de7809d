#pragma once

#include "ctl/setup/reconciliation.h"

namespace stackbond {

// An empty `value` yields generation 0. Throws std::runtime_error if `value` is malformed.
ledger::LineageRecord parse_lineage(const std::string& value);
ledger::LineageRecord read_lineage(const LedgerContents& contents);

// Returns the highest revision of the cluster `generation` whose changes a process's settings include, or 0.
Revision find_read_revision(const GroupKnowledge& knowledge, uint64_t generation);

// Returns the lineage of the cluster `generation`, which is restored from `backup` and `knowledge`.
ledger::LineageRecord derive_lineage(const Backup& backup, const GroupKnowledge& knowledge, uint64_t generation);

}  // namespace stackbond
