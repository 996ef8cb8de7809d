#pragma once

#include <functional>
#include <set>
#include <variant>

#include "base/token_bucket.h"
#include "group/membership.h"
#include "group/versioned_record.h"
#include "ledger/history_records.h"
#include "server/handshaker.h"
#include "server/worker_messages.h"

namespace stackbond {

using CommandSink = std::function<void(BundleId, WorkerCommand)>;

// What the BundleLifecycles of one server share.
struct LifecycleEnvironment {
  ControlContext& context;
  Membership& membership;
  Messenger& messenger;
  Handshaker& handshaker;
  CommandSink post_command;
  // Passes the result to handle_commit_result() of the bundle, if that still waits for `commit_id`.
  std::function<void(BundleId, uint64_t commit_id, Transaction)> start_commit;
  // Asks for a call of commit_pending_session() after a delay.
  std::function<void(BundleId)> schedule_session_commit;
  // Asks for calls of try_commit_site_log() until one returns true.
  std::function<void(BundleId)> schedule_log_commit;
  // If the peers have the quorum that this server lacks, reports the bundle as stalled and returns true.
  std::function<bool(BundleId, Epoch)> report_lost_quorum;
  // Removes this server from the record of a bundle whose lifecycle ends.
  std::function<void(BundleId, VersionedRecord, bool is_resigned)> release_record;
  // For the audit record of a completed key rotation, or of a data cap.
  std::function<ChangeStamp()> create_stamp;
  ShardSet reachable_shards;
  uint64_t last_commit_id = 0;

  [[nodiscard]] bool is_own_record(const ledger::BundleRecord& record) const {
    return ServerId(record.owner_id()) == context.self_id &&
           Incarnation{record.owner_incarnation()} == membership.get_incarnation();
  }
};

Transaction make_record_transaction(BundleId bundle_id, Revision revision, const ledger::BundleRecord& record);
void send_award_response(Messenger& messenger, ServerId auctioneer_id, BundleId bundle_id, bool is_accepted);

// The control side of one bundle at its owner, from the award to the end of the ownership. It commits epochs and
// sessions, installs them in the worker, and answers the site's requests. At most one commit is in flight, and only a
// commit's result changes the record, except that a pending session is added in memory first.
//
//   Awarded -> Claiming -> Serving <-> Moving
//                  ^          |  ^
//                  |          v  |
//                  |       Releasing
//                  +-- a commit of a new epoch, from any later state
//
// Any state leads to Ended when the ledger names another owner. A fence does too, by way of Fenced if a commit is in
// flight.
class BundleLifecycle {
 public:
  // The first commit is in flight, and the worker does not have the bundle.
  struct Awarded {
    ServerId auctioneer_id{};
    // The bundle's owner is a member, so the commit depends on that owner's epoch and not on its member record.
    bool replaces_member = false;
    // From the previous owner in a planned move.
    Bytes handover;
  };
  // The worker has the epoch, and the gateway has not accepted its claim.
  struct Claiming {};
  // The gateway has accepted the claim, and `announcement` tells the agent of the term.
  struct Serving {
    Bytes announcement;
  };
  // The worker has flushed the bundle for a planned move, and carries upstream packets until it is fenced.
  struct Moving {
    Bytes announcement;
  };
  // The bundle is idle, and a commit tests the ledger. The worker then drops the bundle if it is still idle.
  struct Releasing {
    Bytes announcement;
  };
  // The gateway knows a higher epoch, which may be the one that this server is committing.
  struct Fenced {
    ControlCounter counter{};
  };
  struct Ended {};
  using State = std::variant<Awarded, Claiming, Serving, Moving, Releasing, Fenced, Ended>;

  BundleLifecycle(LifecycleEnvironment& environment, BundleId bundle_id, VersionedRecord versioned)
      : environment_(environment),
        id_(bundle_id),
        award_time_(environment.context.now),
        versioned_(std::move(versioned)) {}

  // Starts the first commit, or ends the lifecycle if the bundle would have no session. `request` is the award's.
  void accept_award(ServerId auctioneer_id, const control::Award& award, const std::optional<SiteRequest>& request);

  [[nodiscard]] const State& get_state() const { return state_; }
  template <typename Alternative>
  [[nodiscard]] bool is_in_state() const {
    return std::holds_alternative<Alternative>(state_);
  }
  [[nodiscard]] const VersionedRecord& get_record() const { return versioned_; }
  [[nodiscard]] ShardId get_shard_id() const { return ShardId(versioned_.record.gateway_id()); }
  [[nodiscard]] TimePoint get_award_time() const { return award_time_; }
  // Returns the epoch that the worker has, or 0.
  [[nodiscard]] Epoch get_installed_epoch() const { return installed_epoch_; }
  // Returns 0 if no commit is in flight.
  [[nodiscard]] uint64_t get_commit_id() const { return commit_ ? commit_->id : 0; }
  // Returns whether the gateway has accepted the bundle and no commit is in flight.
  [[nodiscard]] bool is_settled() const { return !commit_ && find_announcement() != nullptr; }

  void serve_request(const SiteRequest& request);
  void handle_commit_result(const TransactionResult& result);
  // An operator has changed the record at `revision`.
  void handle_record_changed(Revision revision);
  // Keeps the secrets of the record in memory under the primary group key, so that they outlast the other key.
  void rewrap_session_secrets() { environment_.handshaker.rewrap_session_secrets(id_, versioned_.record); }
  void commit_pending_session();
  // Returns false if the commit must wait.
  bool try_commit_site_log();
  void cancel_move();
  // Removes the bundle from the worker, and commits nothing.
  void end_ownership();

  // The events of the installed epoch.
  void handle_event(const BundleClaimed& event);
  void handle_event(const BundleFenced& event);
  void handle_event(const BundleIdle& event);
  void handle_event(const BundleFlushed& event);
  void handle_event(const QuotasReported& event);
  void handle_event(const SiteObserved& event);

 private:
  struct Commit {
    uint64_t id = 0;
    ledger::BundleRecord proposed;
    // It writes the chunk of `unsaved_log_`.
    bool has_chunk = false;
  };

  // A site that keeps restarting gets one new session, and so one commit and claim, per interval after a burst.
  static constexpr Duration session_interval = 1s;
  static constexpr int max_session_burst = 8;

  void serve_join(const SiteRequest& request);
  void accept_join(const SiteRequest& request, const ledger::Session& session);
  void serve_confirmation(const SiteRequest& request);
  bool try_refuse_ended_term(const SiteRequest& request);
  void send_announcement(const SiteRequest& request);
  void serve_waiting_requests();
  void schedule_session_commit();
  void record_observation(const SiteObservation& observation);
  void schedule_log_commit();
  [[nodiscard]] const Bytes* find_announcement() const;

  [[nodiscard]] ledger::BundleRecord make_owned_record(bool is_stall_move) const;
  // `eviction_condition` holds if the previous owner is no member.
  void commit_record(ledger::BundleRecord record, std::optional<Transaction::Condition> eviction_condition = {});
  void handle_lost_ownership(const ledger::BundleRecord& proposed);
  void install_epoch(bool is_new_session);
  void abandon_epoch(ControlCounter counter);

  LifecycleEnvironment& environment_;
  BundleId id_;
  TimePoint award_time_;
  VersionedRecord versioned_;
  State state_ = Awarded{};
  Epoch installed_epoch_{};
  std::optional<Commit> commit_;
  // The record has a pending session that the ledger lacks.
  bool has_uncommitted_session_ = false;
  TimePoint last_join_time_ = distant_past;
  TokenBucket session_budget_{session_interval, max_session_burst};
  WaitingRequests waiting_;
  // Null while the record has it all. Every commit includes it.
  std::unique_ptr<SiteLogUpdate> unsaved_log_;
  bool is_log_commit_scheduled_ = false;
  // Bounds the commits that a site with failing channels causes.
  TokenBucket log_budget_{120s, 10};
};

}  // namespace stackbond
