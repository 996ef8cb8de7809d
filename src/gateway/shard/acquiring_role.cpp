#include "gateway/shard/acquiring_role.h"

namespace stackbond {
namespace {

// From the last grant to the replaced holder. The other half leaves time for one more change of the owner.
constexpr Duration position_report_timeout = timing::resume_limit / 2;

// Nobody has served the tenure of an aborted handover.
Incarnation get_replaced_tenure(const ShardState& shard) {
  const auto& [aborted_tenure, resumed_tenure] = shard.aborted_handover;
  return shard.record.get_tenure() == aborted_tenure ? resumed_tenure : shard.record.get_tenure();
}

ledger::ShardRecord::Source select_source(const ShardState& shard, bool is_handover) {
  if (is_handover) return ledger::ShardRecord::HANDOVER;
  const bool has_replica = shard.record.get_revision() != 0 && shard.replicated_tenure == get_replaced_tenure(shard);
  // The ledger is newer than the replica of a former standby.
  const bool is_recent = shard.is_named_standby() || shard.record.get_holder_id() == shard.get_self_id() ||
                         shard.context.now - shard.last_grant_time < timing::resume_limit;
  return has_replica && is_recent ? ledger::ShardRecord::REPLICA : ledger::ShardRecord::LEDGER;
}

// This gateway's own earlier tenures have ended, because only one process can listen at an address. A second process
// with its identifier may still run at another address.
void list_earlier_leases(const ShardState& shard, ledger::ShardRecord& record) {
  const ledger::ShardRecord& previous = shard.record.get_record();
  auto leases = previous.earlier_leases();
  // A holder that has sent a replica had seen the end of those.
  if (shard.replicated_tenure == shard.record.get_tenure()) leases.Clear();
  ledger::ShardLease& latest = *leases.Add();
  latest.set_holder_id(previous.holder_id());
  latest.set_lease_fallback(previous.lease_fallback());
  *latest.mutable_witness_ids() = previous.witness_ids();
  const bool has_moved = previous.holder_id() == record.holder_id() && !previous.trunk_address().empty() &&
                         previous.trunk_address() != record.trunk_address();
  for (const ledger::ShardLease& lease : leases) {
    if (lease.holder_id() != 0 && (lease.holder_id() != record.holder_id() || has_moved))
      *record.add_earlier_leases() = lease;
  }
}

// The number is at least the seconds since 2026, so a restore of an old record cannot lower it. A wrong clock can use
// up only half of the range.
uint32_t select_takeover_number(uint32_t previous_number, int64_t unix_ms) {
  constexpr int64_t start_of_2026 = 1'767'225'600;
  const int64_t clock_number = std::min<int64_t>(unix_ms / 1000 - start_of_2026, max_takeover_number / 2);
  return static_cast<uint32_t>(
      std::min<int64_t>(std::max(int64_t{previous_number} + 1, clock_number), max_takeover_number));
}

}  // namespace

AcquiringRole::AcquiringRole(ShardState& shard, std::unique_ptr<HolderLink> predecessor)
    : shard_(shard),
      predecessor_(std::move(predecessor)),
      previous_holder_id_(shard.record.get_holder_id()),
      previous_tenure_(shard.record.get_tenure()),
      restored_tenure_(Incarnation{shard.record.get_record().restored_tenure()}),
      tenure_(Incarnation{shard.context.random.generate_uint64() | 1}),
      source_(select_source(shard, predecessor_ != nullptr)),
      // No other gateway serves without a commit, which would make that of this gateway fail.
      is_own_state_(previous_holder_id_ == shard.get_self_id() && shard.replicated_tenure == previous_tenure_),
      start_time_(shard.context.now) {
  if (source_ == ledger::ShardRecord::REPLICA) shard.replicator.start_recovery(/*is_exact=*/is_own_state_);
  const bool follows_restore = restored_tenure_ != Incarnation{};
  if (follows_restore && previous_holder_id_ != shard.get_self_id())
    restored_holder_address_ = SocketAddress::parse(shard.record.get_record().trunk_address());
  if (!predecessor_) {
    shard.context.forwarder.get_write_bounds(shard.id) =
        WriteBounds(follows_restore ? restored_tenure_ : get_replaced_tenure(shard));
  }
  // The previous holder may have delivered later packets than those that arrived before it stopped, or during a stall.
  const TimePoint stop_time = source_ == ledger::ShardRecord::REPLICA ? shard.last_grant_time : distant_past;
  if (!predecessor_)
    shard.packets.reject_packets_before(std::max(stop_time, shard.context.health.get_stale_packet_time()));
  shard.start_reading_notices();
  if (!shard.record.is_committing()) propose_tenure();
}

void AcquiringRole::propose_tenure() {
  const GatewayOptions& options = shard_.context.options;
  ledger::ShardRecord record;
  record.set_holder_id(to_underlying(options.gateway_id));
  record.set_tenure(to_underlying(tenure_));
  record.set_trunk_address(options.get_own_address().to_string());
  record.set_is_takeover_allowed(true);
  record.set_source(source_);
  record.set_takeover_number(select_takeover_number(shard_.record.get_record().takeover_number(),
                                                    options.convert_to_unix_ms(shard_.context.now)));
  record.set_first_tenure(predecessor_ ? shard_.record.get_record().first_tenure() : record.tenure());
  const ledger::ShardRecord& previous = shard_.record.get_record();
  record.set_tenure_index(previous.tenure_index() + 1);
  *record.mutable_outages() = previous.outages();
  record.set_unobserved_ms(previous.unobserved_ms());
  // After an abort of a handover, the previous holder uses its lease again.
  list_earlier_leases(shard_, record);
  select_initial_voters(shard_.get_group_reach()).write_to(record);
  for (const uint32_t id : previous.stopped_gateway_ids()) {
    if (id != record.holder_id()) record.add_stopped_gateway_ids(id);
  }
  shard_.confirmation.start_tenure(tenure_);
  shard_.record.commit_record(record, {NoticeReader::make_barrier(shard_.id, tenure_)});
}

TimePoint AcquiringRole::abort_slow_handover() {
  if (!predecessor_ || !predecessor_->is_abortable()) return no_deadline;
  // The result of the commit may have waited during a stall of this thread.
  const TimePoint abort_time =
      std::max(start_time_ + standby::handover_commit_timeout, shard_.context.health.get_stale_packet_time());
  if (shard_.context.now < abort_time) return abort_time;
  spdlog::warn("aborting a handover, because the ledger does not answer: shard_id={}", to_underlying(shard_.id));
  shard_.aborted_handover = {tenure_, previous_tenure_};
  predecessor_->abort_handover();
  return no_deadline;
}

// After a handover the previous holder has stopped, so a change of its record is no reason to give up.
bool AcquiringRole::has_failed() const {
  if (is_aborted()) return predecessor_->is_closed();
  return !is_committed() && !shard_.record.is_committing() &&
         !(predecessor_ && shard_.record.get_tenure() == previous_tenure_);
}

TimePoint AcquiringRole::poll() {
  const TimePoint now = shard_.context.now;
  const TimePoint link_deadline = predecessor_ ? predecessor_->poll() : no_deadline;
  if (is_aborted()) return link_deadline;
  if (!is_committed()) {
    if (!has_failed() && !shard_.record.is_committing()) propose_tenure();
    shard_.peer_receiver.restart_connection_timeout();
    return std::min(link_deadline, abort_slow_handover());
  }
  if (phase_ == Phase::committing) start_loading();
  if (phase_ == Phase::loading_accounts) {
    AccountStore& accounts = shard_.counters.get_store();
    const TimePoint merge_time = accounts.merge_next_chunk();
    if (!accounts.is_merged()) return merge_time;
    shard_.replicator.start_recovery(/*is_exact=*/false);
    accounts.restore_positions();
    phase_ = Phase::awaiting_barrier;
  }
  // The notices and the evictions up to the commit fence every epoch that an earlier holder has fenced.
  if (phase_ == Phase::awaiting_barrier && shard_.notices->has_barrier(tenure_) && shard_.is_directory_current()) {
    start_notice_delivery();
    // A replica has the addresses, and a claim applies its bundle's notice first.
    phase_ = source_ == ledger::ShardRecord::REPLICA ? Phase::settling : Phase::loading_notices;
    if (phase_ != Phase::settling) return now + 1us;
  }
  if (phase_ == Phase::loading_notices && !shard_.notices->has_stored_notice()) phase_ = Phase::settling;
  if (phase_ != Phase::settling) return no_deadline;
  if (is_awaiting_route_proof()) has_route_proof_ = has_every_route();
  const TimePoint settling_time = find_settling_time();
  if (now < settling_time) return std::min(link_deadline, settling_time);
  shard_.packets.reject_packets_before(find_downstream_start_time());
  for (const ledger::ShardLease& lease : shard_.record.get_record().earlier_leases()) {
    if (predecessor_ || lease.holder_id() != to_underlying(previous_holder_id_) || is_removed(lease.holder_id()))
      continue;
    // The ledger may have renewed the lease of a holder that the sites' servers lost long before.
    const TimePoint stall_start_time =
        std::min(find_last_grant_time(lease),
                 std::max(holder_silence_time_, now + timing::progress_timeout - position_report_timeout));
    shard_.context.forwarder.get_write_bounds(shard_.id).set_report_deadline(stall_start_time +
                                                                             position_report_timeout);
  }
  if (restored_holder_address_) {
    shard_.position_reporter.request_positions(restored_tenure_, *restored_holder_address_);
    shard_.context.forwarder.get_write_bounds(shard_.id).set_report_deadline(now + standby::lease_duration);
  }
  phase_ = Phase::ready;
  return now;
}

void AcquiringRole::handle_offer(const standby::Offer& offer) {
  if (offer.tenure == tenure_) first_offer_times_.try_emplace(offer.gateway_id, shard_.context.now);
}

TimePoint AcquiringRole::find_offer_time(uint32_t gateway_id) const {
  const auto offer = first_offer_times_.find(static_cast<GatewayId>(gateway_id));
  return offer != first_offer_times_.end() ? offer->second : no_deadline;
}

// Another process with this gateway's identifier counts as removed.
bool AcquiringRole::is_removed(uint32_t gateway_id) const {
  return gateway_id == to_underlying(shard_.get_self_id()) ||
         (shard_.is_directory_current() && !shard_.context.directory.is_registered(static_cast<GatewayId>(gateway_id)));
}

TimePoint AcquiringRole::find_witness_grant_time(const ledger::ShardLease& lease) const {
  return find_quorum_time(lease, [this](ServerId id) { return shard_.get_vote(id).earlier_grant_time; });
}

TimePoint AcquiringRole::find_fallback_grant_time(const ledger::ShardLease& lease) const {
  if (lease.lease_fallback() == ledger::FALLBACK_NONE) return distant_past;
  if (lease.lease_fallback() == ledger::FALLBACK_LEDGER) return commit_time_;
  return has_route_proof_ && is_removed(lease.holder_id()) ? commit_time_ : no_deadline;
}

TimePoint AcquiringRole::find_last_grant_time(const ledger::ShardLease& lease) const {
  const auto& stopped_ids = shard_.record.get_record().stopped_gateway_ids();
  const bool is_declared_stopped =
      std::ranges::count(stopped_ids, lease.holder_id()) > 0 && is_removed(lease.holder_id());
  return std::min({std::max(find_witness_grant_time(lease), find_fallback_grant_time(lease)),
                   find_offer_time(lease.holder_id()), is_declared_stopped ? commit_time_ : no_deadline});
}

bool AcquiringRole::is_awaiting_removed_holder(GrantTimeFunction find_grant_time) const {
  return phase_ == Phase::settling && !predecessor_ &&
         std::ranges::any_of(shard_.record.get_record().earlier_leases(), [&](const ledger::ShardLease& lease) {
           return is_removed(lease.holder_id()) && find_last_grant_time(lease) == no_deadline &&
                  (this->*find_grant_time)(lease) == no_deadline;
         });
}

bool AcquiringRole::has_every_route() const {
  for (uint32_t index = 0; index < shard_.context.core_port.get_router_count(); ++index) {
    const RouteReturns returns = shard_.context.path.get_route_returns(shard_.id, index);
    if (std::max(returns.start_time, commit_time_) > returns.last_time - route_proof_duration) return false;
  }
  return true;
}

// A holder that has renewed its lease since its silence may have restored its routes, and forwards until that lease
// ends.
TimePoint AcquiringRole::find_downstream_start_time() const {
  TimePoint start_time = distant_past;
  if (predecessor_) return start_time;
  for (const ledger::ShardLease& lease : shard_.record.get_record().earlier_leases()) {
    TimePoint end_time = find_last_grant_time(lease);
    if (end_time == no_deadline) return no_deadline;
    if (end_time > start_time_ - standby::lease_duration / 2) {
      end_time += standby::takeover_delay - standby::core_port_delay;
      end_time = std::min(end_time, find_offer_time(lease.holder_id()));
    }
    start_time = std::max(start_time, end_time);
  }
  return start_time;
}

TimePoint AcquiringRole::find_settling_time() const {
  if (predecessor_) return commit_time_ + standby::core_port_delay;
  const bool is_after_abort = previous_tenure_ == shard_.aborted_handover.proposed_tenure;
  TimePoint settling_time = distant_past;
  for (const ledger::ShardLease& lease : shard_.record.get_record().earlier_leases()) {
    const TimePoint grant_time = find_last_grant_time(lease);
    if (grant_time == no_deadline) return no_deadline;
    TimePoint end_time = grant_time + standby::takeover_delay;
    // A holder that has sent an offer writes no more, even if it has renewed its lease just before the commit.
    const TimePoint offer_time = find_offer_time(lease.holder_id());
    if (offer_time != no_deadline && !is_after_abort)
      end_time = std::min(end_time, offer_time + standby::core_port_delay);
    settling_time = std::max(settling_time, end_time);
  }
  return settling_time;
}

void AcquiringRole::start_loading() {
  ShardContext& context = shard_.context;
  commit_time_ = context.now;
  spdlog::info("acquired a shard: shard_id={} source={}", to_underlying(shard_.id),
               ledger::ShardRecord::Source_Name(source_));
  shard_.counters.get_store().start_merge(restored_tenure_);
  if (source_ == ledger::ShardRecord::HANDOVER) {
    ++context.counters[GatewayCounter::handovers];
    predecessor_->report_commit();
    start_notice_delivery();
    phase_ = Phase::settling;
  } else if (source_ == ledger::ShardRecord::REPLICA) {
    ++context.counters[GatewayCounter::takeovers];
    phase_ = Phase::awaiting_barrier;
  } else {
    shard_.replicated_tenure = {};
    phase_ = Phase::loading_accounts;
  }
}

void AcquiringRole::start_notice_delivery() {
  shard_.notices->start_delivery([&shard = shard_, has_failed_holder = !predecessor_](const auto& notice) {
    shard.replicator.get_fence().apply_record(notice.bundle_id, notice.record, has_failed_holder && notice.is_stored);
    shard.quarantine.handle_record(notice.bundle_id, notice.record, notice.revision, notice.is_snapshot);
  });
}

}  // namespace stackbond
