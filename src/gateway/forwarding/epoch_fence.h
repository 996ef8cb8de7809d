#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>

#include "gateway/forwarding/address_table.h"
#include "gateway/forwarding/fenced_bundle.h"
#include "ledger/records.pb.h"

namespace stackbond {

// The bundles of one shard, and for each the one owner and term that may use it. Epochs never decrease.
class EpochFence {
 public:
  // Keeps the shard's entries in `addresses` current. Calls `fence_owner` just before it replaces a bundle's epoch.
  EpochFence(ShardId shard_id, AddressTable<FencedBundle>& addresses, std::function<void(FencedBundle&)> fence_owner)
      : shard_id_(shard_id), addresses_(addresses), fence_owner_(std::move(fence_owner)) {}
  EpochFence(const EpochFence&) = delete;
  EpochFence& operator=(const EpochFence&) = delete;

  // `is_initial` marks the records that existed when the previous holder had failed. It may have served their sessions.
  void apply_record(BundleId bundle_id, const ledger::BundleRecord& record, bool is_initial);
  // Takes only the addresses and the routed prefixes from `record`.
  FencedBundle& apply_addresses(BundleId bundle_id, const ledger::BundleRecord& record);
  // Takes the fields of a record without an owner that an operator has read. It ignores an unknown bundle.
  void apply_fence(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses);
  // Returns the bundle, which accepts no earlier term from now on, or null if `claim` is stale.
  FencedBundle* admit_claim(const trunk::Claim& claim);
  // `addresses` apply unless the bundle has an epoch above `epoch`.
  FencedBundle& get_or_create_bundle(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses);
  // Creates an unknown bundle without an epoch and addresses.
  FencedBundle& get_bundle(BundleId bundle_id);
  // `prefixes` are separated by spaces.
  void set_routed_prefixes(FencedBundle& bundle, std::string prefixes);
  // Takes what the gateway's previous process has known, until the bundle's next record.
  void inherit_addresses(BundleId bundle_id, const SubscriberAddresses& addresses, std::string prefixes);
  // Removes every routed prefix, and the inherited addresses.
  void expire_addresses();
  // Returns the bundles whose addresses or routed prefixes have changed since the previous call.
  std::vector<const FencedBundle*> take_address_changes() { return std::exchange(address_changes_, {}); }

  [[nodiscard]] ShardId get_shard_id() const { return shard_id_; }
  [[nodiscard]] FencedBundle* find_bundle(BundleId bundle_id) const;
  // In the order of their creation.
  [[nodiscard]] std::deque<FencedBundle>& get_bundles() { return bundles_; }
  [[nodiscard]] const std::deque<FencedBundle>& get_bundles() const { return bundles_; }
  [[nodiscard]] size_t get_bundle_count() const { return bundles_.size(); }
  [[nodiscard]] ChangeLog<FencedBundle>& get_changes() { return changes_; }
  // Returns whether a bundle has lost its owner while its position awaited that owner's copy, since the previous call.
  bool take_owner_copy_loss() { return std::exchange(has_lost_owner_copy_, false); }
  void record_owner_copy_loss() { has_lost_owner_copy_ = true; }
  CounterWriter& get_counter_writer() { return counter_writer_; }

 private:
  void raise_epoch(FencedBundle& bundle, Epoch epoch, Incarnation incarnation);

  ShardId shard_id_;
  AddressTable<FencedBundle>& addresses_;
  std::function<void(FencedBundle&)> fence_owner_;
  std::deque<FencedBundle> bundles_;
  absl::flat_hash_map<BundleId, FencedBundle*> bundles_by_id_;
  ChangeLog<FencedBundle> changes_;
  CounterWriter counter_writer_;
  std::vector<const FencedBundle*> address_changes_;
  bool has_lost_owner_copy_ = false;
};

}  // namespace stackbond
