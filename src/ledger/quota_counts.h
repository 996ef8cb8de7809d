#pragma once

// The ledger's copy of what a site reports of its data caps. It follows the reports in steps, and serves a site that is
// offline or has a new router.

#include "ledger/history_records.h"
#include "wire/site_documents.h"

namespace stackbond {

// Returns at most max_channel_count.
std::vector<QuotaCount> list_quota_counts(const ledger::BundleRecord& record);

// Returns the element of `counts` with the interface and the period of `count`, or null.
const QuotaCount* find_count_of_period(const std::vector<QuotaCount>& counts, const QuotaCount& count);

// In these two, `saved` is the result of find_count_of_period(). The first is true if that is null.
bool is_worth_saving(const QuotaCount* saved, const QuotaCount& count);
// Returns 80 or 100 if only `count` has reached that part of its quota, or else 0.
int find_new_alert_percent(const QuotaCount* saved, const QuotaCount& count);

// Raises the counts of `record` to the `reported` ones whose period may contain `now`. Returns whether it has changed.
bool merge_quota_counts(const std::vector<QuotaCount>& reported, WallTime now, ledger::BundleRecord& record);

// Returns a line of the audit log for each alert that `current` has reached since `previous`.
std::vector<std::string> list_quota_alerts(const ledger::BundleRecord& previous, const ledger::BundleRecord& current);

}  // namespace stackbond
