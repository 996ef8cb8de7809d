#include "gateway/holder_role.h"

namespace stackbond {
namespace {

constexpr Duration standby_link_timeout = 2 * standby::lease_duration;
// The longest waits of a planned handover: for the owners to suspend their trunks, and to resume them.
constexpr Duration planned_suspension_timeout = standby::lease_duration;
constexpr Duration resumption_timeout = standby::lease_duration;
// A handover stalls the shard until the successor's commit. It therefore starts only this soon after a commit that has
// applied and that the successor has read.
constexpr Duration max_test_commit_age = timing::silence_timeout;
// Gives the servers time to connect before a new holder counts as cut off from them.
constexpr Duration server_connection_time = timing::resume_limit / 2;
// A standby that ranks above the holder gets the shard after it has been responsive for this long.
constexpr Duration return_delay = timing::resume_limit;
// How long a draining holder without a standby waits for an offer.
constexpr Duration standby_search_timeout = 2 * standby::lease_duration;
// An outage of a shard without traffic counts as ended this long after the takeover.
constexpr Duration max_route_delay = timing::stall_timeout;
constexpr int max_outage_count = 8;
// Lets the trunks drain between two releases.
constexpr size_t max_release_count = 2048;

}  // namespace

HolderRole::HolderRole(ShardState& shard, Incarnation tenure, std::unique_ptr<HolderLink> predecessor,
                       std::optional<ledger::ShardOutage> outage)
    : shard_(shard),
      context_(shard.context),
      tenure_(tenure),
      start_time_(context_.now),
      predecessor_(std::move(predecessor)),
      outage_(std::move(outage)) {
  shard.replicated_tenure = tenure;
  context_.forwarder.open_shard(shard.id, context_.now);
}

TimePoint HolderRole::get_lease_deadline() const {
  if (shard_.record.get_tenure() != tenure_ || context_.is_stopping) return distant_past;
  return shard_.record.may_have_standby() ? lease_start_ + standby::lease_duration : no_deadline;
}

TimePoint HolderRole::poll() {
  if (link_) lease_start_ = std::max(lease_start_, link_->get_lease_start());
  if (link_ &&
      (link_->is_closed() || context_.now - std::max(lease_start_, link_->get_start_time()) > standby_link_timeout)) {
    close_link();
  }
  shard_.reporter.apply_dropped_counts();
  TimePoint deadline = std::min(release_queued_packets(), shard_.quarantine.poll(context_.now));
  if (!is_suspending()) {
    update_standby();
    record_outage();
    deadline =
        std::min(deadline, shard_.accounts.poll(shard_.replicator, shard_.record.get_revision(), context_.is_stopping));
    if (const char* reason = detect_failure()) {
      start_handover(reason, 0s);
    } else if (prepare_planned_handover()) {
      start_handover(context_.is_draining ? "drain" : "placement", planned_suspension_timeout);
    }
  }
  context_.forwarder.set_lease_deadline(shard_.id, get_lease_deadline());
  return std::min({deadline, suspension_deadline_, link_ ? link_->poll() : no_deadline});
}

TimePoint HolderRole::release_queued_packets() {
  const TimePoint deadline = predecessor_ ? predecessor_->poll() : no_deadline;
  if (context_.forwarder.has_unresumed_trunk(shard_.id) && context_.now < start_time_ + resumption_timeout) {
    return std::min(deadline, start_time_ + resumption_timeout);
  }
  if (predecessor_ && predecessor_->is_closed()) {
    // The previous holder has failed with an unknown number of packets.
    if (!predecessor_->is_forwarding_finished()) shard_.replicator.record_failover();
    predecessor_.reset();
  }
  shard_.forwarded_packets.release_packets(max_release_count);
  if (!shard_.forwarded_packets.empty()) return context_.now + 1us;
  if (predecessor_ && !predecessor_->is_forwarding_finished()) return deadline;
  shard_.core_packets.release_packets(max_release_count);
  return shard_.core_packets.empty() ? no_deadline : context_.now + 1us;
}

// The first packet ends an outage, so it too passes the queue.
bool HolderRole::has_queued_packets() const {
  return predecessor_ || !shard_.forwarded_packets.empty() || !shard_.core_packets.empty() ||
         (outage_ && outage_->end_unix_ms() == 0);
}

void HolderRole::record_outage() {
  if (!outage_) return;
  if (outage_->end_unix_ms() == 0) {
    const TimePoint end_time = std::min(shard_.first_packet_time, start_time_ + max_route_delay);
    if (context_.now < end_time) return;
    outage_->set_end_unix_ms(context_.options.convert_to_unix_ms(end_time));
  }
  // The commit of the standby goes first.
  if (shard_.record.is_committing() || (link_ && !shard_.record.may_have_standby())) return;
  ledger::ShardRecord record = shard_.record.get_record();
  auto& outages = *record.mutable_outages();
  if (!outages.empty() && outages.rbegin()->end_unix_ms() == outage_->end_unix_ms()) return outage_.reset();
  if (!context_.store.has_quorum()) return;
  if (outages.size() >= max_outage_count) outages.erase(outages.begin());
  *outages.Add() = *outage_;
  shard_.record.commit_record(record);
}

void HolderRole::handle_offer(StreamId stream_id, SecureStream& stream, const standby::Offer& offer) {
  const GatewayId standby_id = shard_.record.get_standby_id();
  const size_t rank = shard_.get_standby_rank(offer.gateway_id);
  const bool is_current = offer.tenure == tenure_ && !is_suspending();
  const bool is_vacant = !shard_.record.may_have_standby();
  const bool is_best = !link_ || link_->is_closed() || rank <= shard_.get_standby_rank(link_->get_standby_id());
  if (is_current && (offer.gateway_id == standby_id || (is_vacant && is_best))) {
    close_link();
    if (is_vacant) lease_start_ = distant_past;
    link_ = std::make_unique<StandbyLink>(shard_, stream_id, stream, offer.gateway_id);
    return;
  }
  if (is_current && !is_vacant && !shard_.record.is_committing() && rank < shard_.get_standby_rank(standby_id)) {
    ledger::ShardRecord record = shard_.record.get_record();
    record.clear_standby_id();
    shard_.record.commit_record(record);
  }
  stream.send_message(standby::encode_message<standby::HolderRecords>(standby::Refusal{}));
}

void HolderRole::close_link() {
  if (!link_) return;
  lease_start_ = std::max(lease_start_, link_->get_lease_start());
  std::exchange(link_, nullptr)->close();
}

// A stopping gateway has left packets uncounted, so it must not hand over its accounts as exact.
bool HolderRole::has_responsive_standby() const {
  return link_ && !link_->is_closed() && !context_.is_stopping &&
         context_.now - lease_start_ < standby::response_timeout;
}

bool HolderRole::has_working_standby() const { return has_responsive_standby() && !link_->get_grant().is_draining; }

void HolderRole::update_standby() {
  if (shard_.record.is_committing()) return;
  const bool has_standby = shard_.record.may_have_standby();
  if (!has_standby && link_ && link_->get_grant().is_draining) return close_link();
  if (!(has_standby ? should_remove_standby() : should_add_standby())) return;
  ledger::ShardRecord record = shard_.record.get_record();
  record.set_standby_id(has_standby ? 0 : to_underlying(link_->get_standby_id()));
  spdlog::info("changing the standby: shard_id={} standby_id={}", to_underlying(shard_.id), record.standby_id());
  // Packets that were accepted without a deadline must leave before a standby can take over.
  if (!has_standby) context_.forwarder.poll(context_.now);
  shard_.record.commit_record(record);
}

bool HolderRole::should_remove_standby() const {
  if (link_ && link_->get_grant().is_draining) return true;
  // A broken connection alone is no reason: the standby connects again within response_timeout.
  const Duration silence = context_.now - lease_start_;
  if (silence < standby::response_timeout) return false;
  // A holder whose trunks are silent or late too may be the one with the fault. Its commit could still apply, and
  // would leave the shard without a standby to take it.
  if (context_.health.has_late_trunks() && silence < standby_link_timeout) return false;
  return context_.forwarder.get_last_trunk_message_time() >= lease_start_ + standby::response_timeout / 2;
}

bool HolderRole::should_add_standby() const {
  // Without a quorum the commit would wait, and the shard would depend on the lease meanwhile.
  if (!has_working_standby() || !link_->get_grant().has_complete_replica || !context_.store.has_quorum()) return false;
  // A standby that has just been removed leaves a better one time for its offer.
  return link_->get_start_time() >= shard_.change_time ||
         context_.now - shard_.change_time >= standby::response_timeout ||
         shard_.get_standby_rank(link_->get_standby_id()) == 0;
}

bool HolderRole::has_ready_successor() const {
  return !predecessor_ && has_responsive_standby() && link_->get_standby_id() == shard_.record.get_standby_id() &&
         link_->get_grant().has_quorum && link_->get_grant().has_complete_replica;
}

// The holder's own commit may never finish. If it applies, the successor repeats its own. Even a draining standby
// serves the shard better than a holder that has failed.
const char* HolderRole::detect_failure() {
  if (!has_ready_successor()) return nullptr;
  ServiceHealth& health = context_.health;
  const standby::Grant& standby = link_->get_grant();
  if (health.is_path_down()) return standby.has_stable_path && standby.may_reach_servers ? "core path down" : nullptr;
  const char* reason = nullptr;
  if (health.has_lost_servers() && context_.now - start_time_ > server_connection_time) {
    // The standby's report of a quorum may be as old as the holder's loss of it.
    if (standby.may_reach_servers || health.has_lost_ledger()) reason = "trunks silent";
  } else if (health.has_late_trunks() && standby.may_reach_servers && standby.has_stable_path && !standby.is_degraded) {
    reason = "trunks late";
  }
  if (reason != nullptr) health.start_hold_down();
  return reason;
}

bool HolderRole::prepare_planned_handover() {
  if (!has_ready_successor() || !has_working_standby() || has_queued_packets() || shard_.record.is_committing() ||
      !context_.store.has_quorum()) {
    return false;
  }
  const standby::Grant& standby = link_->get_grant();
  if (!standby.has_stable_path && !context_.health.is_path_down()) return false;
  const ShardDirectory& directory = context_.directory;
  const bool is_return_due =
      context_.now - link_->get_responsive_time() >= return_delay && !standby.is_degraded &&
      directory.get_rank(shard_.id, link_->get_standby_id()) < directory.get_rank(shard_.id, shard_.get_self_id());
  if (!context_.is_draining && !is_return_due) return false;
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
  suspension_deadline_ = context_.now + suspension_timeout;
  if (suspension_timeout > 0s) context_.forwarder.suspend_shard(shard_.id, context_.now);
}

bool HolderRole::is_suspended() const {
  return is_suspending() && (context_.now >= suspension_deadline_ || context_.forwarder.is_suspended(shard_.id));
}

bool HolderRole::expects_handover() const {
  const bool has_candidate = link_ && !link_->get_grant().is_draining;
  const bool may_get_offer =
      context_.directory.get_gateway_count() > 1 &&
      context_.now - std::max(shard_.change_time, context_.drain_start_time) < standby_search_timeout;
  return is_suspending() || predecessor_ || has_candidate || may_get_offer;
}

bool HolderRole::is_blocked_by_ledger() const {
  return !is_suspending() && has_working_standby() && !link_->get_grant().has_quorum;
}

}  // namespace stackbond
