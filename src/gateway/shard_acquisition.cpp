// The part of Shard that acts as the standby and becomes the holder.

#include <spdlog/spdlog.h>

#include "gateway/shard.h"
#include "ledger/keys.h"
#include "ledger/shard_notice.h"

namespace stackbond {
namespace {

// Covers a difference of 4% between two clock rates, and 30 ms between the deadline filter and the core.
constexpr Duration takeover_margin = 50ms;
// A standby with a replica goes first, because it has the newer counters. Then follows the restarted holder.
constexpr Duration restart_delay = standby::lease_duration + 200ms;
constexpr Duration takeover_delay_without_replica = 1s;
// Lets a standby that was itself stalled read the heartbeats that wait for it.
constexpr Duration stall_recovery_time = 150ms;
// After this much silence the standby starts to read the epochs, which takes a large group about as long as the lease.
constexpr Duration preparation_delay = 200ms;
constexpr Duration offer_interval = 100ms;

}  // namespace

TimePoint Shard::poll_idle() {
  if (revision_ == 0 || get_holder_id() == get_self_id()) {
    close_holder_link();
    const bool can_be_taken_over = get_standby_id() != GatewayId{} && record_.is_takeover_allowed();
    const TimePoint time = record_time_ + (can_be_taken_over ? restart_delay : 0s);
    if (context_.now < time) return time;
    if (context_.is_group_loaded && !proposed_record_ && (revision_ != 0 || id_ == get_self_id())) acquire_shard();
    return no_deadline;
  }
  return poll_standby();
}

TimePoint Shard::poll_standby() {
  const Incarnation tenure{record_.tenure()};
  if (tenure != fence_tenure_) {
    close_holder_link();
    reset_fence();
    fence_tenure_ = tenure;
    next_offer_time_ = distant_past;
  }
  TimePoint deadline = no_deadline;
  if (holder_link_) {
    holder_link_->set_record_revision(revision_);
    if (deposed_ && holder_link_->deliver_deposed_report(*deposed_)) deposed_.reset();
    deadline = holder_link_->poll();
    last_grant_time_ = std::max(last_grant_time_, holder_link_->get_last_grant_time());
    is_fence_complete_ = is_fence_complete_ || holder_link_->has_complete_replica();
    if (holder_link_->is_handed_over()) {
      if (!proposed_record_) acquire_shard();
      return deadline;
    }
    if (holder_link_->is_closed()) close_holder_link();
  }
  // No lease is granted while a takeover may still apply.
  if (proposed_record_) return deadline;

  prepare_takeover();
  // A standby that is itself cut off would stop replicating for a commit that cannot apply yet.
  const bool can_commit = epoch_reader_ && epoch_reader_->has_reached_ledger();
  const TimePoint takeover_time = can_commit ? get_takeover_time() : no_deadline;
  if (context_.now >= takeover_time) {
    close_holder_link();
    acquire_shard();
    return no_deadline;
  }
  const TimePoint offer_time = holder_link_ ? no_deadline : get_offer_time();
  const auto address = context_.now >= offer_time ? SocketAddress::parse(record_.trunk_address()) : std::nullopt;
  if (address) holder_link_.emplace(context_, *address, standby::Offer{id_, get_self_id(), tenure});
  return std::min({deadline, takeover_time, context_.now >= offer_time ? context_.now + offer_interval : offer_time});
}

// The gateways after the holder offer in the order of their identifiers. The shard's home gateway offers at any time.
TimePoint Shard::get_offer_time() const {
  if (get_standby_id() == get_self_id()) return next_offer_time_;
  if (context_.is_draining) return no_deadline;
  if (id_ == get_self_id()) return next_offer_time_;
  if (get_standby_id() != GatewayId{}) return no_deadline;
  const auto get_distance = [this](GatewayId id) {
    return static_cast<uint16_t>(to_underlying(id) - record_.holder_id());
  };
  const auto rank = std::ranges::count_if(context_.registered_ids, [&](GatewayId id) {
    return id != get_holder_id() && get_distance(id) < get_distance(get_self_id());
  });
  return std::max(next_offer_time_, record_time_ + rank * offer_interval);
}

void Shard::prepare_takeover() {
  const Duration silence = context_.now - std::max(last_grant_time_, context_.stall_end_time);
  if (get_takeover_time() == no_deadline || silence < preparation_delay) return epoch_reader_.reset();
  if (!epoch_reader_) epoch_reader_.emplace(context_.store, id_);
}

TimePoint Shard::get_takeover_time() const {
  if (get_standby_id() != get_self_id() || !record_.is_takeover_allowed() || !context_.store.has_quorum()) {
    return no_deadline;
  }
  const Duration delay = is_fence_complete_ ? 0s : takeover_delay_without_replica;
  return std::max(last_grant_time_ + standby::lease_duration + takeover_margin + delay,
                  context_.stall_end_time + stall_recovery_time);
}

void Shard::close_holder_link() {
  if (!holder_link_) return;
  last_grant_time_ = std::max(last_grant_time_, holder_link_->get_last_grant_time());
  next_offer_time_ = context_.now + offer_interval;
  holder_link_.reset();
}

void Shard::acquire_shard() {
  previous_tenure_ = Incarnation{record_.tenure()};
  if (previous_tenure_ != fence_tenure_) is_fence_complete_ = false;
  if (!holder_link_) replicator_.start_recovery(previous_tenure_);
  tenure_ = Incarnation{context_.random.generate_uint64() | 1};
  ledger::ShardRecord record;
  record.set_holder_id(to_underlying(get_self_id()));
  record.set_tenure(to_underlying(tenure_));
  record.set_trunk_address(context_.options.trunk_address.to_string());
  record.set_is_takeover_allowed(context_.filter != nullptr);
  if (is_fence_complete_)
    record.set_source(holder_link_ ? ledger::ShardRecord::HANDOVER : ledger::ShardRecord::REPLICA);
  commit_record(record, {EpochReader::make_barrier(id_, tenure_)});
}

void Shard::start_tenure() {
  set_role(Role::loading);
  fence_tenure_ = tenure_;
  lease_start_ = distant_past;
  has_epochs_ = holder_link_ && holder_link_->is_handed_over();
  spdlog::info("acquired a shard: shard_id={} source={}", to_underlying(id_),
               ledger::ShardRecord::Source_Name(record_.source()));
  if (is_fence_complete_) ++context_.counters[has_epochs_ ? GatewayCounter::handovers : GatewayCounter::takeovers];
  early_notices_.clear();
  notice_watch_id_ = context_.store.start_watch(make_notice_prefix(id_), [this](WatchUpdate update) {
    has_epochs_ ? apply_bundle_records(update) : early_notices_.push_back(std::move(update));
  });
  if (has_epochs_) return epoch_reader_.reset();
  if (!epoch_reader_) epoch_reader_.emplace(context_.store, id_);
  if (!is_fence_complete_) load_accounts();
}

void Shard::load_accounts() {
  deposed_.reset();
  reset_fence();
  account_watch_id_ = context_.store.start_watch(make_account_prefix(id_), [this](const WatchUpdate& snapshot) {
    accounts_.load_accounts(snapshot, replicator_);
    replicator_.start_recovery(previous_tenure_);
    is_fence_complete_ = true;
    cancel_watch(account_watch_id_);
  });
}

void Shard::load_epochs() {
  const auto records = epoch_reader_ && is_fence_complete_ ? epoch_reader_->take_records(tenure_) : std::nullopt;
  if (!records) return;
  epoch_reader_.reset();
  apply_bundle_records(*records);
  has_epochs_ = true;
  for (const WatchUpdate& update : std::exchange(early_notices_, {})) apply_bundle_records(update);
}

void Shard::apply_bundle_records(const WatchUpdate& update) {
  ledger::BundleRecord record;
  for (const KeyValue& entry : update.entries) {
    const auto bundle_id = parse_key_id(entry.key);
    if (!bundle_id || entry.revision == 0 || !record.ParseFromString(entry.value)) continue;
    if (GatewayId(record.gateway_id()) != id_) continue;
    fence_.apply_record(BundleId{*bundle_id}, record, !has_epochs_);
    quarantine_.handle_record(BundleId{*bundle_id}, record, entry.revision, update.is_snapshot);
  }
}

void Shard::cancel_watch(std::optional<WatchId>& watch_id) {
  if (const auto id = std::exchange(watch_id, std::nullopt)) context_.store.cancel_watch(*id);
}

}  // namespace stackbond
