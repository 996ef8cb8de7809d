#pragma once

#include <deque>

#include "radius/client.h"
#include "radius/schedule.h"
#include "radius/session_limits.h"

namespace stackbond::radius {

// Reports the subscribers' sessions to RADIUS. It writes each figure to the ledger by compare-and-swap before it sends
// it, so a successor continues the same sessions with figures that are no lower. Its functions throw LedgerTimeout,
// after which the object and its exchange must be discarded.
class Accountant {
 public:
  // Returns the gateways' totals. It omits the subscribers whose gateway does not answer.
  using UsageQuery = std::function<UsageMap(const BundleRecords&, const std::set<BundleId>& periodic_ids)>;

  // No function waits long for `exchange`, so sessions are recorded while the servers are silent.
  Accountant(GroupOptions options, LedgerClient& ledger, AsyncExchange& exchange, UsageQuery query_usage,
             SessionLimits& limits);

  Schedule& get_schedule() { return schedule_; }
  // Updates the accounts of the result of Schedule::take_due_subscribers(), and sends their requests.
  void process_subscribers(const BundleRecords& records, TimePoint now);

 private:
  struct Entry {
    Account account;
    Revision revision = 0;
    std::string name;
    // It is in one of the queues, or its request is pending.
    bool is_queued = false;
    // When this object last updated `account`, unless another one may have done so since.
    std::optional<TimePoint> update_time;
    // No instance has sent the Start of the first session: it became the first by a write of this object.
    bool is_start_unsent = false;
    // The start_time of the latest session for which SessionLimits::delay_start_until_answer() was called.
    std::optional<int64_t> delayed_start_time;
    // How long its Starts have waited only for a removed subscriber with its name, since its latest unanswered Start.
    Duration predecessor_wait_time{};
    // The same, including the time in which accounting may have had an outage.
    Duration total_predecessor_wait_time{};
    // When defer_start() last updated predecessor_wait_time, if that wait continues.
    std::optional<TimePoint> predecessor_check_time;
    // The value of response_count_ when that wait began.
    std::optional<uint64_t> initial_response_count;
  };

  // Returns false if that is not possible yet.
  bool exclude_earlier_usage();
  void copy_classes(std::map<BundleId, Account>& accounts, TimePoint now);
  // Stores the latest answer's Class in the sessions to which it belongs: those that have had no other, and the current
  // session of each of `sending_ids` if its Start is unsent.
  void refresh_classes(const std::vector<BundleId>& sending_ids);
  // Sets the account of the subscriber's entry to the ledger's value.
  void set_account(BundleId id, Account account, Revision revision);
  // Returns the subscribers whose account is now as given. The others' entries are refreshed.
  std::vector<BundleId> store_accounts(const std::map<BundleId, Account>& accounts);
  void enqueue_subscriber(BundleId id);
  [[nodiscard]] bool is_origin_acknowledged() const;
  void start_requests(TimePoint now);
  // Returns whether the subscriber's next request is a Start that must wait, and begins that wait.
  bool defer_start(BundleId id, TimePoint now);
  // Returns whether the Start must wait for the records of a removed subscriber with the same name.
  bool defer_start_for_predecessor(BundleId id, Duration elapsed_time);
  void start_request(BundleId id);
  void handle_results(const AsyncExchange::Results& results, TimePoint now);

  GroupOptions options_;
  LedgerClient& ledger_;
  AsyncExchange& exchange_;
  UsageQuery query_usage_;
  SessionLimits& limits_;
  Schedule schedule_;
  KeyValue origin_entry_;
  absl::flat_hash_map<BundleId, Entry> entries_;
  // The subscribers that have a session with is_answer_pending.
  std::set<BundleId> unanswered_ids_;
  // The number of records that a server has acknowledged.
  uint64_t response_count_ = 0;
  // The subscribers that have a request to send.
  std::deque<BundleId> queue_;
  // Those whose request was not answered, each with the time of its retry.
  std::deque<std::pair<TimePoint, BundleId>> retry_queue_;
  // The state that each pending request reports.
  std::map<BundleId, AccountingSession> sent_sessions_;
  // When the Accounting-On may be sent. It is no_deadline while that request is pending.
  TimePoint origin_send_time_ = distant_past;
};

}  // namespace stackbond::radius
