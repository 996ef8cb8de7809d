#pragma once

#include "provisioning/group_records.h"
#include "provisioning/usage_snapshots.h"

namespace stackbond {

using BundleRecords = std::map<BundleId, ledger::BundleRecord>;

struct UsageResult {
  UsageMap totals;
  // A gateway has answered without some of the requested counters.
  bool lacks_counters = false;
};

// Asks the gateways for the totals of `records`, and waits until the ledger has them. `periodic_ids` get those of the
// latest checkpoint instead, which costs no commit. The result lacks those for which an element is added to `errors`.
UsageResult query_usage(LedgerClient& client, const QueryOptions& options, const GroupRecords& group,
                        const BundleRecords& records, std::vector<std::string>& errors,
                        const std::set<BundleId>& periodic_ids = {});

}  // namespace stackbond
