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
  if (totals != totals_.end() && totals->second.size() > 2 * fence_->get_bundle_count()) collect_all_totals();
  fence_->get_changes().take_replica_changes(max_count, [&](const FencedBundle& bundle) {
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
  for (FencedBundle& bundle : fence_->get_bundles()) {
    if (bundle.account.is_empty() || bundle.recovered_tenure == tenure) continue;
    if (std::exchange(bundle.recovered_tenure, tenure)) bundle.inherited_count.reset();
    bundle.trunk_token = {};
    bundle.read_count = 0;
    bundle.account.start_recovery(std::exchange(bundle.replica_held_count, 0));
  }
}

void Replicator::collect_all_totals() {
  totals_.erase(first_tenure_);
  for (const FencedBundle& bundle : fence_->get_bundles()) collect_total(bundle);
}

void Replicator::collect_total(const FencedBundle& bundle) {
  if (bundle.read_count > 0) totals_[first_tenure_].push_back({bundle.id, count_downstream_packets(bundle)});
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
  for (const auto& [bundle_id, packet_count] : totals) {
    FencedBundle* const bundle = fence_->find_bundle(bundle_id);
    if (bundle == nullptr) continue;
    // After two takeovers, what the holder between them has read must not hide the earlier one's packets.
    if (bundle->recovered_tenure && bundle->inherited_count && first_tenure != recovered_first_tenure_) {
      if (packet_count <= *bundle->inherited_count) continue;
      count_foreign_packets(bundle_id, GatewayEvent::unconfirmed,
                            packet_count - *std::exchange(bundle->inherited_count, packet_count));
      continue;
    }
    const uint64_t read_count = packet_count + bundle->read_count;
    const uint64_t known_count = count_downstream_packets(*bundle);
    if (read_count <= known_count) continue;
    bundle->account.record_earlier_packets(read_count - known_count);
    bundle->mark_urgent();
  }
}

}  // namespace stackbond
