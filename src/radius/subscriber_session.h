#pragma once

#include "provisioning/usage_query.h"
#include "radius/answer_writer.h"
#include "radius/control_accounts.h"
#include "radius/subscriber_account.h"

namespace stackbond::radius {

// What all SubscriberSessions of a leader share.
struct SessionContext : ClockReading {
  const GroupOptions& options;
  ControlAccounts controls;
  // The ledger has the accounts. Until then, no session is recorded.
  bool has_accounts = false;
  // The ledger says that the Accounting-On is acknowledged. Until then, a server may count sessions that it lacks.
  bool is_accounting_on = false;
  // No accounting server answers, or the Accounting-On cannot be sent.
  bool is_accounting_stalled = false;
};

// All RADIUS requests about one User-Name. Sans-I/O.
//
// Each session has the order Access-Request, Start, Interim-Updates, Stop, and the sessions follow one another. A
// session awaits its answer without a timeout, because its usage waits in the ledger.
//
// A rejection has three causes that give the same packets:
// - The account is closed. Only this suspends.
// - The server permits one session and counts ours. So the open session is split: it gets its Stop while the traffic
//   continues, and the next request is about the new session.
// - The server's database fails. So a rejection counts only after that server has accepted one of the ControlAccounts.
class SubscriberSession {
 public:
  // Each has at most one pending request.
  enum class Function : uint8_t { authorization, usage, accounting, repeated_stop };

  SubscriberSession(std::string name, SessionContext& context) : name_(std::move(name)), context_(context) {}

  // Call it for each version of the record of a subscriber with this name. `authorization` is read only for the first.
  void handle_record(BundleId id, ledger::BundleRecord record, const Authorization& authorization, bool is_initial);
  void load_account(BundleId id, const KeyValue& entry);
  // Call it when a server has acknowledged the Accounting-On.
  void handle_stop_response();
  void request_control();

  // Call it after each other function. Returns the accounts that must be written, each with its present revision.
  std::vector<std::pair<BundleId, KeyValue>> start_writes();
  void finish_write(BundleId id, Revision revision) { subscribers_.at(id).account.finish_write(revision); }

  // Each start_*() function below requires that the demand of its Function is due.
  [[nodiscard]] Demand get_demand(Function function) const;

  // Returns nothing if the request must wait for longer.
  std::optional<Packet> start_access_request();
  // If it returns an answer, the caller applies it and then calls finish_answer().
  std::optional<Answer> finish_access_request(const RequestResult& result);
  void finish_answer(const AnswerResult& result);

  // Adds the subscribers that need their totals. Those of `periodic_ids` may get the latest checkpoint's.
  void start_updates(BundleRecords& records, std::set<BundleId>& periodic_ids);
  // `record` is that of start_updates(). `totals` is null if the query has failed.
  void finish_update(BundleId id, const ledger::BundleRecord& record, const provisioning::UsageTotals* totals);

  Packet start_record();
  [[nodiscard]] bool may_use_backup() const { return subscribers_.at(record_id_.value()).account.may_use_backup(); }
  void finish_record(const RequestResult& result);

  // Returns the index of the server and the Stop.
  std::pair<size_t, Packet> start_repeat();
  void finish_repeat(const RequestResult& result);

  [[nodiscard]] bool has_answer_error() const { return find_current() != nullptr && has_answer_error_; }
  // Returns the time of the first of the rejections that have neither been confirmed nor been followed by an
  // acceptance.
  [[nodiscard]] std::optional<TimePoint> find_rejection_time() const;
  // Returns the start of the oldest session that awaits its answer.
  [[nodiscard]] std::optional<WallTime> find_waiting_time() const;

 private:
  struct Subscriber {
    ledger::BundleRecord record;
    SubscriberAccount account;
    // Of the latest Access-Accept.
    Classes classes;
  };

  // From start_access_request() until its answer is stored or discarded.
  struct AccessRequest {
    BundleId id{};
    TimePoint send_time;
    // No session has begun or ended since it was sent, so its answer also serves one that is not recorded yet.
    bool is_current = true;
    // That of the last session that was recorded when it was sent.
    int64_t session_start_time = 0;
    // See Answer.
    int64_t coa_arrival_time = 0;
    // A server may have counted a session of this name at some time while it was pending.
    bool may_exceed_limit = false;
    // The Start of the open session was acknowledged before it was sent.
    bool follows_start = false;
    // A rejection from one of these confirms the previous one.
    ServerSet working_servers;
  };

  // The rejections since the latest answer.
  struct Rejections {
    TimePoint first_time;
    // Of the latest one and its request.
    TimePoint send_time;
    TimePoint receive_time;
    std::string message;
    // Each may have been caused by a session limit.
    bool may_be_limit = true;
    int confirmed_count = 0;
  };

  // Return the subscriber that is not removed, or null.
  [[nodiscard]] const Subscriber* find_current() const;
  Subscriber* find_current();
  void add_subscriber(BundleId id, const ledger::BundleRecord& record, const Authorization& authorization);
  // Call it when a session begins or ends. The next one needs an answer of its own.
  void invalidate_answer();
  void request_answer() { next_request_ = {context_.time, Priority::urgent}; }
  [[nodiscard]] Duration get_request_interval() const;
  [[nodiscard]] bool may_exceed_limit() const;
  // Returns whether a rejection with `message` must be taken for a session limit until the Stop is acknowledged.
  [[nodiscard]] bool needs_stop(bool may_be_limit, const std::string& message) const;
  [[nodiscard]] bool may_confirm_rejection(ServerSet working_servers) const;
  void handle_acceptance(Subscriber& subscriber, size_t server_index);
  // Returns whether the rejection is an answer.
  bool handle_rejection(Subscriber& subscriber, const RequestResult& result);
  bool confirm_rejection(Subscriber& subscriber, size_t server_index, const std::string& message);
  // Splits the open session once it is `min_age` old.
  void request_split(Subscriber& subscriber, Duration min_age);
  // Ends request_, whose answer is stored.
  void settle_request();
  // Returns the subscriber whose record is next, and its demand.
  [[nodiscard]] std::pair<BundleId, Demand> select_record() const;
  [[nodiscard]] std::pair<BundleId, Demand> select_earliest(Demand (SubscriberAccount::*read_demand)() const) const;

  std::string name_;
  SessionContext& context_;
  // A server counts sessions by User-Name, so this includes the removed subscribers with the name.
  std::map<BundleId, Subscriber> subscribers_;
  // Of the one that is not removed, or 0.
  BundleId current_id_{};

  Demand next_request_;
  std::optional<AccessRequest> request_;
  std::optional<Rejections> rejections_;
  // The stored answer is from a request that followed the latest begin or end of a session.
  bool has_current_answer_ = false;
  // The stored answer suspends.
  bool is_refused_ = false;
  bool has_answer_error_ = false;
  // See AnswerResult.
  bool needs_retry_ = false;
  bool needs_split_ = false;
  bool is_control_ = false;
  // Of the latest Disconnect-Request that no acceptance has followed.
  TimePoint disconnect_time_ = distant_past;

  // The subscribers of the pending record and the pending RepeatedStop.
  std::optional<BundleId> record_id_;
  std::optional<BundleId> repeat_id_;
};

}  // namespace stackbond::radius
