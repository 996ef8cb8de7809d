#pragma once

#include "operations/group_view.h"
#include "provisioning/usage_query.h"

namespace stackbond::ctl {

// Throws std::runtime_error unless every gateway answers, because a bill must not rest on a partial answer.
UsageMap query_complete_usage(Context& context, const BundleRecords& records);

// Includes the start and excludes the end. The defaults are the subscriber's addition and the present.
struct UsagePeriod {
  std::optional<absl::CivilDay> start_date;
  std::optional<absl::CivilDay> end_date;
};

// With `selected_records`, it lists no other subscriber.
Report run_subscriber_usage(Context& context, const UsagePeriod& period, char separator,
                            const std::optional<BundleRecords>& selected_records = {});
Report run_usage_snapshot(Context& context);

}  // namespace stackbond::ctl
