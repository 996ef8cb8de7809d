#pragma once

#include <functional>

#include "gateway/forwarding/epoch_fence.h"
#include "gateway/shard/standby_records.h"

namespace stackbond {

// Copies the state of one shard's fence to its standby, and continues from such a copy.
class Replicator {
 public:
  using StateHandler = std::function<void(const standby::BundleState&)>;

  explicit Replicator(EpochFence& fence) : fence_(&fence) {}

  [[nodiscard]] EpochFence& get_fence() const { return *fence_; }

  // At the holder.
  void restart_replica();
  // Exports the urgent bundles and at most `max_count` others. SIZE_MAX exports every change.
  void export_changes(size_t max_count, const StateHandler& handle_state);
  [[nodiscard]] bool is_replica_complete() const { return fence_->get_changes().get_replica_queue().is_complete(); }

  // Requires a closed shard.
  void import_bundle(const standby::BundleState& state);
  // Treats the upstream positions as a delayed copy of a failed holder's. They are `exact` if this process has served
  // the failed tenure. A repeated call changes nothing.
  void start_recovery(bool is_exact);

 private:
  EpochFence* fence_;
  Bytes account_bytes_;
};

}  // namespace stackbond
