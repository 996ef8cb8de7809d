#pragma once

#include "ledger/store.h"
#include "radius/account.h"
#include "radius/request_queue.h"
#include "radius/requests.h"
#include "radius/server_pool.h"

namespace stackbond::radius {

// The two clocks at one instant.
struct ClockReading {
  TimePoint time;
  WallTime wall_time;
};

using Classes = google::protobuf::RepeatedPtrField<std::string>;

// One subscriber's Account, with the times of its updates and records. A record is sent only while the ledger has the
// account, so another leader continues the same sessions with the same Class and with figures that are no lower.
class SubscriberAccount {
 public:
  static constexpr Duration retry_delay = 1s;

  SubscriberAccount(const GroupOptions& options, BundleId id) : options_(&options), id_(id) {}

  [[nodiscard]] const Account& get_account() const { return account_; }
  // Returns whether a server may count one of the sessions: it has its answer, and its Stop is not acknowledged.
  [[nodiscard]] bool has_answered_session() const;
  // Returns the open session if it has its answer.
  [[nodiscard]] const AccountingSession* find_answered_open_session() const;
  // Gives `classes` to the sessions that await their answer and have started by `max_start_time`.
  void assign_classes(const Classes& classes, int64_t max_start_time);
  void set_limit_message(const std::optional<std::string>& message);

  // The ledger.
  void load_entry(const KeyValue& entry);
  // Returns the entry's new value with its present revision, if it has changed and no write is pending.
  std::optional<KeyValue> start_write();
  void finish_write(Revision revision);
  [[nodiscard]] bool is_writing() const { return is_writing_; }

  // The usage.
  void schedule_update(TimePoint due_time, Priority priority);
  [[nodiscard]] Demand get_update_demand() const;
  void start_update();
  // `totals` is null if the query has failed. Only with `is_forced` do the sessions then follow `record`.
  void finish_update(const ledger::BundleRecord& record, const provisioning::UsageTotals* totals, bool is_forced,
                     bool splits_session, const ClockReading& clock);

  // The records of the oldest session.
  [[nodiscard]] Demand get_record_demand() const;
  Packet start_record(const std::string& name, WallTime now);
  // Returns whether the started record may go to another server than the first.
  [[nodiscard]] bool may_use_backup() const;
  // Returns whether a Stop has been acknowledged.
  bool finish_record(const RequestResult& result, TimePoint now);
  // Returns whether the latest record has had no response from any server.
  [[nodiscard]] bool has_failed_record() const { return retry_time_.has_value(); }
  // Returns whether the servers answer other records, and persistently not this subscriber's.
  [[nodiscard]] bool is_ignored() const;

  // The RepeatedStops. start_repeat() returns the server's index and the Stop.
  [[nodiscard]] Demand get_repeat_demand() const;
  std::pair<size_t, Packet> start_repeat(const std::string& name, WallTime now);
  void finish_repeat(const RequestResult& result, TimePoint now);

 private:
  [[nodiscard]] std::optional<size_t> find_server_index(const std::string& address) const;

  const GroupOptions* options_;
  BundleId id_;
  Account account_;
  // What the ledger has after the pending write.
  std::string stored_value_;
  Revision revision_ = 0;
  bool is_writing_ = false;

  Demand next_update_;
  bool is_updating_ = false;
  std::optional<TimePoint> update_time_;
  bool has_unsent_update_ = false;
  // The previous leader may have failed while it awaited the response to an Interim-Update.
  bool may_have_inherited_update_ = false;
  bool had_backup_at_load_ = false;

  // The type of the pending record.
  std::optional<StatusType> pending_type_;
  std::optional<TimePoint> retry_time_;
  int ignored_count_ = 0;

  // no_deadline while a repeat is pending.
  TimePoint repeat_time_ = distant_past;
  int repeat_index_ = 0;
  // The server of that RepeatedStop has answered it once, so the next copy follows what it had queued.
  bool has_repeat_response_ = false;
};

}  // namespace stackbond::radius
