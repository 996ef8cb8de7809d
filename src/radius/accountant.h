#pragma once

#include <deque>
#include <future>
#include <random>

#include "radius/client.h"
#include "radius/schedule.h"
#include "radius/session_limits.h"

namespace stackbond::radius {

// Reports the subscribers' sessions to RADIUS. It writes each figure to the ledger by compare-and-swap before it sends
// it, so a successor continues the same sessions with figures that are no lower. Its functions throw LedgerTimeout,
// after which the object must be discarded.
class Accountant {
 public:
  // Returns the gateways' totals. It omits the subscribers whose gateway does not answer.
  using UsageQuery = std::function<UsageMap(const BundleRecords&, const std::set<BundleId>& periodic_ids)>;

  // `exchange` runs on another thread, one call at a time, so sessions are recorded while it waits for a server. With a
  // `launch_policy` of std::launch::deferred, it runs within process_subscribers().
  Accountant(GroupOptions options, LedgerClient& ledger, Exchange exchange, UsageQuery query_usage,
             SessionLimits& limits, std::launch launch_policy = std::launch::async);

  Schedule& get_schedule() { return schedule_; }
  // Updates the accounts of the result of Schedule::take_due_subscribers(), and sends their requests.
  void process_subscribers(const BundleRecords& records, TimePoint now);

 private:
  struct Entry {
    Account account;
    Revision revision = 0;
    std::string name;
    bool is_queued = false;
    // When this object last updated `account`, unless another one may have done so since.
    std::optional<TimePoint> update_time;
  };

  // Returns false if that is not possible yet.
  bool exclude_earlier_usage();
  void copy_classes(std::map<BundleId, Account>& accounts);
  // Returns the subscribers whose account is now as given. The others' entries are refreshed.
  std::vector<BundleId> store_accounts(const std::map<BundleId, Account>& accounts);
  void enqueue_subscriber(BundleId id);
  [[nodiscard]] bool is_origin_acknowledged() const;
  std::vector<Packet> dequeue_requests(TimePoint now);
  void start_exchange(TimePoint now);
  void handle_responses(const std::vector<std::optional<Packet>>& responses, TimePoint now);

  GroupOptions options_;
  LedgerClient& ledger_;
  Exchange exchange_;
  UsageQuery query_usage_;
  SessionLimits& limits_;
  std::launch launch_policy_;
  Schedule schedule_;
  KeyValue origin_entry_;
  absl::flat_hash_map<BundleId, Entry> entries_;
  // The subscribers that have a request to send.
  std::deque<BundleId> queue_;
  std::minstd_rand random_{std::random_device()()};
  // The state that each request of the current exchange reports. It is empty for an Accounting-On.
  std::vector<std::pair<BundleId, AccountingSession>> sent_sessions_;
  // Declared last, because its destructor waits for the thread that uses `exchange_`.
  std::future<std::vector<std::optional<Packet>>> responses_;
};

}  // namespace stackbond::radius
