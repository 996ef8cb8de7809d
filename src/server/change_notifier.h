#pragma once

#include <set>

#include "group/messenger.h"
#include "group/partition_cache.h"

namespace stackbond {

// Owners do not watch the ledger. As a coordinator, this tells them of an operator's change to a record until a commit
// of theirs has cleared has_unapplied_change.
class ChangeNotifier {
 public:
  ChangeNotifier(ControlContext& context, const Directory& directory, const PartitionCache& cache, Messenger& messenger)
      : context_(context), directory_(directory), cache_(cache), messenger_(messenger) {}

  void handle_record_change(BundleId bundle_id, const VersionedRecord& versioned) {
    if (versioned.record.has_unapplied_change()) bundle_ids_.insert(bundle_id);
  }
  TimePoint poll();

 private:
  ControlContext& context_;
  const Directory& directory_;
  const PartitionCache& cache_;
  Messenger& messenger_;
  std::set<BundleId> bundle_ids_;
  // Where the next round continues.
  BundleId next_id_{};
  TimePoint next_round_time_ = distant_past;
};

}  // namespace stackbond
