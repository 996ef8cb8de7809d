#pragma once

// What a new leader reads from the ledger. The functions block, and throw LedgerTimeout.

#include "ledger/radius.pb.h"
#include "provisioning/radius_config.h"
#include "provisioning/usage_query.h"

namespace stackbond::radius {

// Returns the totals of `records`. It omits the subscribers whose gateway does not answer. See query_usage().
using UsageQuery =
    std::function<UsageMap(LedgerClient& ledger, const BundleRecords& records, const std::set<BundleId>& periodic_ids)>;

struct StoredAccounts {
  // Holds the AccountingOrigin.
  KeyValue origin_entry;
  std::map<BundleId, KeyValue> entries;
};

struct StoredState {
  // Every write of the leader has this condition, which the next leader ends.
  Transaction::Condition fence;
  std::map<BundleId, Authorization> authorizations;
  // Nothing until accounting has begun.
  std::optional<StoredAccounts> accounts;
};

// Fences the earlier leaders, including a paused one, and then reads what they have written.
StoredState take_over_state(LedgerClient& ledger, const GroupOptions& options);

// Excludes each subscriber's usage so far from accounting. Returns nothing unless every gateway answers.
std::optional<StoredAccounts> begin_accounting(LedgerClient& ledger, const Transaction::Condition& fence,
                                               const UsageQuery& query_usage, WallTime now);

// Returns a transaction that writes `entry` if its key has entry.revision and `fence` holds.
Transaction make_fenced_write(const KeyValue& entry, const Transaction::Condition& fence);
// Returns the new revision of `entry`. Throws std::runtime_error if another leader has prevented the write.
Revision check_fenced_write(const KeyValue& entry, const Transaction::Condition& fence,
                            const TransactionResult& result);

}  // namespace stackbond::radius
