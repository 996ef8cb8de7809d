#pragma once

// Stamps and identifiers compare only within one ledger and its restores, so a restore merges no copy of another one.

#include "ledger/history_records.h"
#include "restore/copy_set.h"

namespace stackbond {

// Returns a value for ledger_id_key.
std::string create_ledger_id(WallTime now);

// Returns whether `copy` is from another `ledger bootstrap` than `backup`.
bool is_foreign_copy(const GroupCopy& backup, const GroupCopy& copy);

// Throws std::invalid_argument if the running process that has `copy` uses another ledger than that of `backup`.
void check_process_ledger(const GroupCopy& backup, const GroupCopy& copy);

// `copies` are those of the backup, which is the first, and of all members and processes. Returns a warning for each
// member's copy that is foreign. Throws std::invalid_argument if there is one, and no survivor agrees with the backup.
std::vector<std::string> check_member_ledgers(const std::vector<GroupCopy>& copies);

// For ledgers without an identifier. Throws std::invalid_argument if two of `copies`, which are those of the subscriber
// `id`, have one generation and different names: no ledger renames a subscriber or reuses its identifier.
void check_subscriber_names(BundleId id, const std::vector<BundleCopy>& copies);

}  // namespace stackbond
