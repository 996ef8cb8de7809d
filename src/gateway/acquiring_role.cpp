#include "gateway/acquiring_role.h"

namespace stackbond {
namespace {

ledger::ShardRecord::Source select_source(const ShardState& shard, bool is_handover) {
  if (is_handover) return ledger::ShardRecord::HANDOVER;
  const bool has_replica = shard.record.get_revision() != 0 && shard.replicated_tenure == shard.record.get_tenure();
  return has_replica ? ledger::ShardRecord::REPLICA : ledger::ShardRecord::LEDGER;
}

}  // namespace

AcquiringRole::AcquiringRole(ShardState& shard, std::unique_ptr<HolderLink> predecessor)
    : shard_(shard),
      predecessor_(std::move(predecessor)),
      previous_tenure_(shard.record.get_tenure()),
      tenure_(Incarnation{shard.context.random.generate_uint64() | 1}),
      source_(select_source(shard, predecessor_ != nullptr)) {
  std::optional<TimePoint> failure_time = predecessor_ ? predecessor_->get_path_loss_time() : std::nullopt;
  if (source_ == ledger::ShardRecord::REPLICA) {
    failure_time = shard.last_grant_time;
    shard.replicator.start_recovery(previous_tenure_);
  }
  if (failure_time || (!predecessor_ && shard.record.get_revision() != 0)) {
    outage_.emplace().set_gateway_id(shard.record.get_record().holder_id());
    if (failure_time) outage_->set_start_unix_ms(shard.context.options.convert_to_unix_ms(*failure_time));
  }
  // The previous holder may have delivered later packets than those that arrived before it stopped, or during a stall.
  const TimePoint stop_time = source_ == ledger::ShardRecord::REPLICA ? shard.last_grant_time : distant_past;
  shard.core_packets.drop_packets_before(std::max(stop_time, shard.context.health.get_stale_packet_time()));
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
  record.set_first_tenure(predecessor_ ? shard_.record.get_record().first_tenure() : record.tenure());
  *record.mutable_outages() = shard_.record.get_record().outages();
  shard_.record.commit_record(record, {NoticeReader::make_barrier(shard_.id, tenure_)});
}

// After a handover the previous holder has stopped, so a change of its record is no reason to give up.
bool AcquiringRole::has_failed() const {
  return !is_committed() && !shard_.record.is_committing() &&
         !(predecessor_ && shard_.record.get_tenure() == previous_tenure_);
}

TimePoint AcquiringRole::poll() {
  const TimePoint now = shard_.context.now;
  const TimePoint link_deadline = predecessor_ ? predecessor_->poll() : no_deadline;
  if (!is_committed()) {
    if (!has_failed() && !shard_.record.is_committing()) propose_tenure();
    return link_deadline;
  }
  if (phase_ == Phase::committing) start_loading();
  if (phase_ == Phase::loading_accounts) {
    if (!load_accounts()) return account_chunks_ ? now + 1us : no_deadline;
    phase_ = Phase::awaiting_barrier;
  }
  if (phase_ == Phase::awaiting_barrier && shard_.notices->has_barrier(tenure_)) {
    start_notice_delivery();
    // A replica has the addresses, and a claim applies its bundle's notice first.
    phase_ = source_ == ledger::ShardRecord::REPLICA ? Phase::ready : Phase::loading_notices;
    if (phase_ != Phase::ready) return now + 1us;
  }
  if (phase_ == Phase::loading_notices && !shard_.notices->has_stored_notice()) phase_ = Phase::ready;
  if (phase_ != Phase::settling) return no_deadline;
  // The previous holder's last packets reach the core first.
  if (now >= commit_time_ + standby::core_port_delay) phase_ = Phase::ready;
  return std::min(link_deadline, commit_time_ + standby::core_port_delay);
}

void AcquiringRole::start_loading() {
  ShardContext& context = shard_.context;
  commit_time_ = context.now;
  shard_.replicator.set_first_tenure(Incarnation{shard_.record.get_record().first_tenure()});
  spdlog::info("acquired a shard: shard_id={} source={}", to_underlying(shard_.id),
               ledger::ShardRecord::Source_Name(source_));
  if (source_ == ledger::ShardRecord::HANDOVER) {
    ++context.counters[GatewayCounter::handovers];
    start_notice_delivery();
    phase_ = Phase::settling;
  } else if (source_ == ledger::ShardRecord::REPLICA) {
    ++context.counters[GatewayCounter::takeovers];
    phase_ = Phase::awaiting_barrier;
  } else {
    shard_.replicated_tenure = {};
    account_watch_.emplace(context.store, make_account_prefix(shard_.id), [this](WatchUpdate update) {
      if (!account_chunks_) account_chunks_ = std::move(update.entries);
    });
    phase_ = Phase::loading_accounts;
  }
}

bool AcquiringRole::load_accounts() {
  if (!account_chunks_) return false;
  account_watch_.reset();
  if (!account_chunks_->empty()) {
    shard_.accounts.load_chunk(account_chunks_->back(), shard_.replicator);
    account_chunks_->pop_back();
  }
  if (!account_chunks_->empty()) return false;
  shard_.replicator.start_recovery(previous_tenure_);
  return true;
}

void AcquiringRole::start_notice_delivery() {
  shard_.notices->start_delivery([&shard = shard_, has_failed_holder = !predecessor_](const auto& notice) {
    shard.replicator.get_fence().apply_record(notice.bundle_id, notice.record, has_failed_holder && notice.is_stored);
    shard.quarantine.handle_record(notice.bundle_id, notice.record, notice.revision, notice.is_snapshot);
  });
}

}  // namespace stackbond
