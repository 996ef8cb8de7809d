#pragma once

#include <set>

#include "radius/answer_writer.h"
#include "radius/client.h"
#include "radius/schedule.h"

namespace stackbond::radius {

// Asks RADIUS about each subscriber, and applies the answer to the ledger whenever it changes. Joins read only the
// ledger.
class Authorizer {
 public:
  Authorizer(GroupOptions options, LedgerClient& ledger, Exchange exchange, Status& status)
      : options_(std::move(options)),
        ledger_(ledger),
        exchange_(std::move(exchange)),
        status_(status),
        schedule_(options_.authorization_interval, {}) {}

  Schedule& get_schedule() { return schedule_; }
  // Takes the result of Schedule::take_due_subscribers(). Throws LedgerTimeout.
  void process_subscribers(const BundleRecords& records, TimePoint now);

 private:
  // Returns when to ask again if `response` is a rejection that does not count yet.
  std::optional<Duration> defer_rejection(const Subscriber& subscriber, const Packet& response);

  GroupOptions options_;
  LedgerClient& ledger_;
  Exchange exchange_;
  Status& status_;
  Schedule schedule_;
  AnswerWriter writer_{ledger_};
  // The consecutive rejections that have not suspended their subscriber yet.
  std::map<BundleId, int> rejection_counts_;
  // Their latest answer could not be applied.
  std::set<BundleId> failed_ids_;
};

}  // namespace stackbond::radius
