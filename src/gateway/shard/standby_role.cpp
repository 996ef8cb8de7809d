#include "gateway/shard/standby_role.h"

#include "ledger/shard_notice.h"

namespace stackbond {
namespace {

// A restarted holder goes before a standby that has no replica either.
constexpr Duration delay_without_replica = 2 * standby::lease_duration;
// Lets a standby that was itself stalled read the heartbeats that wait for it.
constexpr Duration stall_recovery_time = 3 * standby::heartbeat_interval;
constexpr Duration offer_retry_delay = 2 * standby::heartbeat_interval;

}  // namespace

TimePoint StandbyRole::poll() {
  const TimePoint now = shard_.context.now;
  if (shard_.is_named_standby()) shard_.start_reading_notices();
  TimePoint deadline = link_ ? link_->poll() : no_deadline;
  if (link_ && link_->is_closed() && !link_->is_handed_over()) {
    link_.reset();
    retry_time_ = now + offer_retry_delay;
  }
  if (!link_ && now >= get_offer_time() && !shard_.is_refused_without_ledger()) {
    const std::optional<SocketAddress> address = SocketAddress::parse(shard_.record.get_record().trunk_address());
    if (address) link_ = std::make_unique<HolderLink>(shard_, *address);
    retry_time_ = now + offer_retry_delay;
  }
  if (!link_) deadline = get_offer_time();
  probe_ledger();
  return has_reached_ledger_ ? std::min(deadline, get_takeover_time()) : deadline;
}

TimePoint StandbyRole::get_offer_time() const {
  if (shard_.is_named_standby()) return retry_time_;
  return std::max(retry_time_, shard_.get_offer_time());
}

// A standby that is itself cut off must not stop replicating for a commit that cannot apply yet.
void StandbyRole::probe_ledger() {
  const ShardContext& context = shard_.context;
  const Duration silence = context.now - std::max(shard_.last_grant_time, context.health.get_stall_end_time());
  if (get_takeover_time() == no_deadline || silence < standby::response_timeout) {
    ledger_probe_.reset();
    has_reached_ledger_ = false;
  } else if (!ledger_probe_) {
    ledger_probe_.emplace(context.store, make_notice_barrier_key(shard_.id),
                          [this](const WatchUpdate& /*update*/) { has_reached_ledger_ = true; });
  }
}

// The commit overlaps with the rest of the lease, for which AcquiringRole waits. If the ledger votes, that wait begins
// only with the commit.
TimePoint StandbyRole::get_takeover_time() const {
  const ShardContext& context = shard_.context;
  if (!shard_.record.get_record().is_takeover_allowed() || !context.store.has_quorum()) return no_deadline;
  // A holder that is silent here may be serving on the other side of a partition.
  if (context.path.has_lost_uplink()) return no_deadline;
  TimePoint silence_start = shard_.holder_silence_time;
  if (silence_start != no_deadline) {
    // The servers report a silence late by this time, which a standby needs to go first.
    if (shard_.record.get_standby_id() == GatewayId{}) silence_start -= timing::silence_timeout;
    silence_start =
        std::max({silence_start + shard_.get_drain_delay(), shard_.last_grant_time, shard_.last_refusal_time}) +
        static_cast<int>(shard_.own_standby_rank) * offer_retry_delay;
  }
  if (shard_.is_named_standby()) {
    silence_start = std::min(
        silence_start, shard_.last_grant_time + (shard_.replicated_tenure == tenure_ ? 0s : delay_without_replica));
  }
  if (silence_start == no_deadline) return no_deadline;
  const bool is_ledger_voter = shard_.record.get_record().lease_fallback() == ledger::FALLBACK_LEDGER;
  return std::max(silence_start + (is_ledger_voter ? timing::progress_timeout : standby::lease_duration),
                  context.health.get_stall_end_time() + stall_recovery_time);
}

// Without the votes, the commit would stop a holder that may be working, and its successor could not start.
bool StandbyRole::is_takeover_due() const {
  return has_reached_ledger_ && shard_.context.now >= get_takeover_time() && !shard_.record.is_committing() &&
         !shard_.context.is_stopping &&
         can_take_over(Voters::from_record(shard_.record.get_record()), shard_.get_group_reach());
}

bool StandbyRole::is_obsolete() const {
  return shard_.record.get_tenure() != tenure_ || (!link_ && get_offer_time() == no_deadline);
}

}  // namespace stackbond
