#include "gateway/shard/role_placement.h"

#include "gateway/shard/standby_records.h"

namespace stackbond {
namespace {

// A standby that ranks above the holder gets the shard after it has been responsive for this long.
constexpr Duration return_delay = timing::resume_limit;
// A working standby has a stable core path within this time, and every gateway has offered.
constexpr Duration standby_trial_duration = timing::stall_timeout;
// A router may need 2 s for a new standby's route, which must then be stable. A holder with a working path can wait.
constexpr Duration planned_trial_duration = 2s + timing::progress_timeout + standby::response_timeout;

constexpr bool has_far_fewer_trunks(uint32_t count, uint32_t other_count) { return 3 * count < 2 * other_count; }

bool is_usable(const GatewayHealth& health) {
  return health.lasting_path_quality != PathQuality::none && !health.has_lost_ledger && !health.lacks_trunks;
}

// A holder whose trunks are silent or late too may be the one with the fault. Its commit could still apply, and would
// leave the shard without a standby to take it.
bool has_standby_failed(const PlacementInput& input) {
  return input.standby_silence >= standby::response_timeout && input.has_later_trunk_message &&
         (input.standby_silence >= standby::link_timeout ||
          (input.are_most_trunks_working && !input.holder.has_late_trunk));
}

StandbyFields review_standby(const PlacementInput& input, StandbyFields fields) {
  const auto remove_standby = [&](bool has_failed) {
    return StandbyFields{.failed_standby_id = has_failed ? fields.standby_id : GatewayId{},
                         .accepts_drained_standby = fields.accepts_drained_standby};
  };
  if (has_standby_failed(input)) return remove_standby(/*has_failed=*/input.gateway_count > 2);
  if (input.peer && input.peer->responsive_duration) {
    const GatewayHealth& health = input.peer->health;
    // If the holder's path fails now, the standby's routes are still there.
    if (health.is_drain_new && !input.holder.is_draining) return fields;
    fields.standby_fitness = rate_standby(health, input.holder);
    if (fields.standby_fitness == ledger::STANDBY_EXCLUDED) return remove_standby(fields.accepts_drained_standby);
  }
  return input.is_standby_outranked ? remove_standby(fields.standby_fitness == ledger::STANDBY_UNUSABLE) : fields;
}

StandbyFields fill_vacancy(const PlacementInput& input, StandbyFields fields) {
  if (!input.peer || !input.peer->responsive_duration || !input.peer->has_complete_replica) return fields;
  const PlacementPeer& peer = *input.peer;
  const ledger::StandbyFitness fitness = rate_standby(peer.health, input.holder);
  // A better gateway gets time for its offer.
  Duration delay = peer.is_first_choice && fitness == ledger::STANDBY_FIT ? 0s : standby::response_timeout;
  if (peer.id == fields.failed_standby_id || peer.was_outranked) delay = standby_trial_duration;
  if (fitness == ledger::STANDBY_EXCLUDED || input.record_age < delay) return fields;
  fields.standby_id = peer.id;
  fields.standby_fitness = fitness;
  return fields;
}

// Even a draining standby serves the shard better than a holder that has failed.
std::optional<HandoverReason> find_failure(const PlacementInput& input, const PlacementPeer& peer) {
  const GatewayHealth& holder = input.holder;
  const GatewayHealth& standby = peer.health;
  // A lossy link delays the grants too, and any other fault needs a current one to exclude a common cause.
  if (!peer.responsive_duration && !(holder.has_late_trunk && peer.has_recent_grant)) return std::nullopt;
  if (!input.has_lease && holder.has_lost_ledger) return HandoverReason::no_lease_and_no_ledger;
  const bool is_path_down = holder.path_quality == PathQuality::none;
  const bool has_trunks = standby.working_trunk_count > 0 || holder.working_trunk_count == 0;
  if (is_path_down && standby.has_stable_path() && has_trunks) return HandoverReason::core_path_down;
  if (has_far_fewer_trunks(holder.peak_trunk_count, standby.steady_trunk_count) &&
      (standby.has_stable_path() || is_path_down) && (!standby.is_held_down || holder.working_trunk_count == 0)) {
    return HandoverReason::trunks_silent_or_late;
  }
  return std::nullopt;
}

std::optional<HandoverReason> find_planned_move(const PlacementInput& input, const PlacementPeer& peer) {
  const GatewayHealth& holder = input.holder;
  const GatewayHealth& standby = peer.health;
  if (to_underlying(peer.id) != input.record.standby_id() || !peer.responsive_duration || standby.is_draining ||
      !holder.has_quorum || (!standby.has_stable_path() && holder.path_quality != PathQuality::none) ||
      has_far_fewer_trunks(standby.working_trunk_count, holder.working_trunk_count)) {
    return std::nullopt;
  }
  // Overload loses probes, and would follow the shard.
  const bool has_overload = holder.is_overloaded || standby.is_overloaded;
  if (holder.path_quality == PathQuality::degraded && standby.stable_path_quality == PathQuality::full &&
      !input.awaits_late_routers && !has_overload) {
    return HandoverReason::core_path_degraded;
  }
  if (holder.is_draining) {
    const bool must_wait = input.is_slow ? standby.is_overloaded : input.awaits_returns && !peer.outranks_holder;
    return must_wait ? std::nullopt : std::optional(HandoverReason::drain);
  }
  const bool is_return_due = peer.outranks_holder && *peer.responsive_duration >= return_delay &&
                             !standby.is_held_down && standby.stable_path_quality >= holder.path_quality &&
                             !has_far_fewer_trunks(standby.steady_trunk_count, holder.working_trunk_count);
  // A holder can be overloaded by the shards that it has taken from the standby.
  return is_return_due && !standby.is_overloaded ? std::optional(HandoverReason::placement) : std::nullopt;
}

}  // namespace

ledger::StandbyFitness rate_standby(const GatewayHealth& health, bool accepts_drained_standby) {
  if (health.is_draining) {
    const bool is_candidate = accepts_drained_standby && is_usable(health) && !health.is_suspected;
    return is_candidate ? ledger::STANDBY_DRAINED : ledger::STANDBY_EXCLUDED;
  }
  if (!is_usable(health)) return ledger::STANDBY_UNUSABLE;
  if (health.is_suspected) return ledger::STANDBY_SUSPECTED;
  return health.lasting_path_quality == PathQuality::full ? ledger::STANDBY_FIT : ledger::STANDBY_DEGRADED;
}

ledger::StandbyFitness rate_standby(const GatewayHealth& health, const GatewayHealth& holder) {
  GatewayHealth assessed = health;
  assessed.has_lost_ledger = health.has_lost_ledger && holder.has_steady_quorum;
  const Duration unstable_duration(health.unstable_path_duration);
  if ((holder.path_quality == PathQuality::none && unstable_duration >= standby_trial_duration) ||
      (holder.is_draining && unstable_duration >= planned_trial_duration)) {
    assessed.lasting_path_quality = PathQuality::none;
  }
  return rate_standby(assessed, accepts_drained_standby(holder));
}

bool accepts_drained_standby(const GatewayHealth& holder) {
  return holder.lasting_path_quality == PathQuality::none && !holder.is_draining;
}

StandbyFields StandbyFields::from_record(const ledger::ShardRecord& record) {
  return {static_cast<GatewayId>(record.standby_id()), record.standby_fitness(),
          static_cast<GatewayId>(record.failed_standby_id()), record.accepts_drained_standby(),
          record.needs_successor()};
}

void StandbyFields::write_to(ledger::ShardRecord& record) const {
  record.set_standby_id(to_underlying(standby_id));
  record.set_standby_fitness(standby_fitness);
  record.set_failed_standby_id(to_underlying(failed_standby_id));
  record.set_accepts_drained_standby(accepts_drained_standby);
  record.set_needs_successor(needs_successor);
}

Placement decide_placement(const PlacementInput& input) {
  Placement placement{StandbyFields::from_record(input.record)};
  StandbyFields& fields = placement.standby;
  const bool is_vacant = fields.standby_id == GatewayId{};
  // Without a quorum the commit would wait, and could remove a standby that has long returned.
  if (input.holder.has_quorum) {
    fields.accepts_drained_standby = accepts_drained_standby(input.holder) && input.gateway_count > 1;
    fields = is_vacant ? fill_vacancy(input, fields) : review_standby(input, fields);
    // It stays until the handover, or the standby would drain again.
    fields.needs_successor = input.holder.is_draining && !input.is_slow && input.gateway_count > 1 &&
                             (fields.standby_id == GatewayId{} || input.record.needs_successor());
  }
  if (!input.peer) return placement;
  const PlacementPeer& peer = *input.peer;
  if (peer.has_complete_replica && peer.health.has_quorum) {
    placement.handover = find_failure(input, peer);
    if (!placement.handover) placement.handover = find_planned_move(input, peer);
  }
  placement.rejects_peer =
      is_vacant && !placement.handover && rate_standby(peer.health, input.holder) == ledger::STANDBY_EXCLUDED;
  return placement;
}

}  // namespace stackbond
