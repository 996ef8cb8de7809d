#include "gateway/fence.h"

#include <absl/strings/str_join.h>

#include "ledger/keys.h"
#include "ledger/record_page.h"

namespace stackbond {
namespace {

// Downstream packets for a trunk with a larger backlog are dropped and counted.
constexpr size_t max_trunk_backlog_size = size_t{4} << 20;
// The start of a Bundle, up to the upstream counts of its account.
constexpr size_t upstream_state_size = 3 * cache_line_size;

}  // namespace

void fill_direction_counters(PacketCounts counts, management::DirectionCounters& output) {
  output.set_delivered_packets(counts.delivered);
  output.set_delivered_bytes(counts.delivered_bytes);
  output.set_queue_dropped_packets(counts.queue_dropped);
  output.set_source_rejected_packets(std::exchange(counts.undelivered[LossReason::source_address], 0));
  output.set_lost_packets(counts.undelivered.get_total());
  counts.undelivered.add_to_map(*output.mutable_lost_packets_by_reason());
  output.mutable_lost_packets_by_reason()->erase(std::string(get_name(LossReason::source_address)));
}

void Fence::apply_record(BundleId bundle_id, const ledger::BundleRecord& record, bool is_initial) {
  Bundle& bundle = get_or_create_bundle(bundle_id, Epoch{record.epoch()}, get_addresses(record));
  set_routed_prefixes(bundle, absl::StrJoin(record.routed_prefixes(), " "));
  changes_.mark_changed(bundle);
  const SessionId session_id{record.session().id()};
  if (is_initial && session_id != SessionId{} && session_id != bundle.account.get_session_id()) {
    bundle.account.start_recovered_session(session_id);
  }
  const Epoch epoch{record.epoch()};
  const bool has_owner = record.owner_id() != 0;
  if (epoch > bundle.epoch || (epoch == bundle.epoch && !has_owner)) {
    raise_fence(bundle, epoch, has_owner ? Incarnation{record.owner_incarnation()} : Incarnation{});
    bundle.is_released = !has_owner && !record.is_resigned();
  }
}

bool Fence::handle_trunk_message(StreamId stream_id, SecureStream& stream, ByteView message, TimePoint now) {
  if (const auto signal = trunk::parse_signal(message)) return handle_signal(stream_id, stream, *signal, now);
  const auto entry = trunks_.find(stream_id);
  if (entry == trunks_.end()) return false;
  Trunk& trunk = entry->second;
  trunk.last_message_time = now;
  if (message.empty()) stream.send_message({});
  prefetch_record_bundles(message);
  return trunk::OwnerRecords::parse_message(message, [&](const auto& record) { handle_record(trunk, record); });
}

void Fence::remove_trunk(StreamId stream_id) {
  const auto entry = trunks_.find(stream_id);
  if (entry == trunks_.end()) return;
  for (Bundle& bundle : bundles_) {
    if (bundle.trunk == &entry->second) set_trunk(bundle, nullptr);
  }
  trunks_.erase(entry);
  discard_orphaned_packets();
}

void Fence::discard_orphaned_packets() {
  write_batch_.erase_packets([](const Bundle& bundle) { return bundle.trunk == nullptr; });
}

void Fence::set_trunk(Bundle& bundle, Trunk* trunk) {
  if (bundle.trunk != nullptr) --claimed_count_;
  if (trunk != nullptr) ++claimed_count_;
  bundle.trunk = trunk;
}

void Fence::prefetch_destinations(std::span<const ByteView> packets) const {
  for (const ByteView packet : packets) addresses_.prefetch_destination(packet);
  for (const ByteView packet : packets) {
    const Bundle* bundle = addresses_.find_destination(packet);
    if (bundle == nullptr) continue;
    prefetch_object(bundle->id);
    prefetch_object(bundle->account.get_state().handed_count);
  }
}

bool Fence::handle_core_packet(ByteView packet) {
  Bundle* bundle = addresses_.find_destination(packet);
  if (bundle == nullptr) return false;
  capture_.record_packet(bundle->id, bundle->epoch, /*is_upstream=*/false, packet);
  changes_.mark_changed(*bundle);
  if (packet.size() > max_packet_size) {
    ++counters_[GatewayCounter::oversized_packets];
    return true;
  }
  ++bundle->read_count;
  if (bundle->hold == nullptr) {
    send_downstream_packet(*bundle, packet);
  } else if (!bundle->hold->add_packet(packet)) {
    record_event(*bundle, GatewayEvent::queue_dropped);
  }
  return true;
}

void Fence::drop_core_packet(ByteView packet) {
  Bundle* bundle = addresses_.find_destination(packet);
  if (bundle == nullptr) return;
  ++bundle->read_count;
  record_event(*bundle, GatewayEvent::queue_dropped);
}

void Fence::record_event(Bundle& bundle, GatewayEvent event) {
  bundle.account.record_event(event);
  changes_.mark_urgent(bundle);
}

void Fence::send_downstream_packet(Bundle& bundle, ByteView packet) {
  if (bundle.trunk == nullptr) {
    record_event(bundle, GatewayEvent::no_owner);
  } else if (streams_.get_backlog_size(bundle.trunk->stream_id) > max_trunk_backlog_size) {
    record_event(bundle, GatewayEvent::queue_dropped);
  } else {
    ++counters_[GatewayCounter::downstream_packets];
    bundle.account.record_handed_to_owner();
    bundle.trunk->send_record(trunk::DownstreamPacket{bundle.id, bundle.epoch, packet});
  }
}

TimePoint Fence::flush_trunks(TimePoint now) {
  for (auto& [stream_id, trunk] : trunks_) {
    if (!trunk.writer.empty() && !std::exchange(trunk.is_pending, true)) pending_trunks_.add_peer(stream_id);
  }
  const auto flush_trunk = [this](StreamId stream_id) {
    const auto entry = trunks_.find(stream_id);
    if (entry == trunks_.end()) return;
    entry->second.is_pending = false;
    entry->second.writer.flush(*entry->second.stream);
  };
  // A full message has already left.
  return pending_trunks_.write_due(
      now, [](StreamId /*stream_id*/) { return false; }, flush_trunk);
}

void Fence::handle_record(Trunk& trunk, const trunk::Claim& claim) {
  write_to_core();
  Bundle& bundle = get_or_create_bundle(claim.bundle_id, claim.term.epoch, claim.addresses);
  if (claim.term.epoch > bundle.epoch) raise_fence(bundle, claim.term.epoch, claim.incarnation);
  if (claim.term.epoch < bundle.epoch || claim.incarnation != bundle.incarnation ||
      claim.term.claim_index < bundle.min_claim_index) {
    ++counters_[GatewayCounter::claims_rejected];
    trunk.send_record(trunk::Fenced{claim.bundle_id, claim.term.epoch});
    return;
  }
  bundle.account.start_term(claim.session_id, claim.account);
  bundle.expected_sequence = bundle.account.get_position();
  bundle.min_claim_index = claim.term.claim_index + 1;
  set_trunk(bundle, &trunk);
  bundle.trunk_token = trunk.token;
  changes_.mark_urgent(bundle);
  if (bundle.hold != nullptr) bundle.hold->release();
  bundle.is_released = false;
  ++counters_[GatewayCounter::claims_accepted];
  trunk.send_record(trunk::ClaimAccepted{claim.bundle_id, claim.term, bundle.account});
}

void Fence::handle_record(Trunk& trunk, const trunk::UpstreamPacket& packet) {
  Bundle* bundle = find_claimed_bundle(trunk, packet.bundle_id, packet.epoch);
  if (bundle == nullptr) return;
  if (packet.sequence != bundle->expected_sequence) return count_sequence_error(*bundle);
  bundle->expected_sequence = packet.sequence + 1;
  capture_.record_packet(bundle->id, bundle->epoch, /*is_upstream=*/true, packet.packet);
  if (has_source_address(packet.packet, bundle->addresses) || addresses_.has_routed_source(packet.packet, *bundle)) {
    if (!write_batch_.has_capacity(packet.packet.size())) write_to_core();
    write_batch_.add_packet(*bundle, {packet.bundle_id, packet.epoch, packet.sequence, packet.packet});
  } else {
    write_to_core();
    settle_undelivered(*bundle, {packet.sequence, packet.sequence + 1}, LossReason::source_address);
  }
}

void Fence::handle_record(Trunk& trunk, const trunk::Skip& skip) {
  Bundle* bundle = find_claimed_bundle(trunk, skip.bundle_id, skip.epoch);
  if (bundle == nullptr) return;
  if (skip.range.end < skip.range.begin || skip.range.begin != bundle->expected_sequence.value_or(skip.range.begin)) {
    return count_sequence_error(*bundle);
  }
  bundle->expected_sequence = skip.range.end;
  write_to_core();
  settle_undelivered(*bundle, skip.range, skip.reason);
}

void Fence::handle_record(Trunk& trunk, const trunk::Checkpoint& checkpoint) {
  if (Bundle* bundle = find_claimed_bundle(trunk, checkpoint.bundle_id, checkpoint.epoch)) {
    bundle->account.apply_checkpoint(checkpoint.queue_dropped_count, checkpoint.sent_bytes, checkpoint.report);
  }
}

void Fence::prefetch_record_bundles(ByteView message) {
  record_bundle_ids_.clear();
  trunk::OwnerRecords::parse_message(message, [this](const auto& record) {
    bundles_by_id_.prefetch(record_bundle_ids_.emplace_back(record.bundle_id));
  });
  for (const BundleId bundle_id : record_bundle_ids_) {
    if (const Bundle* bundle = find_bundle(bundle_id)) prefetch_memory(bundle, upstream_state_size);
  }
}

Fence::Bundle* Fence::find_bundle(BundleId bundle_id) const {
  const auto entry = bundles_by_id_.find(bundle_id);
  return entry == bundles_by_id_.end() ? nullptr : entry->second;
}

Fence::Bundle& Fence::get_or_create_bundle(BundleId bundle_id, Epoch epoch, const SubscriberAddresses& addresses) {
  Bundle*& entry = bundles_by_id_[bundle_id];
  if (entry == nullptr) entry = &bundles_.emplace_back(Bundle{.id = bundle_id});
  Bundle& bundle = *entry;
  // Every change of a binding raises the epoch, and an older one may name an address that another subscriber has now.
  if (epoch >= bundle.epoch && bundle.addresses != addresses) {
    addresses_.erase(bundle.addresses, bundle);
    bundle.addresses = addresses;
    addresses_.insert(addresses, bundle);
  }
  return bundle;
}

Fence::Bundle* Fence::find_claimed_bundle(const Trunk& trunk, BundleId bundle_id, Epoch epoch) {
  Bundle* const bundle = find_bundle(bundle_id);
  if (bundle != nullptr && bundle->trunk == &trunk && bundle->epoch == epoch) {
    changes_.mark_changed(*bundle);
    return bundle;
  }
  ++counters_[GatewayCounter::stale_epoch_records];
  return nullptr;
}

void Fence::raise_fence(Bundle& bundle, Epoch epoch, Incarnation incarnation) {
  if (bundle.trunk != nullptr) bundle.trunk->send_record(trunk::Fenced{bundle.id, bundle.epoch});
  set_trunk(bundle, nullptr);
  discard_orphaned_packets();
  bundle.trunk_token = {};
  changes_.mark_changed(bundle);
  bundle.epoch = epoch;
  bundle.incarnation = incarnation;
  bundle.min_claim_index = 0;
}

void Fence::count_sequence_error(Bundle& bundle) {
  ++bundle.sequence_error_count;
  ++counters_[GatewayCounter::sequence_errors];
}

void Fence::settle_undelivered(Bundle& bundle, SequenceRange range, LossReason reason) {
  bundle.account.record_undelivered(range, reason);
  bundle.trunk->send_record(trunk::Skip{bundle.id, bundle.epoch, range, reason});
}

// Writes before it confirms: the agent frees a packet once it is confirmed.
void Fence::write_to_core() {
  const std::span<CorePacket> packets = write_batch_.get_packets();
  if (!packets.empty()) core_port_.write_packets(packets, {});
  for (size_t index = 0; index < packets.size(); ++index) {
    const CorePacket& packet = packets[index];
    Bundle& bundle = *write_batch_.get_bundles()[index];
    if (packet.result == WriteResult::written) {
      ++counters_[GatewayCounter::upstream_packets];
      bundle.account.record_delivered(packet.sequence + 1, bundle.account.get_upstream_bytes() + packet.packet.size());
      bundle.needs_confirmation = true;
    } else {
      settle_undelivered(bundle, {packet.sequence, packet.sequence + 1},
                         packet.result == WriteResult::unconfirmed ? LossReason::unconfirmed : LossReason::core_port);
    }
  }
  for (Bundle* bundle : write_batch_.get_bundles()) {
    if (!std::exchange(bundle->needs_confirmation, false)) continue;
    bundle->trunk->send_record(trunk::Confirmation{bundle->id, bundle->epoch, *bundle->account.get_position(),
                                                   bundle->account.get_upstream_bytes()});
  }
  write_batch_.clear();
}

void Fence::fill_status(management::GatewayStatus& status) const {
  status.set_trunk_count(status.trunk_count() + static_cast<uint32_t>(trunks_.size()));
  status.set_bundle_count(status.bundle_count() + static_cast<uint32_t>(claimed_count_));
}

void Fence::export_records(const management::RecordRequest& request, management::RecordPage& page) const {
  RecordPageWriter writer(request, page);
  for (const Bundle& bundle : bundles_) {
    if (!writer.visit_bundle(bundle.id)) continue;
    ledger::BundleRecord record;
    record.set_epoch(to_underlying(bundle.epoch));
    record.set_ipv4_address(bundle.addresses.ipv4_address);
    record.set_ipv6_prefix(bundle.addresses.ipv6_prefix);
    writer.add_record(bundle.id, record, 0);
  }
}

void Fence::add_bundle_counters(BundleId bundle_id, management::Response& response) const {
  const Bundle* const found = find_bundle(bundle_id);
  if (found == nullptr) return;
  const Bundle& bundle = *found;
  management::BundleCounters& output = *response.add_bundle_counters();
  output.set_bundle_id(to_underlying(bundle_id));
  output.set_epoch(to_underlying(bundle.epoch));
  output.set_sequence_errors(bundle.sequence_error_count);
  output.set_gateway_failovers(bundle.account.get_state().gateway_counts[GatewayEvent::failover]);
  output.set_shard_unattributed_packets(unattributed_count_);
  fill_direction_counters(bundle.account.get_upstream_counts(), *output.mutable_up());
  PacketCounts down = bundle.account.get_downstream_counts();
  if (bundle.is_released) {
    down.undelivered[LossReason::unconfirmed] += bundle.account.get_pending_count();
  } else {
    output.mutable_down()->set_pending_packets(bundle.account.get_pending_count());
  }
  fill_direction_counters(down, *output.mutable_down());
}

}  // namespace stackbond
