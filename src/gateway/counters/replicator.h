#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "gateway/forwarding/epoch_fence.h"
#include "gateway/shard/standby_records.h"

namespace stackbond {

// Copies the state of one shard's fence to its standby, the ledger and the witnesses, and continues from such a copy.
class Replicator {
 public:
  using StateHandler = std::function<void(const standby::BundleState&)>;
  // By first tenure.
  using Totals = std::map<Incarnation, std::vector<witness::BundleCount>>;

  explicit Replicator(EpochFence& fence) : fence_(&fence) {}

  [[nodiscard]] EpochFence& get_fence() const { return *fence_; }

  // To the standby.
  void restart_replica() { fence_->get_changes().restart_replica(fence_->get_bundles()); }
  // `handle_state` may be empty.
  void export_changes(size_t max_count, const StateHandler& handle_state);
  [[nodiscard]] bool is_replica_complete() const { return fence_->get_changes().is_replica_complete(); }

  // To the ledger.
  [[nodiscard]] bool has_changed_chunk() const { return fence_->get_changes().has_changed_chunk(); }
  std::optional<uint32_t> take_changed_chunk() { return fence_->get_changes().take_changed_chunk(); }
  void mark_chunk_changed(uint32_t chunk_index) { fence_->get_changes().mark_chunk(chunk_index); }
  void export_chunk(uint32_t chunk_index, const StateHandler& handle_state);

  // Requires a closed shard. `is_current` is false for a state from before the latest takeover.
  void import_bundle(const standby::BundleState& state, bool is_current = true);
  // Treats the imported state as a delayed copy of that of the failed `tenure`, which had `first_tenure`. A repeated
  // call changes nothing. The state `is_exact` if this process has served `tenure`, and then keeps its positions.
  void start_recovery(Incarnation tenure, Incarnation first_tenure, bool is_exact = false);

  // To the witnesses. export_changes() also collects the totals of its bundles.
  void set_first_tenure(Incarnation tenure);
  [[nodiscard]] Incarnation get_first_tenure() const { return first_tenure_; }
  // Returns that of start_recovery(), or 0 after a later import.
  [[nodiscard]] Incarnation get_recovered_first_tenure() const { return recovered_first_tenure_; }
  void collect_all_totals();
  // Requires that this gateway starts no further term in its first tenure.
  void collect_unclaimed_totals();
  [[nodiscard]] bool has_totals() const { return !totals_.empty(); }
  [[nodiscard]] bool has_totals_before(Incarnation first_tenure) const {
    return totals_.size() > totals_.count(first_tenure);
  }
  [[nodiscard]] const Totals& get_totals() const { return totals_; }
  Totals take_totals() { return std::exchange(totals_, {}); }

  // At both ends of a handover. A *forwarded total* is what the successor's total will be with the packets forwarded so
  // far, so the two merge by the maximum, however many of those packets have reached its account.
  void start_forwarding();
  void raise_forwarded_total(BundleId bundle_id);
  void append_forwarded_totals(Totals& totals) const;
  void collect_forwarded_totals() { append_forwarded_totals(totals_); }

  // These three count packets that only another process has seen.
  void count_foreign_packets(BundleId bundle_id, GatewayEvent event, uint64_t packet_count);
  // For packets that the recovered account lacks, and that the failed holder's totals may include.
  void count_recovered_packets(BundleId bundle_id, uint64_t packet_count);
  // `totals` are from the holders with the earlier `first_tenure`.
  void apply_earlier_totals(Incarnation first_tenure, std::span<const witness::BundleCount> totals);
  // For packets of count_foreign_packets() that an earlier holder's total includes too.
  void merge_with_earlier_total(BundleId bundle_id, uint64_t packet_count);

 private:
  // What the witnesses have returned for one bundle and one earlier first tenure.
  struct EarlierTotal {
    Incarnation first_tenure{};
    uint64_t packet_count = 0;
    // The part that the holders with `first_tenure` have read themselves.
    std::optional<uint64_t> read_count;

    [[nodiscard]] uint64_t get_inherited_count() const {
      return packet_count - std::min(packet_count, read_count.value_or(0));
    }
  };

  struct ForwardedTotal {
    uint64_t packet_count = 0;
    uint64_t read_count = 0;
  };

  EarlierTotal& get_earlier_total(BundleId bundle_id, Incarnation first_tenure);
  static uint64_t compute_lower_bound(std::vector<EarlierTotal> totals);
  void merge_with_recovered_account(FencedBundle& bundle);
  void apply_unclaimed_total(BundleId bundle_id, uint64_t packet_count);
  void collect_total(FencedBundle& bundle);
  void append_total(FencedBundle& bundle);

  EpochFence* fence_;
  Incarnation first_tenure_{};
  Incarnation recovered_first_tenure_{};
  Totals totals_;
  absl::flat_hash_map<BundleId, std::vector<EarlierTotal>> earlier_totals_;
  // What `earlier_totals_` have added to the accounts, and count_recovered_packets() has not matched.
  absl::flat_hash_map<BundleId, uint64_t> added_counts_;
  // The downstream totals at start_recovery(), until a handover.
  absl::flat_hash_map<BundleId, uint64_t> recovered_totals_;
  std::map<BundleId, ForwardedTotal> forwarded_totals_;
};

}  // namespace stackbond
