#pragma once

#include "gateway/counters/account_store.h"
#include "gateway/peer/peer_forwarder.h"
#include "gateway/shard/address_quarantine.h"
#include "gateway/shard/notice_reader.h"
#include "gateway/shard/position_reporter.h"
#include "gateway/shard/shard_lease.h"
#include "gateway/shard/tenure_confirmation.h"

namespace stackbond {

// What one gateway keeps of a shard from one role to the next.
struct ShardState {
  [[nodiscard]] GatewayId get_self_id() const { return context.options.gateway_id; }
  [[nodiscard]] bool is_named_standby() const { return record.get_standby_id() == get_self_id(); }
  // Without the ledger, a standby learns of its removal only from a refusal.
  [[nodiscard]] bool is_refused_without_ledger() const {
    return !context.store.has_quorum() && last_refusal_time > last_grant_time;
  }
  [[nodiscard]] GatewayHealth get_health() const {
    GatewayHealth health = context.own_health;
    health.is_suspected = context.now < suspicion_end_time;
    if (naming_time != no_deadline) {
      const Duration duration = context.health.measure_silence(std::max(naming_time, context.stable_path_time));
      health.unstable_path_duration = duration.count();
    }
    return health;
  }
  // Returns when this gateway should offer to be the standby.
  [[nodiscard]] TimePoint get_offer_time() const {
    // The holder may read the offer and remove its standby for a gateway that cannot replicate.
    if (context.witnesses.lacks_primary_key()) return no_deadline;
    if (holder_silence_time == no_deadline || context.is_stopping) return get_planned_offer_time();
    return std::min(holder_silence_time + get_drain_delay(), get_planned_offer_time());
  }
  [[nodiscard]] TimePoint get_planned_offer_time() const {
    // The offer of an earlier holder ends its successor's wait. After a handover nobody waits.
    const auto is_own_lease = [this](const auto& lease) { return lease.holder_id() == to_underlying(get_self_id()); };
    const bool is_lease_awaited = record.get_record().source() != ledger::ShardRecord::HANDOVER;
    if (is_lease_awaited && std::ranges::any_of(record.get_record().earlier_leases(), is_own_lease)) return offer_time;
    if (offer_time == no_deadline || context.is_stopping) return no_deadline;
    const ledger::StandbyFitness fitness = rate_standby(get_health(), record.get_record().accepts_drained_standby());
    if (fitness == ledger::STANDBY_EXCLUDED) return no_deadline;
    const bool is_vacant = record.get_standby_id() == GatewayId{};
    if (fitness == ledger::STANDBY_UNUSABLE) return is_vacant ? offer_time + timing::stall_timeout : no_deadline;
    const StandbyOrder named_order(record.get_record().standby_fitness(), named_standby_rank);
    return is_vacant || StandbyOrder(fitness, own_standby_rank) < named_order ? offer_time : no_deadline;
  }
  // A gateway that drains replaces a silent holder only after every other gateway could have. One that cannot serve
  // goes last.
  [[nodiscard]] Duration get_drain_delay() const {
    if (!context.can_serve()) return standby::lease_duration + standby::response_timeout;
    return context.is_draining ? standby::lease_duration : 0s;
  }
  [[nodiscard]] size_t get_standby_rank(GatewayId gateway_id) const {
    return context.directory.get_standby_rank(id, record.get_holder_id(), gateway_id);
  }
  // A commit's result can name a gateway whose registration the directory has not read yet.
  [[nodiscard]] bool is_directory_current() const { return placement.record.revision >= record.get_revision(); }
  [[nodiscard]] WitnessLinks::Vote get_vote(ServerId server_id) const {
    return context.witnesses.get_vote(server_id, id, record.get_tenure());
  }
  [[nodiscard]] GroupReach get_group_reach() const {
    return {context.directory.get_witness_ids(), context.directory.get_member_witness_ids(),
            context.witnesses.get_responsive_ids(), context.directory.get_gateway_count()};
  }
  void request_poll() { next_poll_time = distant_past; }
  void start_reading_notices() {
    if (!notices) notices = std::make_unique<NoticeReader>(context.store, id, placement.blocks);
  }

  ShardContext& context;
  ShardId id{};
  const ShardDirectory::Entry& placement;
  // See Shard::get_next_poll_time().
  TimePoint next_poll_time = distant_past;
  Replicator& replicator = context.forwarder.get_replicator(id);
  ShardRecordCopy record{context.store, id};
  TenureConfirmation confirmation{context, id, record};
  // When the record or the placement last changed.
  TimePoint change_time = context.now;
  // From when the placement and the record let this gateway offer to be the standby, and acquire the shard without
  // the end of a lease. Either may be no_deadline.
  TimePoint offer_time = no_deadline;
  size_t own_standby_rank = 0;
  size_t named_standby_rank = 0;
  // Since when the record names this gateway as the standby, and until when it ranks low after a removal for a fault.
  TimePoint naming_time = no_deadline;
  TimePoint suspicion_end_time = distant_past;
  TimePoint acquisition_time = no_deadline;
  // The tenure of whose state the fence has a complete copy, or 0.
  Incarnation replicated_tenure{};
  // The latest handover that this gateway has aborted.
  struct AbortedHandover {
    Incarnation proposed_tenure{};
    Incarnation resumed_tenure{};
  } aborted_handover;
  // When this gateway last answered a heartbeat of the holder. An earlier process may have just before this one
  // started.
  TimePoint last_grant_time = context.now;
  // When the holder last refused an offer, and since when most members have reported it as silent.
  TimePoint last_refusal_time = distant_past;
  TimePoint holder_silence_time = no_deadline;
  // Until then, every packet from the core is counted or within an outage of the record. distant_past means unknown.
  TimePoint accounted_time = distant_past;
  std::unique_ptr<NoticeReader> notices;
  ShardCounters counters{context, id, record};
  PositionReporter position_reporter{context, id};
  AddressQuarantine quarantine{context.store};
  // A diverted packet passes through `peer_receiver` to `packets`, and from there to its owner or to `peer_forwarder`.
  DownstreamQueue packets{context, counters};
  PeerReceiver peer_receiver{context, id, counters, packets};
  PeerForwarder peer_forwarder{context, id, counters, packets, peer_receiver};
};

}  // namespace stackbond
