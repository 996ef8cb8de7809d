// The part of Forwarder that applies the owners' records.

#include "gateway/forwarding/forwarder.h"
#include "wire/ip_packet.h"

namespace stackbond {
namespace {

// A batch has the earliest lease deadline of its packets. No packet joins it this close to its own.
constexpr Duration lease_margin = 10ms;
// The further upstream packets of a bundle wait for its turns among the backlogs.
constexpr uint32_t max_unsettled_count = 256;
// No site sends upstream packets faster, and no gap lasts longer before it is skipped.
constexpr Duration min_packet_interval = 1us;
constexpr Duration max_skip_burst = 10s;

// Returns whether `packet` is for the next router itself, as multicast of any scope can be. A site's router sends such
// packets for MLD, neighbor discovery and DHCP.
bool is_link_scope_packet(ByteView packet) {
  if (packet.size() >= ipv4_header_size && packet[0] >> 4 == 4) {
    const uint32_t destination = boost::endian::load_big_u32(&packet[16]);
    return destination >> 28 == 0xe || destination >> 16 == 0xa9fe || destination == UINT32_MAX;
  }
  if (packet.size() < ipv6_header_size || packet[0] >> 4 != 6) return false;
  const auto is_link_local = [&](size_t offset) {
    return packet[offset] == 0xfe && (packet[offset + 1] & 0xc0) == 0x80;
  };
  return is_link_local(8) || is_link_local(24) || packet[24] == 0xff;
}

template <typename Record>
constexpr bool is_upstream_packet = std::is_same_v<Record, trunk::UpstreamPacket>;

}  // namespace

void Forwarder::prefetch_record_bundles(const GatewayTrunk& trunk, ByteView message) {
  record_accesses_.clear();
  trunk::OwnerRecords::parse_message(message, [&]<typename Record>(const Record& record) {
    if constexpr (requires { record.bundle_id; }) {
      const RecordAccess access{record.bundle_id, std::is_same_v<Record, trunk::Checkpoint>};
      if (!record_accesses_.empty() && record_accesses_.back() == access) return;
      prefetch_table_entry(trunk.bundles, record_accesses_.emplace_back(access).bundle_id);
    }
  });
  for (const auto [bundle_id, is_checkpoint] : record_accesses_) {
    const auto entry = trunk.bundles.find(bundle_id);
    if (entry == trunk.bundles.end()) continue;
    const FencedBundle& bundle = *entry->second;
    prefetch_range(&bundle, &bundle.counters);
    if (!is_checkpoint) continue;
    bundle.counters.prefetch_owner_counts();
    prefetch_range(&bundle.flood_limit, &bundle.rejected_source);
  }
}

bool Forwarder::dispatch_records(GatewayTrunk& trunk, ByteView message) {
  return trunk::OwnerRecords::parse_message(message, [&](const auto& record) { dispatch_record(trunk, record); });
}

void Forwarder::dispatch_record(GatewayTrunk& trunk, const trunk::Credit& credit) {
  if (trunk.window.record_credit(
          {std::min(credit.handled_bytes, trunk.writer.get_flushed_bytes()), credit.is_saturated}, now_))
    trunk.window.finish_round(read_path_state_(trunk.stream_id), now_);
}

void Forwarder::dispatch_record(GatewayTrunk& trunk, const trunk::Claim& claim) {
  Shard& shard = get_shard(claim.shard_id);
  // The shard was closed after the owner had sent the claim.
  if (!shard.attachments.contains(trunk.stream_id)) return;
  if (has_earlier_message(shard) || !can_handle_message(shard, /*is_upstream=*/false)) {
    return defer_message(shard, trunk, trunk::OwnerRecords::encode_message(claim));
  }
  finish_backlog(shard, trunk, claim);
  handle_claim(shard, trunk, claim);
}

// This thread may have lost the shard, and then passes the account on through the witnesses.
void Forwarder::dispatch_record(GatewayTrunk& /*trunk*/, const trunk::FinalAccount& record) {
  get_fence(record.shard_id).get_bundle(record.bundle_id).take_account(record.account);
}

template <typename Record>
void Forwarder::dispatch_record(GatewayTrunk& trunk, const Record& record) {
  FencedBundle* const bundle = find_claimed_bundle(trunk, record.bundle_id, record.epoch);
  if constexpr (std::is_same_v<Record, trunk::Checkpoint>) {
    if (bundle == nullptr) handle_late_checkpoint(record);
  }
  if (bundle == nullptr) return;
  Shard& shard = get_shard(*bundle);
  // A checkpoint does not depend on the packets before it.
  const bool joins_backlog = bundle->backlog && !std::is_same_v<Record, trunk::Checkpoint>;
  if (has_earlier_message(shard) || (!joins_backlog && !can_handle_message(shard, is_upstream_packet<Record>)))
      [[unlikely]] {
    return defer_message(shard, trunk, trunk::OwnerRecords::encode_message(record));
  }
  if (joins_backlog || (is_upstream_packet<Record> && needs_turn(*bundle))) [[unlikely]] {
    get_or_create_backlog(*bundle).add_record(record);
    return trim_backlog(*bundle);
  }
  if constexpr (is_upstream_packet<Record>) --direct_write_budget_;
  bundle->mark_changed();
  handle_record(*bundle, record);
}

bool Forwarder::needs_turn(const FencedBundle& bundle) const {
  return direct_write_budget_ == 0 || bundle.unsettled_count >= max_unsettled_count ||
         (has_write_backlog_ && now_ >= bundle.call_end_time);
}

FencedBundle* Forwarder::find_claimed_bundle(const GatewayTrunk& trunk, BundleId bundle_id, Epoch epoch) {
  const auto entry = trunk.bundles.find(bundle_id);
  if (entry != trunk.bundles.end() && entry->second->epoch == epoch) return entry->second;
  ++counters_[GatewayCounter::stale_epoch_records];
  return nullptr;
}

// The owner learns of the end of its term after the gateway, and has sent packets to the site until then.
void Forwarder::handle_late_checkpoint(const trunk::Checkpoint& checkpoint) {
  for (const Shard& shard : shards_) {
    FencedBundle* const bundle = shard.fence.find_bundle(checkpoint.bundle_id);
    if (bundle != nullptr && bundle->counters.merge_checkpoint(checkpoint)) bundle->mark_urgent();
  }
}

bool Forwarder::can_handle_message(const Shard& shard, bool is_upstream) const {
  if (shard.state == ShardState::closed) return false;
  if (!is_upstream) return now_ + lease_margin < shard.lease_deadline;
  return can_write(shard) && !upstream_.has_held_packets(shard.fence.get_shard_id());
}

bool Forwarder::can_write(const Shard& shard) const {
  return now_ + lease_margin < get_write_deadline(shard) && path_.is_usable() &&
         !path_.has_unproven_sources(shard.fence.get_shard_id());
}

// A successor allows only core_port_delay for the queues behind the deadline filter. The probes measure a longer one.
TimePoint Forwarder::get_write_deadline(const Shard& shard) const {
  if (shard.lease_deadline == no_deadline) return no_deadline;
  return shard.lease_deadline - std::max<Duration>(path_.get_round_trip_time() - standby::core_port_delay, 0s);
}

void Forwarder::handle_claim(Shard& shard, GatewayTrunk& trunk, const trunk::Claim& claim) {
  FencedBundle* const bundle = !prepare_claim_ || prepare_claim_(claim) ? shard.fence.admit_claim(claim) : nullptr;
  shard.fence.get_bundle(claim.bundle_id).merge_account(claim.account);
  if (bundle == nullptr) {
    ++counters_[GatewayCounter::claims_rejected];
    return trunk.send_record(trunk::Fenced{claim.bundle_id, claim.term.epoch});
  }
  end_term(*bundle);
  shard.pending_claims.erase(bundle->id);
  if (bundle->unsettled_count == 0) return start_term(shard, trunk, *bundle, claim);
  shard.pending_claims.emplace(bundle->id, PendingClaim{&trunk, claim});
}

void Forwarder::accept_pending_claims(Shard& shard) {
  std::erase_if(shard.pending_claims, [&](const auto& entry) {
    FencedBundle& bundle = *shard.fence.find_bundle(entry.first);
    if (bundle.unsettled_count > 0) return false;
    start_term(shard, *entry.second.trunk, bundle, entry.second.claim);
    return true;
  });
}

void Forwarder::start_term(Shard& shard, GatewayTrunk& trunk, FencedBundle& bundle, const trunk::Claim& claim) {
  UpstreamPosition& position = bundle.position;
  const bool had_position = position.get_position().has_value();
  const bool follows_takeover = position.is_recovering();
  if (follows_takeover && !claim.position && claim.session_id == position.get_session_id() &&
      bundle.counters.get_account().compute_totals().pending_count > 0) {
    shard.fence.record_owner_copy_loss();
  }
  position.start_term(claim.session_id, claim.position);
  const std::optional<SequenceNumber> bound = shard.write_bounds.find_bound(bundle.id, position.get_session_id());
  if (bound && !had_position) position.rewind_position(*bound);
  bundle.expected_sequence = position.get_position();
  bundle.counters.start_term(claim.term, position.get_session_id(), bundle.expected_sequence, follows_takeover);
  bundle.trunk_token = shard.attachments.at(trunk.stream_id).token;
  bundle.mark_urgent();
  set_trunk(bundle, trunk);
  downstream_.release_hold(bundle);
  ++counters_[GatewayCounter::claims_accepted];
  if (!bundle.expected_sequence && (bound || shard.write_bounds.get_report_timeout(now_) > 0s))
    send_write_bound(bundle);
  trunk.send_record(trunk::ClaimAccepted{claim.bundle_id, claim.term, position,
                                         bundle.counters.get_account().encode_bytes(),
                                         to_underlying(shard.fence.get_counter_writer().generation)});
}

void Forwarder::set_trunk(FencedBundle& bundle, GatewayTrunk& trunk) {
  // The bundle may have a term in another shard, if it has moved.
  if (const auto entry = trunk.bundles.find(bundle.id); entry != trunk.bundles.end()) end_term(*entry->second);
  trunk.bundles.emplace(bundle.id, &bundle);
  bundle.trunk = &trunk;
  if (trunk.down_packet_rate != 0) core_port_.set_owner_share(bundle.id, trunk.down_packet_rate);
  bundle.flood_limit.start_term(bundle.counters.get_term_counts().handed_count, now_);
}

void Forwarder::fence_owner(FencedBundle& bundle) {
  const auto pending = get_shard(bundle).pending_claims.extract(bundle.id);
  GatewayTrunk* const trunk = pending ? pending.mapped().trunk : bundle.trunk;
  if (trunk != nullptr) trunk->send_record(trunk::Fenced{bundle.id, bundle.epoch});
  end_term(bundle);
}

void Forwarder::end_term(FencedBundle& bundle) {
  if (bundle.counters.end_term()) bundle.mark_urgent();
  if (bundle.trunk == nullptr) return;
  downstream_.leave_trunk(bundle);
  bundle.backlog.reset();
  if (bundle.trunk->down_packet_rate != 0) core_port_.set_owner_share(bundle.id, 0);
  set_packet_rate_limit(bundle, CorePort::max_bundle_packet_rate);
  std::exchange(bundle.trunk, nullptr)->bundles.erase(bundle.id);
}

void Forwarder::probe_added_prefixes() {
  for (auto& [bundle, prefixes] : addresses_.take_additions()) {
    std::erase_if(prefixes, [this](const IpPrefix& prefix) { return !path_.can_probe(prefix.address.is_ipv4()); });
    if (bundle->trunk != nullptr) path_.probe_sources(bundle->shard_id, prefixes, bundle->id);
  }
}

// A router may drop the packets from a new prefix until it has the route. They stay rejected until then, because a wait
// would delay the bundle's other packets.
bool Forwarder::accepts_routed_source(ByteView packet, const FencedBundle& bundle) {
  probe_added_prefixes();
  return addresses_.has_routed_source(packet, bundle) &&
         (!path_.has_unproven_sources(bundle.shard_id, bundle.id) || addresses_.had_routed_source(packet, bundle));
}

void Forwarder::handle_record(FencedBundle& bundle, const trunk::UpstreamPacket& packet) {
  if (packet.sequence != bundle.expected_sequence) return count_sequence_error(bundle);
  bundle.expected_sequence = packet.sequence + 1;
  budget_.count_upstream_packet();
  overload_.count_upstream_packet(bundle.id, packet.packet.size());
  capture_.record_packet(bundle.id, bundle.epoch, /*is_upstream=*/true, packet.packet);
  const SequenceRange range{packet.sequence, packet.sequence + 1};
  if (is_link_scope_packet(packet.packet)) [[unlikely]] {
    ++counters_[GatewayCounter::link_scope_packets];
    return upstream_.add_undelivered_range(bundle, range, LossReason::ignored);
  }
  if (has_source_address(packet.packet, bundle.addresses) || accepts_routed_source(packet.packet, bundle)) {
    return upstream_.add_packet(bundle, packet, get_write_deadline(get_shard(bundle)));
  }
  if (const std::optional<IpAddress> source = read_ip_source(packet.packet)) {
    bundle.rejected_source = *source;
    bundle.rejection_time = now_;
  }
  upstream_.add_undelivered_range(bundle, range, LossReason::source_address);
}

void Forwarder::handle_record(FencedBundle& bundle, const trunk::Skip& skip) {
  if (skip.range.end < skip.range.begin || skip.range.begin != bundle.expected_sequence.value_or(skip.range.begin)) {
    return count_sequence_error(bundle);
  }
  bundle.expected_sequence = skip.range.end;
  // The site chooses its sequence numbers, so it can skip more of them than it can have sent packets.
  const TimePoint start_time = std::max(bundle.skip_end_time, now_ - max_skip_burst);
  const bool is_possible = skip.range.size() <= static_cast<uint64_t>((now_ - start_time) / min_packet_interval);
  if (is_possible) bundle.skip_end_time = start_time + static_cast<int64_t>(skip.range.size()) * min_packet_interval;
  upstream_.add_undelivered_range(bundle, skip.range, is_possible ? skip.reason : LossReason::ignored);
}

void Forwarder::handle_record(FencedBundle& bundle, const trunk::Checkpoint& checkpoint) {
  bundle.counters.merge_checkpoint(checkpoint);
  if (checkpoint.report) bundle.position.release_ranges(checkpoint.report->acknowledged_below);
  bundle.checkpoint_time = now_;
  if (!bundle.flood_limit.is_update_due(now_)) return;
  set_packet_rate_limit(bundle, bundle.flood_limit.update_limit(bundle.counters.get_term_counts().handed_count,
                                                                checkpoint.queue_dropped_count, now_));
}

void Forwarder::set_packet_rate_limit(FencedBundle& bundle, uint32_t packet_rate) {
  if (std::exchange(bundle.packet_rate_limit, packet_rate) == packet_rate) return;
  core_port_.set_packet_rate_limit(bundle.id, packet_rate);
}

void Forwarder::handle_record(FencedBundle& bundle, const trunk::Hold& hold) {
  if (!hold.is_held) return downstream_.release_hold(bundle);
  downstream_.start_hold(bundle, BundleQueue::State::held, now_);
  bundle.trunk->send_record(hold);
}

void Forwarder::handle_record(FencedBundle& bundle, const trunk::DownstreamPacket& packet) {
  downstream_.add_returned_packet(bundle, packet.packet);
}

void Forwarder::count_sequence_error(FencedBundle& bundle) {
  bundle.counters.count_sequence_error();
  ++counters_[GatewayCounter::sequence_errors];
}

}  // namespace stackbond
