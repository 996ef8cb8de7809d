#pragma once

#include <set>

#include "radius/answer_writer.h"
#include "radius/client.h"
#include "radius/schedule.h"
#include "radius/session_limits.h"

namespace stackbond::radius {

// Asks RADIUS about each subscriber, and applies the answer to the ledger whenever it changes. Joins read only the
// ledger.
class Authorizer {
 public:
  Authorizer(GroupOptions options, LedgerClient& ledger, AsyncExchange& exchange, SessionLimits& limits, Status& status)
      : options_(std::move(options)),
        ledger_(ledger),
        exchange_(exchange),
        limits_(limits),
        status_(status),
        schedule_(options_.authorization_interval, {}) {}

  Schedule& get_schedule() { return schedule_; }
  // Takes the result of Schedule::take_due_subscribers(), and applies the answers that have arrived. Throws
  // LedgerTimeout, after which the object and its exchange must be discarded.
  void process_subscribers(const BundleRecords& records, TimePoint now);

 private:
  struct PendingRequest {
    // Its state before the request was sent.
    Subscriber subscriber;
    TimePoint start_time;
  };

  void start_requests(const BundleRecords& records, TimePoint now);
  // Returns when to ask again if `response` is a rejection that does not count yet.
  std::optional<Duration> defer_rejection(const Subscriber& subscriber, const Packet& response);
  // Returns whether a server may count a session of this group for the subscriber's User-Name. An Accounting-On
  // is the Stop of all sessions that the ledger does not have.
  bool has_unacknowledged_stop(const Subscriber& subscriber);

  GroupOptions options_;
  LedgerClient& ledger_;
  AsyncExchange& exchange_;
  SessionLimits& limits_;
  Status& status_;
  Schedule schedule_;
  AnswerWriter writer_{ledger_};
  std::map<BundleId, PendingRequest> pending_requests_;
  // From SessionLimits::take_stopped_ids(). Each waits for the end of its pending request.
  std::set<BundleId> stopped_ids_;
  // The consecutive rejections that have not suspended their subscriber yet.
  std::map<BundleId, int> rejection_counts_;
  // Each subscriber's latest answer, if it could not be applied.
  std::map<BundleId, Answer> failed_answers_;
};

}  // namespace stackbond::radius
