#pragma once

// The values of each Setting, and the stamps of a command's changes.

#include "ledger/stamp.h"
#include "provisioning/ledger_client.h"

namespace stackbond {

// Gives `target` the fields of `setting` that `source` has, and does nothing else.
void copy_setting(const ledger::BundleRecord& source, Setting setting, ledger::BundleRecord& target);

// The rates and the routed prefixes count with the values that they have after a CoA.
bool has_equal_setting(const ledger::BundleRecord& left, const ledger::BundleRecord& right, Setting setting);

// Returns a stamp above those of all records that have been read. Call it after the reads that a change depends on.
ledger::Stamp read_next_stamp(LedgerClient& client);

// Gives `stamp` to each setting in which `record` differs from `previous`, or to all if `previous` is empty.
void stamp_changes(const ledger::BundleRecord& previous, ledger::BundleRecord& record, const ledger::Stamp& stamp);

}  // namespace stackbond
