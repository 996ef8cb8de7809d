#include "gateway/counters/replicator.h"

#include "gateway/forwarding/bundle_queue.h"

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

std::optional<uint64_t> compute_inherited_count(const FencedBundle& bundle) {
  if (bundle.account.is_incomplete()) return std::nullopt;
  const uint64_t known_count = count_downstream_packets(bundle);
  return known_count - std::min(known_count, bundle.read_count);
}

// At least `packet_count` packets have reached the holders of earlier first tenures.
void raise_earlier_count(FencedBundle& bundle, uint64_t packet_count) {
  const uint64_t read_count = packet_count + bundle.read_count;
  const uint64_t known_count = count_downstream_packets(bundle);
  if (read_count <= known_count) return;
  bundle.account.record_earlier_packets(read_count - known_count);
  bundle.mark_urgent();
}

void append_counts(std::vector<witness::BundleCount>& totals, BundleId bundle_id, uint64_t packet_count,
                   uint64_t read_count) {
  totals.push_back({bundle_id, packet_count});
  totals.push_back({make_total_key(bundle_id, witness::TotalKind::read), read_count});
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
  if (totals != totals_.end() && totals->second.size() > 8 * fence_->get_bundle_count()) collect_all_totals();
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
  recovered_first_tenure_ = {};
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
  bundle.inherited_count = is_current ? compute_inherited_count(bundle) : std::nullopt;
  bundle.expected_sequence = bundle.account.get_position();
  fence_->set_routed_prefixes(bundle, to_byte_string(state.routed_prefixes));
  if (!bundle.account.is_empty()) fence_->get_changes().mark_for_ledger(bundle);
}

void Replicator::start_recovery(Incarnation tenure, Incarnation first_tenure, bool is_exact) {
  recovered_first_tenure_ = first_tenure;
  for (FencedBundle& bundle : fence_->get_bundles()) {
    if (bundle.account.is_empty() || bundle.recovered_tenure == tenure) continue;
    if (std::exchange(bundle.recovered_tenure, tenure)) bundle.inherited_count.reset();
    if (is_exact) bundle.inherited_count = compute_inherited_count(bundle);
    bundle.trunk_token = {};
    bundle.read_count = 0;
    const uint64_t held_count = std::exchange(bundle.replica_held_count, 0);
    is_exact ? bundle.account.record_event(GatewayEvent::failover) : bundle.account.start_recovery(held_count);
    recovered_totals_[bundle.id] = count_downstream_packets(bundle);
  }
}

void Replicator::set_first_tenure(Incarnation tenure) {
  if (std::exchange(first_tenure_, tenure) != tenure) forwarded_totals_.clear();
  earlier_totals_.clear();
  added_counts_.clear();
}

// The recovery of this gateway's own state has reset the read counts, but not what the accounts know.
void Replicator::collect_all_totals() {
  totals_.erase(first_tenure_);
  collect_forwarded_totals();
  for (FencedBundle& bundle : fence_->get_bundles()) {
    if (bundle.read_count > 0 || bundle.recovered_tenure) append_total(bundle);
    if (bundle.account.is_empty()) continue;
    totals_[first_tenure_].push_back(
        {make_total_key(bundle.id, witness::TotalKind::upstream), bundle.account.encode_upstream_total()});
  }
}

void Replicator::collect_unclaimed_totals() {
  for (FencedBundle& bundle : fence_->get_bundles()) {
    if (!bundle.account.get_state().recovered_counts || !recovered_totals_.contains(bundle.id)) continue;
    totals_[first_tenure_].push_back(
        {make_total_key(bundle.id, witness::TotalKind::unclaimed), count_downstream_packets(bundle)});
  }
}

void Replicator::collect_total(FencedBundle& bundle) {
  if (bundle.read_count > 0) append_total(bundle);
}

void Replicator::append_total(FencedBundle& bundle) {
  append_counts(totals_[first_tenure_], bundle.id, count_downstream_packets(bundle), bundle.read_count);
}

void Replicator::start_forwarding() {
  forwarded_totals_.clear();
  recovered_totals_.clear();
}

void Replicator::raise_forwarded_total(BundleId bundle_id) {
  const FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr) return;
  ForwardedTotal& total = forwarded_totals_[bundle_id];
  if (total.packet_count == 0) {
    // The previous holder forwards the queued packets too.
    const uint64_t queued_count = count_queued_packets(*bundle);
    total = {count_downstream_packets(*bundle) - queued_count,
             bundle->read_count - std::min(bundle->read_count, queued_count)};
  }
  ++total.packet_count;
  ++total.read_count;
}

void Replicator::append_forwarded_totals(Totals& totals) const {
  for (const auto& [bundle_id, total] : forwarded_totals_)
    append_counts(totals[first_tenure_], bundle_id, total.packet_count, total.read_count);
}

void Replicator::count_foreign_packets(BundleId bundle_id, GatewayEvent event, uint64_t packet_count) {
  FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr || packet_count == 0) return;
  bundle->read_count += packet_count;
  bundle->record_event(event, packet_count);
  collect_total(*bundle);
}

void Replicator::count_recovered_packets(BundleId bundle_id, uint64_t packet_count) {
  FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr) return;
  const uint64_t known_count = std::min(added_counts_[bundle_id], packet_count);
  added_counts_[bundle_id] -= known_count;
  bundle->record_event(GatewayEvent::unconfirmed, packet_count - known_count);
}

void Replicator::merge_with_earlier_total(BundleId bundle_id, uint64_t packet_count) {
  FencedBundle* const bundle = fence_->find_bundle(bundle_id);
  if (bundle == nullptr || packet_count == 0) return;
  packet_count = std::min(packet_count, bundle->read_count);
  bundle->read_count -= packet_count;
  added_counts_[bundle_id] += packet_count;
  if (bundle->inherited_count) *bundle->inherited_count += packet_count;
  bundle->mark_urgent();
}

void Replicator::apply_earlier_totals(Incarnation first_tenure, std::span<const witness::BundleCount> totals) {
  std::vector<FencedBundle*> bundles;
  for (const auto& [key, value] : totals) {
    const auto [bundle_id, kind] = witness::parse_total_key(key);
    FencedBundle* const bundle = fence_->find_bundle(bundle_id);
    if (bundle == nullptr) continue;
    if (kind == witness::TotalKind::downstream) {
      uint64_t& packet_count = get_earlier_total(bundle_id, first_tenure).packet_count;
      packet_count = std::max(packet_count, value);
    } else if (kind == witness::TotalKind::read) {
      std::optional<uint64_t>& read_count = get_earlier_total(bundle_id, first_tenure).read_count;
      read_count = std::max(read_count.value_or(0), value);
    } else if (kind == witness::TotalKind::unclaimed && first_tenure == recovered_first_tenure_) {
      apply_unclaimed_total(bundle_id, value);
    } else if (kind == witness::TotalKind::upstream && bundle->account.merge_upstream_total(value)) {
      bundle->mark_urgent();
    }
    if (bundles.empty() || bundles.back() != bundle) bundles.push_back(bundle);
  }
  for (FencedBundle* const bundle : bundles) {
    merge_with_recovered_account(*bundle);
    const uint64_t known_count = count_downstream_packets(*bundle);
    raise_earlier_count(*bundle, compute_lower_bound(earlier_totals_[bundle->id]));
    added_counts_[bundle->id] += count_downstream_packets(*bundle) - known_count;
  }
}

// The owner's copy can have more packets than the failed holder had inherited. A merge by the maximum would take those
// for the ones that this holder has read.
void Replicator::apply_unclaimed_total(BundleId bundle_id, uint64_t packet_count) {
  const auto recovered = recovered_totals_.extract(bundle_id);
  if (!recovered) return;
  const uint64_t known_count =
      std::max(recovered.mapped(), get_earlier_total(bundle_id, recovered_first_tenure_).get_inherited_count());
  if (packet_count > known_count) count_recovered_packets(bundle_id, packet_count - known_count);
}

Replicator::EarlierTotal& Replicator::get_earlier_total(BundleId bundle_id, Incarnation first_tenure) {
  std::vector<EarlierTotal>& totals = earlier_totals_[bundle_id];
  const auto total = std::ranges::find(totals, first_tenure, &EarlierTotal::first_tenure);
  return total != totals.end() ? *total : totals.emplace_back(EarlierTotal{first_tenure});
}

// No two first tenures have read the same packet. For any set of them, the sum of their read counts plus the lowest
// inherited count is therefore a lower bound, whatever their order was.
uint64_t Replicator::compute_lower_bound(std::vector<EarlierTotal> totals) {
  std::ranges::sort(totals, std::greater(), &EarlierTotal::get_inherited_count);
  uint64_t lower_bound = 0;
  uint64_t later_read_count = 0;
  for (const EarlierTotal& total : totals) {
    lower_bound = std::max(lower_bound, total.packet_count + later_read_count);
    later_read_count += total.packet_count - total.get_inherited_count();
  }
  return lower_bound;
}

// The account has only what the failed holder had inherited of the older totals. With an owner's copy it has more of
// that holder's own packets than the witnesses, which get the higher count for later holders.
void Replicator::merge_with_recovered_account(FencedBundle& bundle) {
  if (!bundle.recovered_tenure || !bundle.inherited_count) return;
  EarlierTotal& previous = get_earlier_total(bundle.id, recovered_first_tenure_);
  std::vector<EarlierTotal> older_totals = earlier_totals_.at(bundle.id);
  std::erase_if(older_totals, [&](const EarlierTotal& total) { return total.first_tenure == previous.first_tenure; });
  const uint64_t known_count =
      std::max(*bundle.inherited_count, previous.read_count ? previous.get_inherited_count() : 0);
  const uint64_t inherited_count = std::max(known_count, compute_lower_bound(std::move(older_totals)));
  if (inherited_count > known_count) bundle.record_event(GatewayEvent::unconfirmed, inherited_count - known_count);
  bundle.inherited_count = inherited_count;

  const uint64_t total_count = count_downstream_packets(bundle);
  if (!previous.read_count || total_count <= inherited_count + *previous.read_count + bundle.read_count) return;
  previous.packet_count = std::max(previous.packet_count, total_count - bundle.read_count);
  previous.read_count = total_count - bundle.read_count - inherited_count;
  append_counts(totals_[previous.first_tenure], bundle.id, previous.packet_count, *previous.read_count);
}

}  // namespace stackbond
