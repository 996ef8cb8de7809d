#include "server/ownership.h"

#include "base/timing.h"
#include "ledger/keys.h"
#include "ledger/subscriber_record.h"

namespace stackbond {
namespace {

// Most sites confirm a pending session within this time, and then cost one commit instead of two.
constexpr Duration pending_session_commit_delay = timing::join_limit / 5;
// When a carrier fails, 24 servers then add at most 600 commits per second, a small part of what the ledger takes.
constexpr Duration log_commit_interval = 200ms;
constexpr size_t max_log_commit_count = 5;
constexpr size_t max_log_attempt_count = 256;

}  // namespace

Ownership::Ownership(ControlContext& context, Membership& membership, Messenger& messenger, Handshaker& handshaker,
                     CommandSink post_command, std::function<bool(BundleId, Epoch)> report_lost_quorum,
                     std::function<ChangeStamp()> create_stamp)
    : environment_{.context = context,
                   .membership = membership,
                   .messenger = messenger,
                   .handshaker = handshaker,
                   .post_command = std::move(post_command),
                   .start_commit = std::bind_front(&Ownership::start_commit, this),
                   .schedule_session_commit =
                       [this, &context](BundleId bundle_id) {
                         session_commit_times_.emplace_back(context.now + pending_session_commit_delay, bundle_id);
                       },
                   .schedule_log_commit = [this](BundleId bundle_id) { log_commit_ids_.push_back(bundle_id); },
                   .report_lost_quorum = std::move(report_lost_quorum),
                   .release_record = std::bind_front(&Ownership::release_record, this),
                   .create_stamp = std::move(create_stamp)} {}

const BundleLifecycle* Ownership::find_bundle(BundleId bundle_id) const {
  const auto entry = bundles_.find(bundle_id);
  return entry == bundles_.end() ? nullptr : &entry->second;
}

void Ownership::visit_records(
    const std::function<void(BundleId, const ledger::BundleRecord&, Revision)>& visit_record) const {
  for (const auto& [bundle_id, bundle] : bundles_)
    visit_record(bundle_id, bundle.get_record().record, bundle.get_record().revision);
}

void Ownership::handle_award(ServerId auctioneer_id, const control::Award& award, const control::Bid& bid,
                             const std::optional<SiteRequest>& request) {
  const bool is_accepted = accept_award(auctioneer_id, award, bid, request);
  if (!is_accepted) ++environment_.context.counters[ControlCounter::awards_declined];
  send_award_response(environment_.messenger, auctioneer_id, BundleId{award.bundle_id()}, is_accepted);
}

bool Ownership::accept_award(ServerId auctioneer_id, const control::Award& award, const control::Bid& bid,
                             const std::optional<SiteRequest>& request) {
  const BundleId bundle_id{award.bundle_id()};
  ledger::BundleRecord record;
  if (award.incarnation() != bid.incarnation() || !record.ParseFromString(award.record())) return false;
  if (request && request->header.bundle_id != bundle_id) return false;
  const bool is_own_record = record.owner_incarnation() == bid.incarnation();
  if (const BundleLifecycle* bundle = find_bundle(bundle_id)) {
    if (bundle->get_record().revision >= award.revision()) {
      if (request) serve_request(*request);
      return true;
    }
    if (bundle->get_commit_id() != 0 || is_own_record) return false;
    // The record has changed since this server last read it, and no longer names it as the owner.
    update_bundle(bundle_id, &BundleLifecycle::end_ownership);
  }
  const bool may_use_reserve = record.owner_id() != 0 || record.is_resigned() || award.is_resumption();
  const uint32_t hard_limit = std::max(bid.max_bundles(), award.handover().empty() ? bid.max_fallback_bundles() : 0);
  const uint32_t admission_limit =
      std::min(bid.max_new_bundles(), award.max_new_bundles() == 0 ? UINT32_MAX : award.max_new_bundles());
  if (is_disabled(record) || is_own_record || bid.shard_ids().empty() ||
      !environment_.reachable_shards.contains(ShardId(record.gateway_id())) ||
      get_bundle_count() >= (may_use_reserve ? hard_limit : admission_limit)) {
    return false;
  }
  bundles_.try_emplace(bundle_id, environment_, bundle_id, VersionedRecord{std::move(record), award.revision()});
  update_bundle(bundle_id, [&](BundleLifecycle& bundle) { bundle.accept_award(auctioneer_id, award, request); });
  return bundles_.contains(bundle_id);
}

void Ownership::serve_request(const SiteRequest& request) {
  update_bundle(request.header.bundle_id, [&](BundleLifecycle& bundle) { bundle.serve_request(request); });
}

void Ownership::handle_record_changed(const control::RecordChanged& message) {
  const BundleId bundle_id{message.bundle_id()};
  if (message.fence_epoch() != 0) return apply_fence(bundle_id, Epoch{message.fence_epoch()});
  update_bundle(bundle_id, [&](BundleLifecycle& bundle) { bundle.handle_record_changed(message.revision()); });
}

void Ownership::apply_fence(BundleId bundle_id, Epoch fence_epoch) {
  update_bundle(bundle_id, [&](BundleLifecycle& bundle) {
    // An award in progress may be for a later epoch. If it is not, a repeat of the fence ends it.
    const Epoch epoch = bundle.get_installed_epoch();
    if (epoch != Epoch{} && epoch < fence_epoch) bundle.end_ownership();
  });
}

// An owner whose trunk has stalled gets no fence, and would keep the site from looking for the next owner.
void Ownership::handle_owner_replaced(const control::BundleEpoch& notice) {
  update_bundle(BundleId{notice.bundle_id()}, [&](BundleLifecycle& bundle) {
    if (bundle.get_installed_epoch() == Epoch{notice.epoch()}) bundle.end_ownership();
  });
}

void Ownership::cancel_move(BundleId bundle_id) { update_bundle(bundle_id, &BundleLifecycle::cancel_move); }

void Ownership::drop_all_bundles() {
  for (auto& [bundle_id, bundle] : bundles_) bundle.end_ownership();
  bundles_.clear();
}

TimePoint Ownership::poll() {
  if (const uint64_t version = environment_.handshaker.get_keyring_version(); version != keyring_version_) {
    keyring_version_ = version;
    for (auto& [bundle_id, bundle] : bundles_) bundle.rewrap_session_secrets();
  }
  const TimePoint log_deadline = commit_site_logs();
  for (; !session_commit_times_.empty(); session_commit_times_.pop_front()) {
    const auto [commit_time, bundle_id] = session_commit_times_.front();
    if (environment_.context.now < commit_time) return std::min(commit_time, log_deadline);
    update_bundle(bundle_id, &BundleLifecycle::commit_pending_session);
  }
  return log_deadline;
}

TimePoint Ownership::commit_site_logs() {
  if (log_commit_ids_.empty()) return no_deadline;
  if (environment_.context.now < next_log_commit_time_) return next_log_commit_time_;
  const uint64_t last_commit_id = environment_.last_commit_id + max_log_commit_count;
  for (size_t count = std::min(log_commit_ids_.size(), max_log_attempt_count);
       count > 0 && environment_.last_commit_id < last_commit_id; --count, log_commit_ids_.pop_front()) {
    const auto entry = bundles_.find(log_commit_ids_.front());
    if (entry != bundles_.end() && !entry->second.try_commit_site_log()) log_commit_ids_.push_back(entry->first);
  }
  return next_log_commit_time_ = environment_.context.now + log_commit_interval;
}

void Ownership::start_commit(BundleId bundle_id, uint64_t commit_id, Transaction transaction) {
  environment_.context.commit_transaction(std::move(transaction), [=, this](const TransactionResult& result) {
    if (!result.is_applied) environment_.membership.observe_own_revision(result.current[1].revision);
    update_bundle(bundle_id, [&](BundleLifecycle& bundle) {
      if (bundle.get_commit_id() == commit_id) bundle.handle_commit_result(result);
    });
  });
}

void Ownership::repair_record(BundleId bundle_id) {
  if (bundles_.contains(bundle_id) || releasing_ids_.contains(bundle_id) || !environment_.context.has_quorum() ||
      !repair_budget_.try_acquire_token(environment_.context.now)) {
    return;
  }
  // The condition fails, which returns the record.
  commit_release(bundle_id, {.conditions = {{make_bundle_key(bundle_id), 0}}}, /*is_resigned=*/true);
}

void Ownership::release_record(BundleId bundle_id, VersionedRecord versioned, bool is_resigned) {
  ledger::BundleRecord& record = versioned.record;
  record.clear_owner_id();
  record.clear_owner_incarnation();
  record.clear_is_stall_move();
  record.set_is_resigned(is_resigned);
  if (!is_resigned) expire_coa(record);
  commit_release(bundle_id, make_record_transaction(bundle_id, versioned.revision, record), is_resigned);
}

void Ownership::commit_release(BundleId bundle_id, Transaction transaction, bool is_resigned) {
  transaction.is_deferrable = !is_resigned;
  releasing_ids_.insert(bundle_id);
  environment_.context.commit_transaction(std::move(transaction), [=, this](const TransactionResult& result) {
    releasing_ids_.erase(bundle_id);
    if (result.is_applied || bundles_.contains(bundle_id)) return;
    VersionedRecord current{.revision = result.current[0].revision};
    if (current.record.ParseFromString(result.current[0].value) && environment_.is_own_record(current.record))
      release_record(bundle_id, std::move(current), is_resigned);
  });
}

void Ownership::update_bundle(BundleId bundle_id, const std::function<void(BundleLifecycle&)>& update) {
  const auto entry = bundles_.find(bundle_id);
  if (entry == bundles_.end()) return;
  update(entry->second);
  if (entry->second.is_in_state<BundleLifecycle::Ended>()) bundles_.erase(entry);
}

}  // namespace stackbond
