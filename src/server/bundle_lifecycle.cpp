#include "server/bundle_lifecycle.h"

#include <spdlog/spdlog.h>

#include "base/timing.h"
#include "ledger/keys.h"
#include "ledger/quota_counts.h"
#include "ledger/shard_notice.h"
#include "ledger/subscriber_record.h"
#include "server/session_admission.h"

namespace stackbond {
namespace {

// A bundle is not released as idle this soon after a join, whose confirmation may be on its way.
constexpr Duration join_grace_period = 5 * timing::join_limit;

RatePlan get_rate_plan(const ledger::BundleRecord& record) { return {record.down_rate_kbps(), record.up_rate_kbps()}; }

SiteAssignment get_assignment(const ledger::BundleRecord& record) {
  const auto length = static_cast<uint8_t>(record.ipv6_prefix_length());
  return {record.profile(),
          list_quota_counts(record),
          {length != 0 ? record.ipv6_prefix() : 0, length},
          record.is_restricted()};
}

// Returns whether the two records' notices differ only in the epoch and its owner. A notice with quarantined bindings
// stands for its whole record.
bool changes_only_owner(const ledger::BundleRecord& previous, ledger::BundleRecord record) {
  record.set_epoch(previous.epoch());
  record.set_owner_id(previous.owner_id());
  record.set_owner_incarnation(previous.owner_incarnation());
  return record.quarantined_bindings().empty() && make_notice({}, record).value == make_notice({}, previous).value;
}

}  // namespace

Transaction make_record_transaction(BundleId bundle_id, Revision revision, const ledger::BundleRecord& record) {
  const std::string key = make_bundle_key(bundle_id);
  return {{{key, revision}}, {{key, record.SerializeAsString()}, make_notice(bundle_id, record)}};
}

void send_award_response(Messenger& messenger, ServerId auctioneer_id, BundleId bundle_id, bool is_accepted) {
  control::AwardResponse& response = *messenger.add_message(auctioneer_id).mutable_award_response();
  response.set_bundle_id(to_underlying(bundle_id));
  response.set_is_accepted(is_accepted);
}

void BundleLifecycle::accept_award(ServerId auctioneer_id, const control::Award& award,
                                   const std::optional<SiteRequest>& request) {
  rewrap_session_secrets();
  ledger::BundleRecord proposed = make_owned_record(award.is_stall());
  if (request) add_session(environment_.handshaker, proposed, *request);
  if (!proposed.has_session()) return end_ownership();

  const bool replaces_member = award.is_stall() || !award.handover().empty();
  state_ = Awarded{auctioneer_id, replaces_member, Bytes(award.handover().begin(), award.handover().end())};
  if (request) waiting_.add_request(*request);
  // The end of the outage then costs no commit of its own.
  if (request && proposed.site_log().offline_time() != 0) record_observation({});
  const auto previous_owner_id = static_cast<ServerId>(versioned_.record.owner_id());
  if (previous_owner_id == no_server || replaces_member) return commit_record(std::move(proposed));
  commit_record(std::move(proposed), {{make_member_key(previous_owner_id), award.previous_owner_revision()}});
}

ledger::BundleRecord BundleLifecycle::make_owned_record(bool is_stall_move) const {
  const ledger::BundleRecord& record = versioned_.record;
  ledger::BundleRecord proposed = record;
  proposed.set_epoch(record.epoch() + 1);
  proposed.set_owner_id(to_underlying(environment_.context.self_id));
  proposed.set_owner_incarnation(to_underlying(environment_.membership.get_incarnation()));
  proposed.set_is_resigned(false);
  proposed.clear_fenced_owner_id();
  proposed.set_is_stall_move(is_stall_move);
  return proposed;
}

void BundleLifecycle::serve_request(const SiteRequest& request) {
  if (is_in_state<Awarded>()) {
    waiting_.add_request(request);
  } else if (request.is_join()) {
    serve_join(request);
  } else if (request.header.type == DatagramType::confirmation) {
    serve_confirmation(request);
  } else if (!try_refuse_ended_term(request)) {
    send_announcement(request);
  }
}

void BundleLifecycle::serve_join(const SiteRequest& request) {
  ControlContext& context = environment_.context;
  Handshaker& handshaker = environment_.handshaker;
  ledger::BundleRecord& record = versioned_.record;
  const uint64_t request_id = get_request_id(request.get_datagram());
  if (!environment_.reachable_shards.contains(ShardId(record.gateway_id()))) {
    // An agent takes no_gateway as a sign that its subscriber may join.
    const auto identity = handshaker.authenticate_join(request);
    const bool is_unknown =
        identity && !identity->matches_record(record) && find_session(record, request_id) == nullptr;
    return handshaker.refuse_join(request, is_unknown ? RefusalReason::unknown_subscriber : RefusalReason::no_gateway);
  }
  if (const ledger::Session* session = find_session(record, request_id)) return accept_join(request, *session);
  if (is_retired(record, request_id)) {
    ++context.drops[DropReason::replayed];
    return;
  }
  const auto identity = handshaker.authenticate_join(request);
  if (!identity) return;
  if (!identity->matches_record(record)) return handshaker.refuse_join(request, RefusalReason::unknown_subscriber);
  last_join_time_ = context.now;
  // A pending session cannot start without a quorum.
  const bool can_resume = context.has_quorum() || identity->previous_session_id == SessionId{record.session().id()};
  if (can_resume && !identity->has_next_key(record) && is_resumption(handshaker, id_, record, *identity))
    return send_announcement(request);
  if (!context.has_quorum()) {
    // The site retries soon after a timeout, and then finds the next owner.
    const bool is_moving = environment_.report_lost_quorum(id_, installed_epoch_);
    return handshaker.refuse_join(request, is_moving ? RefusalReason::timeout : RefusalReason::no_quorum);
  }

  if (commit_) return waiting_.add_request(request);
  ledger::BundleRecord proposed = record;
  if (!add_session(handshaker, proposed, request)) return;
  if (identity->has_next_key(record) || !record.has_session()) {
    waiting_.add_request(request);
    return commit_record(std::move(proposed));
  }
  // The acceptance waits for no commit. If the session is lost with this server, its agent dials again.
  record = std::move(proposed);
  schedule_session_commit();
  accept_join(request, *find_session(record, request_id));
}

void BundleLifecycle::accept_join(const SiteRequest& request, const ledger::Session& session) {
  const Bytes* announcement = find_announcement();
  // A join is accepted only when the bundle can carry traffic.
  if (announcement == nullptr) return waiting_.add_request(request);
  const bool is_current = &session == &versioned_.record.session();
  environment_.handshaker.accept_join(request, session, is_current ? ByteView(*announcement) : ByteView());
}

void BundleLifecycle::serve_confirmation(const SiteRequest& request) {
  ControlContext& context = environment_.context;
  const auto confirmed = find_confirmed_session(environment_.handshaker, versioned_.record, request);
  if (const auto* drop_reason = std::get_if<DropReason>(&confirmed)) {
    ++context.drops[*drop_reason];
    return;
  }
  const ledger::Session* session = std::get<const ledger::Session*>(confirmed);
  if (session == &versioned_.record.session()) return send_announcement(request);
  if (commit_) return waiting_.add_request(request);
  if (!session_budget_.try_acquire_token(context.now)) {
    ++context.drops[DropReason::overload];
    return;
  }
  waiting_.add_request(request);
  ++context.counters[ControlCounter::sessions_replaced];
  commit_record(promote_session(versioned_.record, *session));
}

// A term ends with its trunk. Its site would notice that only after several timeouts.
bool BundleLifecycle::try_refuse_ended_term(const SiteRequest& request) {
  const ledger::BundleRecord& record = versioned_.record;
  const Bytes* sealed = find_announcement();
  if (sealed == nullptr || environment_.reachable_shards.contains(ShardId(record.gateway_id()))) return false;
  const auto secret = environment_.handshaker.unwrap_session_secret(id_, record.session());
  const auto announcement = secret ? open_announcement(*sealed, *secret) : std::nullopt;
  if (!announcement || !request.header.matches_term(announcement->term)) return false;
  environment_.handshaker.send_reply(
      request, seal_stall_reply(request.header, {.refusal_reason = RefusalReason::no_gateway}, *secret));
  return true;
}

void BundleLifecycle::send_announcement(const SiteRequest& request) {
  if (const Bytes* announcement = find_announcement()) {
    environment_.handshaker.send_reply(request, *announcement);
  } else {
    waiting_.add_request(request);
  }
}

void BundleLifecycle::serve_waiting_requests() {
  for (const SiteRequest& request : waiting_.take_requests()) serve_request(request);
}

const Bytes* BundleLifecycle::find_announcement() const {
  return std::visit(
      [](const auto& state) -> const Bytes* {
        if constexpr (requires { state.announcement; }) return &state.announcement;
        return nullptr;
      },
      state_);
}

// A commit on an old revision fails and returns the current record. The next notification then commits that record.
void BundleLifecycle::handle_record_changed(Revision revision) {
  if (!commit_ && environment_.context.has_quorum() && versioned_.revision <= revision)
    commit_record(versioned_.record);
}

void BundleLifecycle::schedule_session_commit() {
  if (!std::exchange(has_uncommitted_session_, true)) environment_.schedule_session_commit(id_);
}

void BundleLifecycle::commit_pending_session() {
  if (has_uncommitted_session_) commit_record(versioned_.record);
}

// A later claim of the epoch follows a reconnection of the trunk or a change of the traffic keys.
void BundleLifecycle::handle_event(const BundleClaimed& event) {
  if (auto* releasing = std::get_if<Releasing>(&state_)) {
    releasing->announcement = event.announcement;
  } else {
    state_ = Serving{event.announcement};
  }
  serve_waiting_requests();
}

void BundleLifecycle::handle_event(const BundleFenced& event) {
  auto counter = is_in_state<Moving>() ? ControlCounter::moves_completed : ControlCounter::bundles_fenced;
  if (event.is_idle) counter = ControlCounter::bundles_released;
  if (commit_) {
    state_ = Fenced{counter};
  } else {
    abandon_epoch(counter);
  }
}

// The worker repeats the event, so a release that cannot start now is dropped. A commit cannot be cancelled, and
// may wait out a ledger outage in which the site returns. The first commit therefore changes nothing.
void BundleLifecycle::handle_event(const BundleIdle& /*event*/) {
  ControlContext& context = environment_.context;
  if (!is_settled() || !context.has_quorum() || context.now - last_join_time_ < join_grace_period) return;
  state_ = Releasing{*find_announcement()};
  commit_record(versioned_.record);
}

void BundleLifecycle::handle_event(const BundleFlushed& /*event*/) {
  if (const auto* serving = std::get_if<Serving>(&state_)) state_ = Moving{serving->announcement};
}

void BundleLifecycle::handle_event(const QuotasReported& event) {
  if (commit_ || !is_in_state<Serving>() || !environment_.context.has_quorum()) return;
  ledger::BundleRecord proposed = versioned_.record;
  if (merge_quota_counts(event.counts, environment_.create_stamp().time, proposed)) commit_record(std::move(proposed));
}

void BundleLifecycle::handle_event(const SiteObserved& event) {
  record_observation(event.observation);
  schedule_log_commit();
}

void BundleLifecycle::record_observation(const SiteObservation& observation) {
  if (!unsaved_log_) unsaved_log_ = std::make_unique<SiteLogUpdate>(SiteLogUpdate{versioned_.record.site_log()});
  apply_observation(observation, environment_.create_stamp().time, *unsaved_log_);
}

// A commit in flight may have an earlier log, and its result repeats this.
void BundleLifecycle::schedule_log_commit() {
  if (!unsaved_log_ || commit_) return;
  if (unsaved_log_->log.SerializeAsString() == versioned_.record.site_log().SerializeAsString() &&
      unsaved_log_->chunk.outages().empty()) {
    unsaved_log_.reset();
  } else if (!std::exchange(is_log_commit_scheduled_, true)) {
    environment_.schedule_log_commit(id_);
  }
}

bool BundleLifecycle::try_commit_site_log() {
  if (unsaved_log_) {
    ControlContext& context = environment_.context;
    if (commit_ || !is_in_state<Serving>() || !context.has_quorum() || !log_budget_.try_acquire_token(context.now))
      return false;
    commit_record(versioned_.record);
  }
  is_log_commit_scheduled_ = false;
  return true;
}

void BundleLifecycle::cancel_move() {
  if (const auto* moving = std::get_if<Moving>(&state_)) state_ = Serving{moving->announcement};
  environment_.post_command(id_, MoveBundle{id_, /*is_cancelled=*/true});
}

// The resignation normally fails, because a later owner has changed the record. It applies if the gateway's epoch is
// ahead of the ledger's; without it the record would name this server for ever.
void BundleLifecycle::abandon_epoch(ControlCounter counter) {
  ++environment_.context.counters[counter];
  environment_.release_record(id_, versioned_, /*is_resigned=*/counter != ControlCounter::bundles_released);
  end_ownership();
}

void BundleLifecycle::end_ownership() {
  if (installed_epoch_ != Epoch{}) environment_.post_command(id_, RemoveBundle{id_});
  state_ = Ended{};
}

void BundleLifecycle::commit_record(ledger::BundleRecord record,
                                    std::optional<Transaction::Condition> eviction_condition) {
  record.clear_has_unapplied_change();
  if (unsaved_log_) *record.mutable_site_log() = unsaved_log_->log;
  Transaction transaction = make_record_transaction(id_, versioned_.revision, record);
  if (eviction_condition && changes_only_owner(versioned_.record, record)) transaction.writes.pop_back();
  transaction.conditions.push_back(environment_.membership.make_condition());
  if (record.public_key() != versioned_.record.public_key()) {
    std::ranges::move(make_history_writes(id_, versioned_.record, record, environment_.create_stamp()),
                      std::back_inserter(transaction.writes));
  }
  if (const std::vector<std::string> alerts = list_quota_alerts(versioned_.record, record); !alerts.empty())
    transaction.writes.push_back(make_audit_write(record.name(), "data cap", alerts, environment_.create_stamp(), id_));
  const bool has_chunk = unsaved_log_ && !unsaved_log_->chunk.outages().empty();
  if (has_chunk) transaction.writes.push_back(make_chunk_write(id_, unsaved_log_->chunk));
  if (eviction_condition) transaction.conditions.push_back(std::move(*eviction_condition));
  // An award holds up a join or an orphan. A later commit delays at most the first packets of a restarted site.
  transaction.is_deferrable = !is_in_state<Awarded>();
  has_uncommitted_session_ = false;
  commit_ = {++environment_.last_commit_id, std::move(record), has_chunk};
  environment_.start_commit(id_, commit_->id, std::move(transaction));
}

void BundleLifecycle::handle_commit_result(const TransactionResult& result) {
  ControlContext& context = environment_.context;
  ledger::BundleRecord& record = versioned_.record;
  const RatePlan previous_plan = get_rate_plan(record);
  const SiteAssignment previous_assignment = get_assignment(record);
  const bool is_new_session = result.is_applied && !record.has_session();
  if (result.is_applied && commit_->has_chunk) unsaved_log_->chunk.Clear();
  const ledger::BundleRecord proposed = std::exchange(commit_, std::nullopt).value().proposed;
  versioned_.revision = result.is_applied ? result.revision : result.current[0].revision;
  if (result.is_applied) {
    record = proposed;
  } else {
    ++context.counters[ControlCounter::commit_conflicts];
    const ledger::BundleRecord previous = record;
    if (!record.ParseFromString(result.current[0].value)) record.Clear();
    // This server has accepted those sessions without a commit.
    if (!is_in_state<Awarded>() && environment_.is_own_record(record) && copy_pending_sessions(previous, record))
      schedule_session_commit();
  }
  rewrap_session_secrets();
  if (!environment_.is_own_record(record)) return handle_lost_ownership(proposed);
  const bool is_new_epoch = Epoch{record.epoch()} != installed_epoch_;
  if (is_new_epoch) {
    install_epoch(is_new_session);
  } else if (const auto* fenced = std::get_if<Fenced>(&state_)) {
    return abandon_epoch(fenced->counter);
  } else if (const auto* releasing = std::get_if<Releasing>(&state_)) {
    state_ = Serving{releasing->announcement};
    if (result.is_applied && context.now - last_join_time_ >= join_grace_period)
      environment_.post_command(id_, RemoveBundle{id_, /*requires_idle=*/true});
  }
  // After a fence, the worker installs the new epoch without the plan of the previous one.
  if (const RatePlan plan = get_rate_plan(record); plan != previous_plan || (is_new_epoch && plan != RatePlan{}))
    environment_.post_command(id_, SetRatePlan{id_, plan});
  if (SiteAssignment assignment = get_assignment(record); !is_new_epoch && assignment != previous_assignment)
    environment_.post_command(id_, SetSiteAssignment{id_, std::move(assignment)});
  schedule_log_commit();
  serve_waiting_requests();
}

void BundleLifecycle::handle_lost_ownership(const ledger::BundleRecord& proposed) {
  if (const auto* awarded = std::get_if<Awarded>(&state_)) {
    const ledger::BundleRecord& record = versioned_.record;
    // The auctioneer has not seen a change within the epoch that the award replaces.
    if (awarded->replaces_member && record.owner_id() != 0 && record.epoch() + 1 == proposed.epoch())
      return commit_record(make_owned_record(proposed.is_stall_move()));
    send_award_response(environment_.messenger, awarded->auctioneer_id, id_, /*is_accepted=*/false);
  }
  end_ownership();
}

void BundleLifecycle::install_epoch(bool is_new_session) {
  const ledger::BundleRecord& record = versioned_.record;
  Bytes handover;
  if (auto* awarded = std::get_if<Awarded>(&state_)) {
    handover = std::move(awarded->handover);
    if (handover.empty()) ++environment_.context.counters[ControlCounter::auctions_won];
    if (record.is_stall_move()) ++environment_.context.counters[ControlCounter::stall_moves];
  }
  state_ = Claiming{};
  installed_epoch_ = Epoch{record.epoch()};
  auto secret = environment_.handshaker.unwrap_session_secret(id_, record.session());
  if (!secret) {
    // No agent has this secret, so the session carries nothing and the site's next join replaces it.
    spdlog::error("the group key does not open the session secret: bundle_id={}", to_underlying(id_));
    secret = environment_.context.random.generate_array<sizeof(Key)>();
  }
  environment_.post_command(
      id_,
      InstallBundle{id_, installed_epoch_, environment_.membership.get_incarnation(), SessionId{record.session().id()},
                    *secret, get_addresses(record), ShardId(record.gateway_id()), std::move(handover),
                    record.is_stall_move(), is_new_session, get_assignment(record), environment_.context.self_id,
                    static_cast<uint64_t>(environment_.membership.make_condition().revision)});
}

}  // namespace stackbond
