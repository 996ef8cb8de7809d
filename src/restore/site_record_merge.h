#pragma once

// Merges the parts of a subscriber's record that accumulate, and so have no stamp: its outages, its data caps' counts
// and its API requests.

#include <span>

#include "ledger/records.pb.h"

namespace stackbond {

struct WholeRecordCopy {
  uint64_t generation = 0;
  const ledger::BundleRecord* record = nullptr;
};

// `copies` are in order from the earliest to the latest, of which `record` is a copy. A later
// generation may derive from an outdated backup, so it does not replace an earlier one.
void merge_site_records(std::span<const WholeRecordCopy> copies, ledger::BundleRecord& record);

}  // namespace stackbond
