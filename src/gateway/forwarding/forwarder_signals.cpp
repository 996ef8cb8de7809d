// The part of Forwarder that attaches owners to shards, and moves them to another gateway with no change of term.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {

void Forwarder::dispatch_signal(GatewayTrunk& trunk, const trunk::Signal& signal) {
  if (signal.kind == trunk::SignalKind::padding) return trunk.send_signal(signal);
  // An owner can read the shard's record before this gateway does.
  Shard& shard = get_shard(signal.shard_id);
  if (signal.kind == trunk::SignalKind::close) return detach_owner(shard, trunk);
  const bool is_start = signal.kind == trunk::SignalKind::open || signal.kind == trunk::SignalKind::resume;
  const auto attachment = shard.attachments.find(trunk.stream_id);
  if (!is_start && attachment == shard.attachments.end()) return;
  if (is_start &&
      (shard.state != ShardState::open || has_lost_core() || !can_handle_message(shard, /*is_upstream=*/false))) {
    shard.waiting_signals[trunk.stream_id] = signal;
  } else if (is_start) {
    attach_owner(shard, trunk, signal);
  } else if (has_earlier_message(shard)) {
    defer_message(shard, trunk, trunk::encode_signal(signal));
  } else if (signal.kind == trunk::SignalKind::suspend) {
    attachment->second.state = AttachmentState::suspended;
  }
}

void Forwarder::attach_owner(Shard& shard, GatewayTrunk& trunk, const trunk::Signal& signal) {
  if (shard.attachments.contains(trunk.stream_id)) detach_owner(shard, trunk);
  shard.attachments[trunk.stream_id] = {signal.token};
  const auto terms = shard.suspended_terms.extract(signal.token);
  const bool is_resumed = terms && signal.kind == trunk::SignalKind::resume;
  trunk.send_signal({is_resumed ? trunk::SignalKind::resume : trunk::SignalKind::open, signal.shard_id, signal.token});
  if (!is_resumed) return;
  for (const auto& [bundle, epoch] : terms.mapped()) {
    if (bundle->trunk_token != signal.token) {
      trunk.send_record(trunk::Fenced{bundle->id, epoch});
      continue;
    }
    set_trunk(*bundle, trunk);
    if (bundle->queue != nullptr && bundle->queue->state == BundleQueue::State::unclaimed) {
      downstream_.release_hold(*bundle);
    }
  }
}

// The sites send the discarded packets again in their next terms.
void Forwarder::detach_owner(Shard& shard, GatewayTrunk& trunk) {
  shard.waiting_signals.erase(trunk.stream_id);
  if (shard.attachments.erase(trunk.stream_id) == 0) return;
  for (const DeferredMessage& deferred : shard.deferred_messages) {
    if (deferred.trunk == &trunk) deferred_bytes_ -= deferred.message.size();
  }
  std::erase_if(shard.deferred_messages, [&](const DeferredMessage& deferred) { return deferred.trunk == &trunk; });
  std::erase_if(shard.pending_claims, [&](const auto& entry) { return entry.second.trunk == &trunk; });
  std::vector<FencedBundle*> bundles;
  for (const auto& [bundle_id, bundle] : trunk.bundles) {
    if (bundle->shard_id == shard.fence.get_shard_id()) bundles.push_back(bundle);
  }
  std::ranges::sort(bundles, {}, &FencedBundle::id);
  for (FencedBundle* bundle : bundles) end_term(*bundle);
}

void Forwarder::detach_owners(Shard& shard, std::optional<AttachmentState> state, trunk::SignalKind kind) {
  for (auto entry = shard.attachments.begin(); entry != shard.attachments.end();) {
    const auto [stream_id, attachment] = *entry++;
    if (state && attachment.state != state) continue;
    GatewayTrunk& trunk = *trunks_.at(stream_id);
    detach_owner(shard, trunk);
    trunk.send_signal({kind, shard.fence.get_shard_id(), attachment.token});
  }
}

void Forwarder::suspend_shard(ShardId shard_id, TimePoint now, Duration timeout) {
  Shard& shard = get_shard(shard_id);
  shard.state = ShardState::suspending;
  shard.suspension_deadline = now + timeout;
  for (auto& [stream_id, attachment] : shard.attachments) {
    GatewayTrunk& trunk = *trunks_.at(stream_id);
    // A handover does not wait for a silent owner.
    if (timeout == 0s || now - trunk.answer_time > trunk::silence_timeout) continue;
    attachment.state = AttachmentState::suspending;
    trunk.send_signal({trunk::SignalKind::suspend, shard_id, attachment.token});
  }
  detach_owners(shard, AttachmentState::open, trunk::SignalKind::close);
}

bool Forwarder::is_suspended(ShardId shard_id) {
  const Shard& shard = get_shard(shard_id);
  const auto is_suspending = [](const auto& entry) { return entry.second.state == AttachmentState::suspending; };
  return std::ranges::none_of(shard.attachments, is_suspending) && list_trunks_with_backlog(shard_id).empty() &&
         ((!upstream_.has_unsettled_entry(shard_id) && !upstream_.has_held_packets(shard_id)) ||
          (now_ >= shard.suspension_deadline && !path_.is_usable()));
}

standby::Handover Forwarder::finish_suspension(ShardId shard_id) {
  Shard& shard = get_shard(shard_id);
  upstream_.settle_shard(shard_id);
  accept_pending_claims(shard);
  standby::Handover handover;
  for (const auto& [stream_id, attachment] : shard.attachments) {
    if (attachment.state == AttachmentState::suspended) handover.trunk_tokens.push_back(attachment.token);
  }
  for (const FencedBundle& bundle : shard.fence.get_bundles()) {
    if (bundle.queue != nullptr && bundle.queue->state == BundleQueue::State::held) {
      handover.held_bundle_ids.push_back(bundle.id);
    }
  }
  return handover;
}

void Forwarder::detach_shard(ShardId shard_id, const PacketHandler& handle_packet) {
  Shard& shard = get_shard(shard_id);
  for (FencedBundle& bundle : shard.fence.get_bundles()) {
    downstream_.take_packets(bundle, [&](ByteView packet) { handle_packet(bundle.id, packet); });
    bundle.counters.release_term();
  }
  detach_owners(shard, AttachmentState::suspended, trunk::SignalKind::detach);
  close_shard(shard_id);
}

void Forwarder::import_handover(ShardId shard_id, const standby::Handover& handover, TimePoint now) {
  Shard& shard = get_shard(shard_id);
  for (const trunk::Token token : handover.trunk_tokens) shard.suspended_terms[token] = {};
  for (FencedBundle& bundle : shard.fence.get_bundles()) {
    const auto terms = shard.suspended_terms.find(bundle.trunk_token);
    if (terms != shard.suspended_terms.end()) terms->second.emplace_back(&bundle, bundle.epoch);
  }
  for (auto& [token, terms] : shard.suspended_terms) {
    std::ranges::sort(terms, {}, [](const auto& term) { return term.first->id; });
  }
  for (const BundleId bundle_id : handover.held_bundle_ids) {
    if (FencedBundle* bundle = shard.fence.find_bundle(bundle_id)) {
      downstream_.start_hold(*bundle, BundleQueue::State::held, now);
    }
  }
}

bool Forwarder::has_unresumed_trunk(ShardId shard_id) {
  return std::ranges::any_of(get_shard(shard_id).suspended_terms,
                             [](const auto& entry) { return !entry.second.empty(); });
}

}  // namespace stackbond
