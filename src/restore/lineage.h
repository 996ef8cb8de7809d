#pragma once

#include "restore/reconciliation.h"

namespace stackbond {

// An empty `value` yields generation 0. Throws std::runtime_error if `value` is malformed.
ledger::LineageRecord parse_lineage(const std::string& value);
ledger::LineageRecord read_lineage(const LedgerContents& contents);

// A generation, and a revision of that cluster.
using LedgerVersion = std::pair<uint64_t, Revision>;

// Returns the generation that `settings` was read from. Earlier versions export none, and get the highest known one.
uint64_t find_generation(const management::CachedSettings& settings, const GroupKnowledge& knowledge,
                         uint64_t backup_generation);

// Adds to the backup's `contents` the servers and gateways of the latest copy, if that is newer. The lineage has that
// copy's revision, so a later restore would take their absence for a removal.
void add_newer_processes(const GroupKnowledge& knowledge, Revision backup_revision, LedgerContents& contents);

// Returns the highest revision of the cluster `generation` whose changes a process's settings include, or 0.
Revision find_read_revision(const GroupKnowledge& knowledge, uint64_t generation);

// Returns the lineage of the cluster `generation`, which is restored from `backup` and `knowledge`.
ledger::LineageRecord derive_lineage(const Backup& backup, const GroupKnowledge& knowledge, uint64_t generation);

}  // namespace stackbond
