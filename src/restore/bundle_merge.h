#pragma once

// Merges the copies of one subscriber's record.

#include "restore/copy_set.h"

namespace stackbond {

struct MergedBundle {
  BundleId id{};
  // Has a stamp for every setting, and the highest epoch of all copies. Its name is empty if only a gateway knew it.
  ledger::BundleRecord record;
  // The serialized record of the latest ledger, at which the history ends. Empty if no ledger had the subscriber.
  std::string history_record;
  // The generation and the revision at which a copy had the routed prefixes of a CoA, which has no stamp.
  ledger::Stamp coa_stamp;
  // That of the latest copy.
  uint64_t generation = 0;
};

// Returns the latest whole copy, with the value of each setting from the copy that has the highest stamp for it. Like
// an operator's change, a new value fences the owner, ends the sessions or puts a binding into quarantine. Throws
// std::runtime_error for a malformed record.
MergedBundle merge_bundle_copies(BundleId id, const std::vector<BundleCopy>& copies);

}  // namespace stackbond
