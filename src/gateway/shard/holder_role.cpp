#include "gateway/shard/holder_role.h"

#include <absl/strings/str_replace.h>

namespace stackbond {
namespace {

// The longest waits of a planned handover: for the owners to suspend their trunks, and to resume them.
constexpr Duration planned_suspension_timeout = standby::lease_duration;
constexpr Duration resumption_timeout = standby::lease_duration;
// A handover stalls the shard until the successor's commit. It therefore starts only this soon after the successor has
// confirmed a test commit.
constexpr Duration max_confirmation_age = timing::silence_timeout;
// How long a draining holder without a standby waits for an offer.
constexpr Duration standby_search_timeout = 2 * standby::lease_duration;
// A stall that is long enough for the watchdog to withdraw the routes leaves at most this much of the lease.
constexpr Duration max_lease_after_route_withdrawal = 2 * timing::heartbeat_interval;
// A queue shrinks by this many packets per poll. More would overflow a full trunk's queues or the core port, and none
// would make every bundle wait for the slowest owner.
constexpr size_t max_release_count = 2048;
constexpr size_t min_release_count = max_release_count / 64;

}  // namespace

HolderRole::HolderRole(ShardState& shard, Incarnation tenure, GatewayId previous_holder_id, bool has_outage)
    : shard_(shard),
      context_(shard.context),
      tenure_(tenure),
      start_time_(context_.now),
      lease_(shard, tenure),
      outages_(shard, previous_holder_id, has_outage) {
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

bool HolderRole::is_outvoted() const {
  return is_isolated() && context_.directory.get_gateway_count() > 1 &&
         context_.health.measure_silence(start_time_) >= timing::silence_timeout &&
         !shard_.get_group_reach().reaches_quorum(Voters::from_record(shard_.record.get_record()).witness_ids);
}

bool HolderRole::is_isolated() const { return !context_.store.has_quorum() && may_be_replaced(); }

TimePoint HolderRole::poll() {
  if (link_) standby_grant_time_ = std::max(standby_grant_time_, link_->get_lease_start());
  if (link_ && (link_->is_closed() || context_.is_stopping ||
                context_.now - std::max(standby_grant_time_, link_->get_start_time()) > standby::link_timeout)) {
    close_link();
  }
  lease_.update();
  TimePoint deadline = std::min(release_queued_packets(), shard_.quarantine.poll(context_.now));
  outages_.update(!may_be_replaced() || context_.is_stopping);
  if (!is_suspending() && !context_.is_stopping) {
    // Its owners then stop answering their sites, which search for a side that has the ledger.
    if (is_outvoted()) context_.forwarder.close_terms(shard_.id);
    update_voters();
    if (granting_standby_id_ != shard_.record.get_standby_id() && is_isolated()) close_link();
    apply_placement(decide_placement(collect_placement_input()));
  }
  if (!is_suspending()) {
    // The commit of the standby goes first.
    if (!shard_.record.is_committing() && (!link_ || shard_.record.may_have_standby())) outages_.commit_outages();
    deadline = std::min(deadline, shard_.counters.get_store().poll(shard_.record.get_revision()));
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
    shard_.packets.drop_expired_packets(FlowSequencer::max_packet_age);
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
  const bool is_named = offer.gateway_id == shard_.record.get_standby_id();
  // Its silence lets the sender take the shard over.
  if (!is_named && is_isolated()) return;
  const StandbyOrder order = get_standby_order(offer.gateway_id, offer.health);
  const bool is_current = offer.tenure == tenure_ && !is_suspending();
  const bool is_vacant = !shard_.record.may_have_standby();
  const bool is_best =
      order.first != ledger::STANDBY_EXCLUDED &&
      (!link_ || link_->is_closed() || order <= get_standby_order(link_->get_standby_id(), link_->get_grant().health));
  if (is_current && (is_named || (is_vacant && is_best))) {
    close_link();
    if (std::exchange(granting_standby_id_, offer.gateway_id) != offer.gateway_id) standby_grant_time_ = distant_past;
    link_ = std::make_unique<StandbyLink>(shard_, stream_id, stream, offer);
    return;
  }
  // An overloaded holder copies its state to another gateway only if that is fitter, or will take the shard.
  const bool is_return = is_outranked_by(offer.gateway_id) && !offer.health.is_overloaded;
  const StandbyOrder named_order(
      shard_.record.get_record().standby_fitness(),
      context_.own_health.is_overloaded && !is_return ? 0 : shard_.get_standby_rank(shard_.record.get_standby_id()));
  if (is_current && shard_.record.get_standby_id() != GatewayId{} && order < named_order) {
    outranked_revision_ = shard_.record.get_revision();
    outranked_time_ = context_.now;
  }
  stream.send_message(standby::HolderRecords::encode_message(standby::Refusal{}));
}

StandbyOrder HolderRole::get_standby_order(GatewayId gateway_id, const GatewayHealth& health) const {
  return {rate_standby(health, context_.own_health), shard_.get_standby_rank(gateway_id)};
}

bool HolderRole::is_outranked_by(GatewayId gateway_id) const {
  const ShardDirectory& directory = context_.directory;
  return directory.get_rank(shard_.id, gateway_id) < directory.get_rank(shard_.id, shard_.get_self_id());
}

void HolderRole::close_link() {
  if (!link_) return;
  standby_grant_time_ = std::max(standby_grant_time_, link_->get_lease_start());
  std::exchange(link_, nullptr)->close();
}

bool HolderRole::has_responsive_standby() const {
  return link_ && !link_->is_closed() && context_.now - standby_grant_time_ < standby::response_timeout;
}

bool HolderRole::is_unreachable() const {
  return !link_ && context_.health.measure_trunk_absence() > standby::lease_duration &&
         context_.health.measure_silence(std::max(start_time_, standby_grant_time_)) > standby::lease_duration &&
         context_.directory.get_gateway_count() > 1;
}

PlacementInput HolderRole::collect_placement_input() const {
  const TimePoint now = context_.now;
  PlacementInput input{
      .record = shard_.record.get_record(),
      .record_age = now - shard_.change_time,
      .gateway_count = context_.directory.get_gateway_count(),
      .holder = context_.own_health,
      .has_lease = !may_be_replaced(),
      // Routers that are merely late get twice as long in each tenure, so the shard stops moving.
      .awaits_late_routers = context_.path.depends_on_forwarder() &&
                             now - start_time_ < context_.health.get_hold_down_duration_before(start_time_),
      .is_slow = context_.is_slow,
      .awaits_returns = context_.awaits_returns,
      .standby_silence = now - standby_grant_time_,
      .is_standby_outranked = outranked_revision_ == shard_.record.get_revision()};
  const bool is_vacant = shard_.record.get_standby_id() == GatewayId{};
  if (!is_vacant && input.standby_silence >= standby::response_timeout) {
    const Forwarder& forwarder = context_.forwarder;
    const Duration margin = standby::response_timeout / 2;
    input.has_later_trunk_message = forwarder.get_last_trunk_message_time() >= standby_grant_time_ + margin;
    input.are_most_trunks_working =
        2 * forwarder.count_trunks_silent_since(now - margin) <= forwarder.get_trunk_count() &&
        2 * size_t{context_.health.get_total_working_count()} >= forwarder.get_trunk_count();
  }
  if (!link_ || link_->is_closed()) return input;
  const GatewayId id = link_->get_standby_id();
  input.peer = {.id = id,
                .health = link_->get_grant().health,
                .has_complete_replica = link_->get_grant().has_complete_replica,
                .responsive_duration =
                    has_responsive_standby() ? std::optional(now - link_->get_responsive_time()) : std::nullopt,
                .has_recent_grant = now - link_->get_grant_time() < standby::response_timeout,
                .outranks_holder = is_outranked_by(id),
                .is_first_choice =
                    is_vacant && (link_->get_start_time() >= shard_.change_time || shard_.get_standby_rank(id) == 0),
                .was_outranked = link_->get_start_time() < outranked_time_};
  return input;
}

// The holder's own commit may never finish, so a failure does not wait for it. If it applies, the successor repeats its
// own. If the handover does not arrive, the lease ends.
void HolderRole::apply_placement(const Placement& placement) {
  ShardRecordCopy& record = shard_.record;
  const StandbyFields& fields = placement.standby;
  if (!record.is_committing() && fields != StandbyFields::from_record(record.get_record())) {
    if (fields.standby_id != record.get_standby_id()) {
      spdlog::info("changing the standby: shard_id={} standby_id={}", to_underlying(shard_.id),
                   to_underlying(fields.standby_id));
    }
    ledger::ShardRecord proposal = record.get_record();
    fields.write_to(proposal);
    commit_voters(std::move(proposal));
  } else if (placement.rejects_peer && !record.is_committing()) {
    close_link();
  }
  is_handover_due_ = placement.handover.has_value();
  if (!is_handover_due_ || is_awaiting_resumption()) return;
  if (!is_planned(*placement.handover) || prepare_planned_handover()) start_handover(*placement.handover);
}

bool HolderRole::prepare_planned_handover() {
  if (!shard_.packets.empty() || shard_.record.is_committing()) return false;
  if (context_.now - test_commit_time_ < timing::commit_timeout) {
    if (link_->get_grant().record_revision < static_cast<uint64_t>(shard_.record.get_revision())) return false;
    if (context_.now - link_->get_confirmation_time() < max_confirmation_age) return true;
  }
  test_commit_time_ = context_.now;
  shard_.record.commit_record(shard_.record.get_record());
  return false;
}

// After a failure the owners could not suspend in time, so their terms end.
void HolderRole::start_handover(HandoverReason reason) {
  spdlog::info("handing over a shard: shard_id={} standby_id={} reason=\"{}\"", to_underlying(shard_.id),
               to_underlying(link_->get_standby_id()),
               absl::StrReplaceAll(std::string(get_name(reason)), {{"_", " "}}));
  if (reason == HandoverReason::trunks_silent_or_late ||
      (reason == HandoverReason::core_path_degraded && context_.path.depends_on_forwarder())) {
    context_.health.start_hold_down();
  }
  handover_reason_ = reason;
  context_.forwarder.suspend_shard(shard_.id, context_.now, is_planned(reason) ? planned_suspension_timeout : 0s);
}

bool HolderRole::is_suspended() const { return is_suspending() && context_.forwarder.is_suspended(shard_.id); }

bool HolderRole::expects_handover() const {
  const bool has_candidate = link_ && !link_->get_grant().health.is_draining;
  const bool may_get_offer =
      context_.directory.get_gateway_count() > 1 &&
      context_.now - std::max(shard_.change_time, context_.drain_start_time) < standby_search_timeout;
  return is_suspending() || has_candidate || may_get_offer;
}

bool HolderRole::is_blocked_by_ledger() const {
  if (is_suspending() || !has_responsive_standby()) return false;
  const GatewayHealth& standby = link_->get_grant().health;
  return !standby.is_draining && !standby.has_quorum;
}

}  // namespace stackbond
