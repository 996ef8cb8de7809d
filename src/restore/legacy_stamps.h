#pragma once

// The migration of what release 0.3.0 and earlier ones have stored. They wrote no stamp and no tombstone. The restore
// of 0.3.0 wrote origins and source revisions instead.

#include "restore/copy_set.h"

namespace stackbond {

// Stamps each setting that `record` has without a stamp: with its valid origin, or else with the record's epoch and
// `copy_stamp`. Clears the origins.
void add_legacy_stamps(const ledger::Stamp& copy_stamp, ledger::BundleRecord& record);

// A legacy stamp is that of a copy, so one token or rotation has several. If `record` has completed one that `other`
// still has, this ranks the completion above `other`. Both must have passed add_legacy_stamps().
void raise_legacy_completion(const ledger::BundleRecord& other, ledger::BundleRecord& record);

// Returns the origin of the outage policy `entry` as a stamp, or nothing for any other value.
std::optional<ledger::Stamp> find_legacy_stamp(const KeyValue& entry);

// Returns the stamp of a tombstone for `entry` of the backup `legacy_copy`, if `other_copy` proves its deletion.
std::optional<ledger::Stamp> find_legacy_deletion(const GroupCopy& legacy_copy, const KeyValue& entry,
                                                  const GroupCopy& other_copy);

}  // namespace stackbond
