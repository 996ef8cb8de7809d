#pragma once

#include "restore/reconciliation.h"

namespace stackbond {

// Stores in the backup's `contents` the latest outage policy, with its origin. A process's copy from the backup's
// generation replaces the backup's policy only above `min_revision`.
void restore_outage_policy(const GroupKnowledge& knowledge, Revision backup_revision, Revision min_revision,
                           LedgerContents& contents);

}  // namespace stackbond
