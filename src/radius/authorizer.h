#pragma once

#include <set>

#include "radius/client.h"
#include "radius/schedule.h"

namespace stackbond::radius {

// Applies `changes`, each in one transaction with the write of the element of `writes` that has the same index. Throws
// like apply_changes().
void commit_authorizations(LedgerClient& ledger, std::vector<SubscriberChange> changes,
                           const std::vector<Transaction>& writes);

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
  struct Update {
    BundleId id{};
    KeyValue entry;
    Authorization authorization;
    SubscriberChange change;
  };

  // Returns nothing if the ledger has the answer already.
  std::optional<Update> plan_update(const Subscriber& subscriber, const KeyValue& entry, const Packet& response);
  void apply_updates(std::span<const Update> updates);
  void store_error(BundleId id, const KeyValue& entry, const std::string& error);

  GroupOptions options_;
  LedgerClient& ledger_;
  Exchange exchange_;
  Status& status_;
  Schedule schedule_;
  // Their latest answer could not be applied.
  std::set<BundleId> failed_ids_;
};

}  // namespace stackbond::radius
