#include "gateway/shard/holder_role.h"

namespace stackbond {
namespace {

constexpr Duration standby_link_timeout = 2 * standby::lease_duration;
// The longest waits of a planned handover: for the owners to suspend their trunks, and to resume them.
constexpr Duration planned_suspension_timeout = standby::lease_duration;
constexpr Duration resumption_timeout = standby::lease_duration;
// A handover stalls the shard until the successor's commit. It therefore starts only this soon after a commit that has
// applied and that the successor has read.
constexpr Duration max_test_commit_age = timing::silence_timeout;
// A grant that shows the same fault of the trunks at the standby arrives within this time.
constexpr Duration trunk_comparison_time = 3 * standby::heartbeat_interval;
// A standby that ranks above the holder gets the shard after it has been responsive and healthy for this long.
constexpr Duration return_delay = timing::resume_limit;
// How long a draining holder without a standby waits for an offer.
constexpr Duration standby_search_timeout = 2 * standby::lease_duration;
// A standby that was removed for its silence ranks last for this long.
constexpr Duration standby_penalty_duration = 2 * return_delay;
// A working standby reports a stable core path and a ledger quorum within this time.
constexpr Duration standby_trial_duration = timing::stall_timeout;
// A router may need 2 s for a new standby's route, which must then be stable. A holder with a working path can wait.
constexpr Duration planned_path_trial_duration = 2s + timing::progress_timeout + standby::response_timeout;
// A stall that is long enough for the watchdog to withdraw the routes leaves at most this much of the lease.
constexpr Duration max_lease_after_route_withdrawal = 2 * timing::heartbeat_interval;
// A queue shrinks by this many packets per poll. More would overflow a full trunk's queues or the core port, and none
// would make every bundle wait for the slowest owner.
constexpr size_t max_release_count = 2048;
constexpr size_t min_release_count = max_release_count / 64;

constexpr bool has_far_fewer_trunks(uint32_t count, uint32_t other_count) { return 3 * count < 2 * other_count; }

}  // namespace

HolderRole::HolderRole(ShardState& shard, Incarnation tenure, GatewayId previous_holder_id, bool has_outage)
    : shard_(shard),
      context_(shard.context),
      tenure_(tenure),
      start_time_(context_.now),
      lease_(shard, tenure),
      outages_(shard, previous_holder_id, has_outage),
      adequate_trunks_time_(context_.now) {
  shard.replicated_tenure = tenure;
  context_.forwarder.open_shard(shard.id, context_.now);
}

// The first grants may arrive after the start.
bool HolderRole::may_be_replaced() const {
  return context_.is_stopping || context_.now >= std::max(get_lease_deadline(), start_time_ + standby::lease_duration);
}

// The standby may have queued packets during a stall of this thread. Only a later grant makes it drop them.
bool HolderRole::may_forward_downstream() const {
  const TimePoint stall_end_time = context_.health.get_stall_end_time();
  const bool is_lease_stale =
      stall_end_time > start_time_ && get_lease_deadline() <= stall_end_time + max_lease_after_route_withdrawal;
  return !may_be_replaced() && (!is_lease_stale || has_standby_grant());
}

void HolderRole::update_voters() {
  const TimePoint now = context_.now;
  if (now < next_voter_check_time_ || shard_.record.is_committing() || !context_.store.has_quorum()) return;
  next_voter_check_time_ = now + standby::heartbeat_interval;
  if (context_.health.measure_silence(start_time_) < timing::silence_timeout) return;
  // Such a holder asks no witness for a lease, and the ledger's vote would only delay its successor.
  if (is_unreachable() || context_.witnesses.lacks_primary_key()) return;
  const std::optional<Voters> voters = lease_.plan_voters();
  if (!voters) return;
  ledger::ShardRecord record = shard_.record.get_record();
  voters->write_to(record);
  commit_voters(std::move(record));
}

// Packets that were accepted under the present voters must leave before other voters can end the lease.
void HolderRole::commit_voters(ledger::ShardRecord record) {
  context_.forwarder.set_lease_deadline(shard_.id, get_lease_deadline());
  context_.forwarder.poll(context_.now);
  record.clear_earlier_leases();
  record.clear_stopped_gateway_ids();
  shard_.record.commit_record(record);
}

bool HolderRole::has_standby_grant() const {
  return has_responsive_standby() && granting_standby_id_ == shard_.record.get_standby_id();
}

bool HolderRole::is_isolated() const { return !context_.store.has_quorum() && may_be_replaced(); }

TimePoint HolderRole::poll() {
  if (link_) standby_grant_time_ = std::max(standby_grant_time_, link_->get_lease_start());
  if (link_ && (link_->is_closed() ||
                context_.now - std::max(standby_grant_time_, link_->get_start_time()) > standby_link_timeout)) {
    close_link();
  }
  lease_.update();
  TimePoint deadline = std::min(release_queued_packets(), shard_.quarantine.poll(context_.now));
  outages_.update(!may_be_replaced() || context_.is_stopping);
  if (!is_suspending()) {
    compare_trunks();
    update_voters();
    update_standby();
    // The commit of the standby goes first.
    if (!shard_.record.is_committing() && (!link_ || shard_.record.may_have_standby())) outages_.commit_outages();
    deadline = std::min(deadline, shard_.counters.get_store().poll(shard_.record.get_revision()));
    if (const char* reason = detect_failure()) {
      start_handover(reason, 0s);
    } else if (prepare_planned_handover()) {
      const char* const planned_reason = context_.is_draining ? "drain" : "placement";
      const bool is_degraded = has_standby_with_better_path();
      if (is_degraded && context_.path.depends_on_forwarder()) context_.health.start_hold_down();
      start_handover(is_degraded ? "core path degraded" : planned_reason, planned_suspension_timeout);
    }
  }
  lease_.update();
  context_.forwarder.set_lease_deadline(shard_.id, get_lease_deadline());
  return link_ ? std::min(deadline, link_->poll()) : deadline;
}

bool HolderRole::is_awaiting_resumption() const {
  return context_.now < start_time_ + resumption_timeout && context_.forwarder.has_unresumed_trunk(shard_.id);
}

TimePoint HolderRole::release_queued_packets() {
  if (is_awaiting_resumption()) return start_time_ + resumption_timeout;
  if (shard_.packets.empty()) return no_deadline;
  // A successor may have older packets of the same flows, and an owner may not have read its takeover.
  if (!may_forward_downstream() && !context_.is_stopping) {
    shard_.packets.drop_packets_before(context_.now - FlowSequencer::max_packet_age);
    return no_deadline;
  }
  const bool is_behind = context_.core_lag > 0s || context_.forwarder.has_full_trunk();
  shard_.packets.release_packets(is_behind ? min_release_count : max_release_count);
  return shard_.packets.empty() ? no_deadline : context_.now + 1us;
}

bool HolderRole::must_queue_packets() const {
  return !shard_.packets.empty() || is_awaiting_resumption() || !may_forward_downstream();
}

void HolderRole::handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer) {
  const GatewayId standby_id = shard_.record.get_standby_id();
  const size_t rank = get_standby_rank(offer.gateway_id, offer.path_quality);
  const bool is_current = offer.tenure == tenure_ && !is_suspending();
  // Its silence lets the sender take the shard over.
  if (offer.gateway_id != standby_id && is_isolated()) return;
  const bool is_vacant = !shard_.record.may_have_standby();
  const bool is_best = !link_ || link_->is_closed() || rank <= get_standby_rank(link_->get_standby_id());
  if (is_current && (offer.gateway_id == standby_id || (is_vacant && is_best))) {
    close_link();
    if (std::exchange(granting_standby_id_, offer.gateway_id) != offer.gateway_id) standby_grant_time_ = distant_past;
    link_ = std::make_unique<StandbyLink>(shard_, stream_id, stream, offer.gateway_id);
    return;
  }
  if (is_current && !is_vacant && rank < get_standby_rank(standby_id))
    outranked_revision_ = shard_.record.get_revision();
  stream.send_message(standby::HolderRecords::encode_message(standby::Refusal{}));
}

size_t HolderRole::get_standby_rank(GatewayId gateway_id) const {
  if (!link_ || link_->get_standby_id() != gateway_id) return get_standby_rank(gateway_id, PathQuality::full);
  return needs_other_standby() ? SIZE_MAX : get_standby_rank(gateway_id, link_->get_grant().lasting_path_quality);
}

size_t HolderRole::get_standby_rank(GatewayId gateway_id, PathQuality path_quality) const {
  if (path_quality == PathQuality::none) return SIZE_MAX;
  const size_t gateway_count = context_.directory.get_gateway_count();
  const bool is_suspected =
      gateway_id == removed_standby_id_ && context_.now < removal_time_ + standby_penalty_duration;
  if (is_suspected) return 2 * gateway_count;
  return shard_.get_standby_rank(gateway_id) + (path_quality == PathQuality::full ? 0 : gateway_count);
}

void HolderRole::close_link() {
  if (!link_) return;
  standby_grant_time_ = std::max(standby_grant_time_, link_->get_lease_start());
  std::exchange(link_, nullptr)->close();
}

// A stopping gateway has left packets uncounted, so it must not hand over its accounts as exact.
bool HolderRole::has_responsive_standby() const {
  return link_ && !link_->is_closed() && !context_.is_stopping &&
         context_.now - standby_grant_time_ < standby::response_timeout;
}

bool HolderRole::has_working_standby() const { return has_responsive_standby() && !link_->get_grant().is_draining; }

bool HolderRole::needs_other_standby() const {
  const Duration duration = context_.health.measure_silence(capable_standby_time_);
  if (context_.path.is_down() || (link_ && !link_->get_grant().has_quorum)) return duration >= standby_trial_duration;
  return context_.is_draining && duration >= planned_path_trial_duration;
}

// Only as the standby does a drained gateway have a probe address, which shows whether it has a core path.
bool HolderRole::accepts_draining_standby() const {
  return context_.path.get_lasting_quality() == PathQuality::none && !context_.is_draining &&
         context_.now >= next_trial_time_ && context_.directory.get_gateway_count() > 1;
}

bool HolderRole::is_unreachable() const {
  const ServiceHealth& health = context_.health;
  if (link_ || shard_.record.may_have_standby()) return false;
  return health.measure_trunk_absence() > timing::stall_timeout &&
         health.measure_silence(std::max(start_time_, standby_grant_time_)) > standby::lease_duration &&
         context_.store.has_quorum() && context_.directory.get_gateway_count() > 1;
}

void HolderRole::update_standby() {
  if (has_working_standby()) working_standby_time_ = context_.now;
  if (!link_ || link_->get_standby_id() != shard_.record.get_standby_id() || !context_.store.has_quorum() ||
      (link_->get_grant().has_stable_path() && link_->get_grant().has_quorum)) {
    capable_standby_time_ = context_.now;
  }
  if (granting_standby_id_ != shard_.record.get_standby_id() && is_isolated()) close_link();
  if (shard_.record.is_committing()) return;
  const bool has_standby = shard_.record.may_have_standby();
  if (!has_standby && link_ && link_->get_grant().is_draining && !accepts_draining_standby()) return close_link();
  if (!(has_standby ? should_remove_standby() : should_add_standby())) return record_standby_fitness();
  if (has_standby) record_standby_removal();
  ledger::ShardRecord record = shard_.record.get_record();
  record.set_standby_id(has_standby ? 0 : to_underlying(link_->get_standby_id()));
  record.clear_is_standby_unfit();
  spdlog::info("changing the standby: shard_id={} standby_id={}", to_underlying(shard_.id), record.standby_id());
  commit_voters(std::move(record));
}

void HolderRole::record_standby_removal() {
  if (needs_other_standby()) {
    next_trial_time_ = context_.now + standby_trial_duration;
  } else if (has_responsive_standby() || context_.directory.get_gateway_count() <= 2) {
    return;
  }
  removed_standby_id_ = shard_.record.get_standby_id();
  removal_time_ = context_.now;
}

void HolderRole::record_standby_fitness() {
  const bool is_vacant = !shard_.record.may_have_standby();
  if (!(is_vacant || has_responsive_standby()) || !context_.store.has_quorum()) return;
  const bool is_unfit = is_vacant
                            ? accepts_draining_standby()
                            : needs_other_standby() || (link_->get_grant().lasting_path_quality < PathQuality::full &&
                                                        context_.path.get_stable_quality() > PathQuality::none);
  if (is_unfit == shard_.record.get_record().is_standby_unfit()) return;
  ledger::ShardRecord record = shard_.record.get_record();
  record.set_is_standby_unfit(is_unfit);
  shard_.record.commit_record(record);
}

bool HolderRole::should_remove_standby() const {
  if (has_responsive_standby() && link_->get_grant().is_draining && !context_.is_draining &&
      context_.now < working_standby_time_ + standby::lease_duration)
    return false;
  if (outranked_revision_ == shard_.record.get_revision()) return true;
  if (link_ && link_->get_grant().is_draining && (!accepts_draining_standby() || needs_other_standby())) return true;
  // A broken connection alone is no reason: the standby connects again within response_timeout.
  const Duration silence = context_.now - standby_grant_time_;
  if (silence < standby::response_timeout) return false;
  // The commit would wait for the ledger, and could remove a standby that has long returned.
  if (!context_.store.has_quorum()) return false;
  // A holder whose trunks are silent or late too may be the one with the fault. Its commit could still apply, and
  // would leave the shard without a standby to take it.
  const Forwarder& forwarder = context_.forwarder;
  if (forwarder.get_last_trunk_message_time() < standby_grant_time_ + standby::response_timeout / 2) return false;
  const size_t silent_count = forwarder.count_trunks_silent_since(context_.now - standby::response_timeout / 2);
  return silence >= standby_link_timeout ||
         (2 * silent_count <= forwarder.get_trunk_count() &&
          2 * size_t{context_.health.get_working_trunk_count()} >= forwarder.get_trunk_count());
}

bool HolderRole::should_add_standby() const {
  if (!has_responsive_standby() || !link_->get_grant().has_complete_replica || !context_.store.has_quorum())
    return false;
  if (link_->get_standby_id() == removed_standby_id_ && context_.now < next_trial_time_) return false;
  // A standby that has just been removed leaves a better one time for its offer.
  return link_->get_start_time() >= shard_.change_time ||
         context_.now - shard_.change_time >= standby::response_timeout ||
         get_standby_rank(link_->get_standby_id()) == 0;
}

bool HolderRole::has_ready_successor() const {
  return link_ && !link_->is_closed() && !is_awaiting_resumption() && !context_.is_stopping &&
         link_->get_grant().has_quorum && link_->get_grant().has_complete_replica;
}

void HolderRole::compare_trunks() {
  const uint32_t own_count = context_.health.get_working_trunk_count();
  const standby::Grant standby = link_ ? link_->get_grant() : standby::Grant();
  if (!has_far_fewer_trunks(own_count, standby.steady_trunk_count)) adequate_trunks_time_ = context_.now;
  if (has_far_fewer_trunks(standby.working_trunk_count, own_count)) poor_standby_trunks_time_ = context_.now;
}

// The holder's own commit may never finish. If it applies, the successor repeats its own. If the handover does not
// arrive, the lease ends. Even a draining standby serves the shard better than a holder that has failed.
const char* HolderRole::detect_failure() {
  ServiceHealth& health = context_.health;
  // A lossy link delays the grants too, and any other fault needs a current one to exclude a common cause.
  if (!has_ready_successor() || !(has_responsive_standby() || health.has_late_trunk())) return nullptr;
  const standby::Grant& standby = link_->get_grant();
  if (may_be_replaced() && health.has_lost_ledger()) return "no lease and no ledger";
  const bool has_trunks = standby.working_trunk_count > 0 || health.get_working_trunk_count() == 0;
  if (context_.path.is_down() && standby.has_stable_path() && has_trunks) return "core path down";
  const bool has_path = standby.has_stable_path() || context_.path.is_down();
  const Duration duration = context_.now - std::max(adequate_trunks_time_, health.get_stall_end_time());
  if (!has_path || duration < trunk_comparison_time || (standby.is_held_down && health.get_working_trunk_count() > 0)) {
    return nullptr;
  }
  health.start_hold_down();
  return "trunks silent or late";
}

// Routers that are merely late get twice as long in each tenure, so the shard stops moving.
bool HolderRole::has_standby_with_better_path() const {
  if (context_.path.depends_on_forwarder() &&
      context_.now - start_time_ < context_.health.get_hold_down_duration_before(start_time_))
    return false;
  return context_.path.get_quality() == PathQuality::degraded &&
         link_->get_grant().stable_path_quality == PathQuality::full;
}

bool HolderRole::prepare_planned_handover() {
  if (!has_ready_successor() || !has_working_standby() || link_->get_standby_id() != shard_.record.get_standby_id() ||
      !shard_.packets.empty() || shard_.record.is_committing() || !context_.store.has_quorum()) {
    return false;
  }
  const standby::Grant& standby = link_->get_grant();
  if (!standby.has_stable_path() && !context_.path.is_down()) return false;
  if (poor_standby_trunks_time_ == context_.now) return false;
  const ShardDirectory& directory = context_.directory;
  const bool is_return_due =
      !standby.is_held_down && standby.stable_path_quality >= context_.path.get_quality() &&
      context_.now - std::max(link_->get_responsive_time(), poor_standby_trunks_time_) >= return_delay &&
      directory.get_rank(shard_.id, link_->get_standby_id()) < directory.get_rank(shard_.id, shard_.get_self_id());
  if (!context_.is_draining && !is_return_due && !has_standby_with_better_path()) return false;
  if (context_.now - test_commit_time_ < max_test_commit_age) {
    return standby.record_revision >= static_cast<uint64_t>(shard_.record.get_revision());
  }
  test_commit_time_ = context_.now;
  shard_.record.commit_record(shard_.record.get_record());
  return false;
}

// After a failure the owners could not suspend in time, so their terms end.
void HolderRole::start_handover(const char* reason, Duration suspension_timeout) {
  spdlog::info("handing over a shard: shard_id={} standby_id={} reason=\"{}\"", to_underlying(shard_.id),
               to_underlying(link_->get_standby_id()), reason);
  is_suspending_ = true;
  context_.forwarder.suspend_shard(shard_.id, context_.now, suspension_timeout);
}

bool HolderRole::is_suspended() const { return is_suspending() && context_.forwarder.is_suspended(shard_.id); }

bool HolderRole::expects_handover() const {
  const bool has_candidate = link_ && !link_->get_grant().is_draining;
  const bool may_get_offer =
      context_.directory.get_gateway_count() > 1 &&
      context_.now - std::max(shard_.change_time, context_.drain_start_time) < standby_search_timeout;
  return is_suspending() || has_candidate || may_get_offer;
}

bool HolderRole::is_blocked_by_ledger() const {
  return !is_suspending() && has_working_standby() && !link_->get_grant().has_quorum;
}

}  // namespace stackbond
