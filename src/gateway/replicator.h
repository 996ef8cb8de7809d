#pragma once

#include <functional>

#include "gateway/epoch_fence.h"
#include "gateway/standby_records.h"

namespace stackbond {

// Copies the state of one shard's fence to its standby and to the ledger, and continues from such a copy.
class Replicator {
 public:
  using StateHandler = std::function<void(const standby::BundleState&)>;

  explicit Replicator(EpochFence& fence) : fence_(&fence) {}

  [[nodiscard]] EpochFence& get_fence() const { return *fence_; }

  // To the standby.
  void restart_replica() { fence_->get_changes().restart_replica(fence_->get_bundles()); }
  void export_changes(size_t max_count, const StateHandler& handle_state);
  [[nodiscard]] bool is_replica_complete() const { return fence_->get_changes().is_replica_complete(); }

  // To the ledger.
  [[nodiscard]] bool has_changed_chunk() const { return fence_->get_changes().has_changed_chunk(); }
  std::optional<uint32_t> take_changed_chunk() { return fence_->get_changes().take_changed_chunk(); }
  void mark_chunk_changed(uint32_t chunk_index) { fence_->get_changes().mark_chunk(chunk_index); }
  void export_chunk(uint32_t chunk_index, const StateHandler& handle_state);

  // Requires a closed shard.
  void import_bundle(const standby::BundleState& state);
  // Treats the imported state as a delayed copy of that of the failed `tenure`. A repeated call changes nothing.
  void start_recovery(Incarnation tenure);
  // Tells every bundle's account that downstream packets went uncounted.
  void record_failover();

  // At a holder that a takeover has replaced: how many downstream packets of each bundle the shard has read in all.
  [[nodiscard]] std::vector<standby::BundleCount> list_read_counts() const;
  // Counts the packets that only the sender of `report` has seen as `unconfirmed`, because a report can be repeated.
  void apply_loss_report(const standby::LossReport& report);

 private:
  EpochFence* fence_;
  // The tenure of start_recovery(), or 0.
  Incarnation recovered_tenure_{};
};

}  // namespace stackbond
