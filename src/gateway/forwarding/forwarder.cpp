#include "gateway/forwarding/forwarder.h"

#include "wire/ip_packet.h"

namespace stackbond {
namespace {

// The owners claim their bundles at a new holder within this time.
constexpr Duration reclaim_period = 1500ms;
// The address quarantine relies on the end of the terms at a holder that another one may have replaced. A
// shorter pause of all servers, which also ends the lease, keeps the terms.
constexpr Duration max_unleased_duration = timing::resume_limit + timing::stall_timeout;
// Tells the owner that its data arrives, while its heartbeat waits behind that data.
constexpr Duration max_answer_interval = 2 * trunk::heartbeat_interval;
constexpr size_t max_deferred_bytes = size_t{256} << 20;

}  // namespace

Forwarder::Shard::Shard(ShardId id, Forwarder& forwarder)
    : fence(id, forwarder.addresses_, [&forwarder](FencedBundle& bundle) { forwarder.fence_owner(bundle); }) {}

Forwarder::Forwarder(CorePort& core_port, Counters<GatewayCounter>& counters, PacketCapture& capture,
                     RandomSource& random)
    : core_port_(core_port),
      counters_(counters),
      capture_(capture),
      addresses_(core_port),
      path_(core_port, random),
      upstream_(core_port, path_, counters),
      downstream_(counters) {}

Forwarder::~Forwarder() = default;

Forwarder::Shard& Forwarder::get_shard(ShardId shard_id) {
  const size_t index = to_underlying(shard_id);
  if (index >= shards_by_id_.size()) shards_by_id_.resize(index + 1);
  if (shards_by_id_[index] == nullptr) shards_by_id_[index] = &shards_.emplace_back(shard_id, *this);
  return *shards_by_id_[index];
}

void Forwarder::open_shard(ShardId shard_id, TimePoint now) {
  Shard& shard = get_shard(shard_id);
  now_ = now;
  shard.state = ShardState::open;
  shard.open_time = now;
}

void Forwarder::close_shard(ShardId shard_id) {
  Shard& shard = get_shard(shard_id);
  upstream_.discard_held_packets(shard_id);
  upstream_.settle_shard(shard_id);
  detach_owners(shard, std::nullopt, trunk::SignalKind::close);
  for (FencedBundle& bundle : shard.fence.get_bundles()) {
    downstream_.discard_packets(bundle);
    end_term(bundle);
  }
  shard.state = ShardState::closed;
  shard.open_time = distant_past;
  shard.suspension_deadline = no_deadline;
  shard.suspended_terms.clear();
  shard.write_bounds = {};
}

bool Forwarder::handle_trunk_message(StreamId stream_id, SecureStream& stream, ByteView message, TimePoint now) {
  now_ = last_trunk_message_time_ = now;
  std::unique_ptr<GatewayTrunk>& entry = trunks_[stream_id];
  if (!entry) entry = std::make_unique<GatewayTrunk>(stream_id, stream, now);
  GatewayTrunk& trunk = *entry;
  if (message.empty()) {
    trunk.heartbeat_time = trunk.answer_time = now;
    for (const Shard& shard : shards_) {
      if (now < shard.lease_deadline) continue;
      const auto attachment = shard.attachments.find(stream_id);
      if (attachment == shard.attachments.end()) continue;
      stream.send_message(
          trunk::encode_signal({trunk::SignalKind::progress, shard.fence.get_shard_id(), attachment->second.token}));
    }
    trunk.answer_heartbeat(now);
  } else if (now >= trunk.answer_time + max_answer_interval) {
    trunk.answer_time = now;
    stream.send_message(trunk::encode_signal({trunk::SignalKind::progress}));
  }
  if (const auto signal = trunk::parse_signal(message)) {
    dispatch_signal(trunk, *signal);
    return true;
  }
  if (const auto report = trunk::parse_load_report(message)) {
    apply_load_report(trunk, *report);
    return true;
  }
  prefetch_record_bundles(trunk, message);
  return dispatch_records(trunk, message) && deferred_bytes_ <= max_deferred_bytes;
}

void Forwarder::remove_trunk(StreamId stream_id) {
  const auto entry = trunks_.find(stream_id);
  if (entry == trunks_.end()) return;
  for (Shard& shard : shards_) detach_owner(shard, *entry->second);
  trunks_.erase(entry);
}

// A prefetch that misses the TLB stalls the instructions behind it, so only those of a short loop overlap.
void Forwarder::find_bundles(std::span<const ByteView> packets) {
  lookups_.resize(packets.size());
  for (size_t index = 0; index < packets.size(); ++index) {
    const FlowIdentity flow = identify_flow(packets[index]);
    lookups_[index] = {.address_entry = addresses_.find_destination_entry(packets[index]),
                       .flow_hash = flow.hash,
                       .is_voice = is_voice_packet(flow, packets[index].size())};
  }
  for (const PacketLookup& lookup : lookups_) {
    prefetch_line(lookup.address_entry);
    flow_history_.prefetch_flow(lookup.flow_hash);
  }
  for (size_t index = 0; index < packets.size(); ++index) {
    FencedBundle*& bundle = lookups_[index].bundle = *lookups_[index].address_entry;
    if (bundle == nullptr) bundle = addresses_.find_routed_destination(packets[index]);
    if (bundle != nullptr) prefetch_line(&bundle->id);
  }
}

void Forwarder::handle_core_packets(std::span<const ByteView> packets, std::span<const ByteView> next_ranges) {
  find_bundles(packets);
  const TimePoint arrival_time = packets.empty() ? no_deadline : core_port_.find_arrival_time(0).value_or(no_deadline);
  const bool is_late = is_limiting() && arrival_time < now_ - max_core_delay;
  core_arrival_time_ = std::min(core_arrival_time_, arrival_time);
  const TimePoint end_time = packets.empty() ? now_ : core_port_.find_arrival_time(packets.size() - 1).value_or(now_);
  for (size_t index = 0, range_index = 0; index < packets.size(); ++index) {
    for (; range_index * packets.size() < (index + 1) * next_ranges.size(); ++range_index)
      prefetch_memory(next_ranges[range_index].data(), next_ranges[range_index].size());
    const ByteView packet = packets[index];
    if (path_.handle_packet(packet, index)) continue;
    ++counters_[GatewayCounter::core_packets_received];
    FencedBundle* const bundle = lookups_[index].bundle;
    if (bundle == nullptr) {
      ++counters_[GatewayCounter::unknown_destination_packets];
      continue;
    }
    bundle->counters.count_read_packets(1);
    if (packet.size() > max_packet_size) [[unlikely]]
      report_oversized_packet(packet);
    if (Shard& shard = get_shard(*bundle); shard.divert_packet) {
      // The ledger does not get this change, so that a stopping holder can finish its writes.
      bundle->changes->get_witness_queue().mark_urgent(*bundle);
      shard.divert_packet(bundle->id, packet, core_port_.find_arrival_time(index).value_or(now_));
    } else if (is_late && !try_admit_late_packet(*bundle, packet, arrival_time)) [[unlikely]] {
      ++counters_[GatewayCounter::core_port_dropped_packets];
      count_share_drops(*bundle, 1);
    } else {
      budget_.count_downstream_packets(1);
      overload_.count_downstream_packet(bundle->id, packet.size());
      flow_history_.record_time(lookups_[index].flow_hash, end_time);
      forward_packet(shard, *bundle, packet, lookups_[index].is_voice);
    }
  }
}

// A router with jumbo frames and no MTU on its routes leaves this to the gateway.
void Forwarder::report_oversized_packet(ByteView packet) {
  if (!icmp_budget_.try_acquire_token(now_)) return;
  const std::optional<Bytes> error = make_packet_too_big(packet, max_packet_size);
  if (!error) return;
  CorePacket output{.packet = *error};
  core_port_.write_packets({&output, 1}, {.path_index = path_.get_path_index()});
}

void Forwarder::forward_packets(std::span<const ByteView> packets) {
  find_bundles(packets);
  for (size_t index = 0; index < packets.size(); ++index) {
    if (FencedBundle* const bundle = lookups_[index].bundle) {
      forward_packet(get_shard(*bundle), *bundle, packets[index], lookups_[index].is_voice);
    } else {
      ++counters_[GatewayCounter::unknown_destination_packets];
    }
  }
}

bool Forwarder::has_full_trunk() const {
  return std::ranges::any_of(trunks_, [](const auto& entry) { return entry.second->queue_count > 0; });
}

void Forwarder::forward_packet(Shard& shard, FencedBundle& bundle, ByteView packet, bool is_voice) {
  capture_.record_packet(bundle.id, bundle.epoch, /*is_upstream=*/false, packet);
  bundle.mark_changed();
  if (packet.size() > max_packet_size) [[unlikely]] {
    ++counters_[GatewayCounter::oversized_packets];
    return bundle.count_queue_drops();
  }
  if (bundle.trunk == nullptr && bundle.queue == nullptr && now_ < shard.open_time + reclaim_period &&
      bundle.incarnation != Incarnation{} && (bundle.trunk_token == trunk::Token{} || !shard.suspended_terms.empty()))
      [[unlikely]] {
    downstream_.start_hold(bundle, BundleQueue::State::unclaimed, now_);
  }
  downstream_.send_packet(bundle, packet, now_);
  if (is_voice && bundle.trunk != nullptr) bundle.trunk->mark_call();
}

void Forwarder::count_core_drops(const CoreDrops& drops) {
  const uint64_t count = drops.flood_count + drops.overflow_count;
  counters_[GatewayCounter::core_packets_received] += count;
  const auto shard = std::ranges::find_if(
      shards_, [&](Shard& candidate) { return candidate.fence.find_bundle(drops.bundle_id) != nullptr; });
  if (shard == shards_.end()) {
    counters_[GatewayCounter::unknown_destination_packets] += count;
    return;
  }
  counters_[GatewayCounter::flood_dropped_packets] += drops.flood_count;
  counters_[GatewayCounter::core_port_dropped_packets] += drops.overflow_count;
  FencedBundle& bundle = shard->fence.get_bundle(drops.bundle_id);
  bundle.counters.count_read_packets(count);
  const bool has_share = bundle.trunk != nullptr && (is_limiting() || bundle.trunk->down_packet_rate != 0);
  has_share ? count_share_drops(bundle, count) : bundle.count_queue_drops(count);
}

// Most busy bundles have such drops all the time, and a copy of each per heartbeat would take much of the thread.
void Forwarder::count_share_drops(FencedBundle& bundle, uint64_t count) {
  bundle.counters.count_queue_drops(count);
  bundle.mark_changed();
  share_drop_time_ = now_;
}

TimePoint Forwarder::poll(TimePoint now) {
  now_ = now;
  path_failure_time_ = path_.has_failed() ? std::min(path_failure_time_, now) : no_deadline;
  for (Shard& shard : shards_) poll_lease(shard);
  replay_deferred_messages();
  for (Shard& shard : shards_) poll_attachments(shard);
  probe_added_prefixes();
  drain_backlogs();
  upstream_.write_batch();
  const TimePoint probe_time = path_.poll(now);
  upstream_.settle_entries();
  for (Shard& shard : shards_) accept_pending_claims(shard);
  const TimePoint hold_deadline = downstream_.expire_holds(now);
  return std::min({has_backlog() ? now + 1us : no_deadline, probe_time, hold_deadline, flush_trunks()});
}

void Forwarder::poll_lease(Shard& shard) {
  shard.lease_loss_time = now_ < shard.lease_deadline ? no_deadline : std::min(shard.lease_loss_time, now_);
  if (shard.lease_loss_time <= now_ - max_unleased_duration || has_lost_core())
    detach_owners(shard, std::nullopt, trunk::SignalKind::close);
  if (const ShardId shard_id = shard.fence.get_shard_id(); upstream_.has_held_packets(shard_id) && can_write(shard))
    upstream_.release_held_packets(shard_id, get_write_deadline(shard));
}

void Forwarder::poll_attachments(Shard& shard) {
  if (now_ >= shard.suspension_deadline) {
    for (const GatewayTrunk* trunk : list_trunks_with_backlog(shard.fence.get_shard_id())) {
      shard.attachments.at(trunk->stream_id).state = AttachmentState::suspending;
    }
    detach_owners(shard, AttachmentState::suspending, trunk::SignalKind::close);
  }
  if (shard.waiting_signals.empty() || shard.state != ShardState::open) return;
  for (const auto& [stream_id, signal] : std::exchange(shard.waiting_signals, {})) {
    dispatch_signal(*trunks_.at(stream_id), signal);
  }
}

TimePoint Forwarder::flush_trunks() {
  for (const auto& [stream_id, trunk] : trunks_) prefetch_object(*trunk);
  for (const auto& [stream_id, trunk] : trunks_) {
    downstream_.drain_trunk(*trunk);
    if (!trunk->writer.empty() && !std::exchange(trunk->is_pending, true)) pending_trunks_.add_peer(stream_id);
  }
  // No more packets can join a message that has filled the window.
  const auto is_window_full = [this](StreamId stream_id) {
    const GatewayTrunk* const trunk = find_trunk(stream_id);
    return trunk != nullptr && !trunk->has_window();
  };
  const auto write_records = [this](StreamId stream_id) {
    GatewayTrunk* const trunk = find_trunk(stream_id);
    if (trunk == nullptr) return;
    trunk->is_pending = false;
    trunk->writer.flush(trunk->stream);
  };
  const auto has_unsent_call = [this](StreamId stream_id) {
    const GatewayTrunk* const trunk = find_trunk(stream_id);
    return trunk != nullptr && trunk->has_unsent_call();
  };
  const TimePoint deadline = pending_trunks_.write_due(now_, is_window_full, write_records, has_unsent_call);
  for (const auto& [stream_id, trunk] : trunks_) {
    trunk->window.record_sent(trunk->writer.get_flushed_bytes(), trunk->queue_count > 0, now_);
    trunk->load_reporter.update_report({overload_.get_share().up_packet_rate, trunk->queued_cost}, trunk->stream, now_);
  }
  return deadline;
}

GatewayTrunk* Forwarder::find_trunk(StreamId stream_id) const {
  const auto entry = trunks_.find(stream_id);
  return entry == trunks_.end() ? nullptr : entry->second.get();
}

size_t Forwarder::count_trunks_silent_since(TimePoint time) const {
  return std::ranges::count_if(trunks_, [&](const auto& entry) { return entry.second->heartbeat_time < time; });
}

TimePoint Forwarder::find_unhandled_time() const {
  TimePoint time = no_deadline;
  for (const auto& [stream_id, trunk] : trunks_) time = std::min(time, trunk->window.get_unhandled_time());
  return time;
}

void Forwarder::fill_status(management::GatewayStatus& status) const {
  path_.fill_status(status);
  for (const auto& [stream_id, trunk] : trunks_) {
    status.set_trunk_count(status.trunk_count() + 1);
    status.set_bundle_count(status.bundle_count() + static_cast<uint32_t>(trunk->bundles.size()));
  }
}

}  // namespace stackbond
