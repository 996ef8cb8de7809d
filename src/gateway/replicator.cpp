#include "gateway/replicator.h"

#include "gateway/bundle_queue.h"

namespace stackbond {
namespace {

uint64_t count_queued_packets(const FencedBundle& bundle) {
  return bundle.queue != nullptr ? bundle.queue->get_packet_count() : 0;
}

// Returns how many downstream packets the bundle's account and its queue know of.
uint64_t count_downstream_packets(const FencedBundle& bundle) {
  const PacketCounts counts = bundle.account.get_downstream_counts();
  return counts.delivered + counts.queue_dropped + counts.undelivered.get_total() + bundle.account.get_pending_count() +
         count_queued_packets(bundle);
}

// At least `packet_count` packets have reached the holders of earlier first tenures.
void raise_earlier_count(FencedBundle& bundle, uint64_t packet_count) {
  const uint64_t read_count = packet_count + bundle.read_count;
  const uint64_t known_count = count_downstream_packets(bundle);
  if (read_count <= known_count) return;
  bundle.account.record_earlier_packets(read_count - known_count);
  bundle.mark_urgent();
}

standby::BundleState describe_bundle(const FencedBundle& bundle) {
  return {.bundle_id = bundle.id,
          .epoch = bundle.epoch,
          .incarnation = bundle.incarnation,
          .min_claim_index = bundle.min_claim_index,
          .trunk_token = bundle.trunk_token,
          .is_released = bundle.is_released,
          .held_count = count_queued_packets(bundle),
          .read_count = bundle.read_count,
          .addresses = bundle.addresses,
          .routed_prefixes = view_bytes(bundle.routed_prefixes),
          .sequence_error_count = bundle.sequence_error_count,
          .account = bundle.account};
}

}  // namespace

void Replicator::export_changes(size_t max_count, const StateHandler& handle_state) {
  // The totals accumulate while no witness answers.
  const auto totals = totals_.find(first_tenure_);
  if (totals != totals_.end() && totals->second.size() > 4 * fence_->get_bundle_count()) collect_all_totals();
  fence_->get_changes().take_replica_changes(max_count, [&](FencedBundle& bundle) {
    collect_total(bundle);
    if (handle_state) handle_state(describe_bundle(bundle));
  });
}

void Replicator::export_chunk(uint32_t chunk_index, const StateHandler& handle_state) {
  using Changes = ChangeLog<FencedBundle>;
  for (uint32_t offset = 0; offset < Changes::chunk_size; ++offset) {
    FencedBundle* const bundle = fence_->find_bundle(BundleId{chunk_index * Changes::chunk_size + offset});
    if (bundle == nullptr) continue;
    Changes::clear_ledger_flag(*bundle);
    if (bundle->account.is_empty()) continue;
    handle_state(describe_bundle(*bundle));
  }
}

void Replicator::import_bundle(const standby::BundleState& state, bool is_current) {
  FencedBundle& bundle = fence_->get_or_create_bundle(state.bundle_id, state.epoch, state.addresses);
  bundle.epoch = state.epoch;
  bundle.incarnation = state.incarnation;
  bundle.min_claim_index = state.min_claim_index;
  bundle.trunk_token = state.trunk_token;
  bundle.is_released = state.is_released;
  bundle.replica_held_count = state.held_count;
  bundle.sequence_error_count = state.sequence_error_count;
  bundle.account = state.account;
  // A handover forwards the held packets, so they are read again.
  bundle.read_count = state.read_count - std::min(state.read_count, state.held_count);
  bundle.recovered_tenure.reset();
  bundle.ended_term.reset();
  bundle.inherited_count.reset();
  bundle.collected_inherited_count = 0;
  if (is_current && !bundle.account.is_incomplete()) {
    const uint64_t known_count = count_downstream_packets(bundle);
    bundle.inherited_count = known_count - std::min(known_count, bundle.read_count);
  }
  bundle.expected_sequence = bundle.account.get_position();
  fence_->set_routed_prefixes(bundle, to_byte_string(state.routed_prefixes));
  if (!bundle.account.is_empty()) fence_->get_changes().mark_for_ledger(bundle);
}

void Replicator::start_recovery(Incarnation tenure, Incarnation first_tenure) {
  recovered_first_tenure_ = first_tenure;
  earlier_totals_.clear();
  for (FencedBundle& bundle : fence_->get_bundles()) {
    if (bundle.account.is_empty() || bundle.recovered_tenure == tenure) continue;
    if (std::exchange(bundle.recovered_tenure, tenure)) bundle.inherited_count.reset();
    bundle.trunk_token = {};
    bundle.read_count = 0;
    bundle.collected_inherited_count = 0;
    bundle.account.start_recovery(std::exchange(bundle.replica_held_count, 0));
  }
}

// The recovery of this gateway's own state has reset the read counts, but not what the accounts know.
void Replicator::collect_all_totals() {
  totals_.erase(first_tenure_);
  for (FencedBundle& bundle : fence_->get_bundles()) {
    bundle.collected_inherited_count = 0;
    if (bundle.read_count > 0 || bundle.recovered_tenure) append_total(bundle);
  }
}

void Replicator::collect_total(FencedBundle& bundle) {
  if (bundle.read_count > 0) append_total(bundle);
}

void Replicator::append_total(FencedBundle& bundle) {
  std::vector<witness::BundleCount>& totals = totals_[first_tenure_];
  const uint64_t known_count = count_downstream_packets(bundle);
  totals.push_back({bundle.id, known_count});
  const uint64_t inherited_count = known_count - std::min(known_count, bundle.read_count);
  if (inherited_count <= bundle.collected_inherited_count) return;
  bundle.collected_inherited_count = inherited_count;
  totals.push_back({BundleId{to_underlying(bundle.id) | witness::inherited_count_flag}, inherited_count});
}

void Replicator::count_foreign_packets(BundleId bundle_id, GatewayEvent event, uint64_t packet_count) {
  FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr || packet_count == 0) return;
  bundle->read_count += packet_count;
  bundle->record_event(event, packet_count);
  collect_total(*bundle);
}

void Replicator::merge_with_earlier_total(BundleId bundle_id, uint64_t packet_count) {
  FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr || packet_count == 0) return;
  packet_count = std::min(packet_count, bundle->read_count);
  bundle->read_count -= packet_count;
  if (bundle->inherited_count) *bundle->inherited_count += packet_count;
  bundle->mark_urgent();
}

void Replicator::apply_earlier_totals(Incarnation first_tenure, std::span<const witness::BundleCount> totals) {
  for (const auto& [key, packet_count] : totals) {
    const bool is_inherited_count = (to_underlying(key) & witness::inherited_count_flag) != 0;
    FencedBundle* const bundle = fence_->find_bundle(BundleId{to_underlying(key) & ~witness::inherited_count_flag});
    if (bundle == nullptr) continue;
    if (!bundle->recovered_tenure) {
      raise_earlier_count(*bundle, packet_count);
      continue;
    }
    const auto [entry, is_new] = earlier_totals_.try_emplace(bundle->id);
    EarlierTotals& earlier = entry->second;
    if (is_new) earlier.previous_inherited_count = bundle->inherited_count;
    if (first_tenure != recovered_first_tenure_) {
      earlier.older_total = std::max(earlier.older_total, packet_count);
    } else if (is_inherited_count) {
      earlier.previous_inherited_count = std::max(earlier.previous_inherited_count.value_or(0), packet_count);
    } else {
      earlier.previous_total = std::max(earlier.previous_total, packet_count);
    }
    merge_earlier_totals(*bundle, earlier);
  }
}

// After two takeovers, what the holder between them has read must neither hide the earlier one's packets nor repeat
// them.
void Replicator::merge_earlier_totals(FencedBundle& bundle, const EarlierTotals& earlier) {
  if (bundle.inherited_count) {
    // The previous holder's total has brought what that holder had learned after its copy.
    const uint64_t known_count = std::max(*bundle.inherited_count, earlier.previous_inherited_count.value_or(0));
    if (earlier.older_total > known_count)
      bundle.record_event(GatewayEvent::unconfirmed, earlier.older_total - known_count);
    bundle.inherited_count = std::max(known_count, earlier.older_total);
  }
  const uint64_t previous_read_count =
      earlier.previous_total - std::min(earlier.previous_total, earlier.previous_inherited_count.value_or(UINT64_MAX));
  raise_earlier_count(bundle, std::max(earlier.previous_total, earlier.older_total + previous_read_count));
}

}  // namespace stackbond
