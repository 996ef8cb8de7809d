#pragma once

#include <map>
#include <set>

#include "group/messenger.h"
#include "group/partition_cache.h"

namespace stackbond {

// Owners do not watch the ledger. As a coordinator, this tells them of an operator's change to a record until a commit
// of theirs has cleared has_unapplied_change. It also tells them of a fence, which a gateway without the ledger would
// not enforce.
class ChangeNotifier {
 public:
  ChangeNotifier(ControlContext& context, const Directory& directory, const PartitionCache& cache, Messenger& messenger)
      : context_(context), directory_(directory), cache_(cache), messenger_(messenger) {}

  void handle_record_change(BundleId bundle_id, const VersionedRecord& versioned);
  TimePoint poll() { return std::min(send_change_notices(), send_fence_notices()); }

 private:
  struct FenceNotice {
    ServerId owner_id{};
    control::RecordChanged message;
    int send_count = 0;
  };

  // Both return the time of their next call.
  TimePoint send_change_notices();
  TimePoint send_fence_notices();

  ControlContext& context_;
  const Directory& directory_;
  const PartitionCache& cache_;
  Messenger& messenger_;
  std::set<BundleId> bundle_ids_;
  // Where the next round continues.
  BundleId next_id_{};
  TimePoint next_round_time_ = distant_past;
  // By the time of the next transmission.
  std::multimap<TimePoint, FenceNotice> fence_notices_;
  TimePoint next_fence_round_time_ = distant_past;
};

}  // namespace stackbond
