#pragma once

#include <set>

#include "ctl/cli/group_view.h"
#include "provisioning/usage_snapshots.h"

namespace stackbond::ctl {

using BundleRecords = std::map<BundleId, ledger::BundleRecord>;

// Asks the gateways for the totals of `records`, and waits until the ledger has them. `periodic_ids` get those of the
// latest checkpoint instead, which costs no commit. The result lacks those for which an element is added to `errors`.
UsageMap query_usage(Context& context, const GroupView& group, const BundleRecords& records,
                     std::vector<std::string>& errors, const std::set<BundleId>& periodic_ids = {});
// Throws std::runtime_error unless every gateway answers, because a bill must not rest on a partial answer.
UsageMap query_complete_usage(Context& context, const BundleRecords& records);

// Includes the start and excludes the end. The defaults are the subscriber's addition and the present.
struct UsagePeriod {
  std::optional<absl::CivilDay> start_date;
  std::optional<absl::CivilDay> end_date;
};

Report run_subscriber_usage(Context& context, const UsagePeriod& period, char separator);
Report run_usage_snapshot(Context& context);

}  // namespace stackbond::ctl
