#include "operations/subscriber_usage.h"

#include <fmt/ranges.h>

#include "operations/holder_retry.h"
#include "provisioning/clock_query.h"
#include "provisioning/csv.h"
#include "supervisor/member_files.h"

namespace stackbond::ctl {

UsageMap query_complete_usage(Context& context, const BundleRecords& records) {
  std::vector<std::string> errors;
  UsageMap totals;
  BundleRecords remaining_records = records;
  const auto query_holders = [&](const GroupView& group) {
    errors.clear();
    UsageResult result = query_usage(context.ledger, context, group, remaining_records, errors, {});
    for (const auto& [id, usage] : result.totals) remaining_records.erase(id);
    totals.merge(result.totals);
    if (errors.empty()) return HolderQueryResult::complete;
    return result.lacks_counters ? HolderQueryResult::counters_missing : HolderQueryResult::failed;
  };
  retry_during_handover([&] { return GroupView(context.ledger); }, holder_retry_timeout, query_holders);
  if (!errors.empty()) throw std::runtime_error(fmt::format("the usage is incomplete: {}", fmt::join(errors, "; ")));
  return totals;
}

Report run_subscriber_usage(Context& context, const UsagePeriod& period, char separator,
                            const std::optional<BundleRecords>& selected_records) {
  if (period.start_date && period.end_date && *period.start_date >= *period.end_date)
    throw std::invalid_argument("expected a later date for --to than for --from, because the period excludes its end");
  const CsvRow keys{"name", "id", "removed", "down_bytes", "up_bytes", "down_packets", "up_packets"};
  Report report{{{"usage", Json::array()}}, format_csv_row(keys, separator)};
  const auto read_snapshot = [&](absl::CivilDay date) {
    supervisor::MemberFiles archive(context.ledger_options);
    return read_usage_snapshot(context.ledger, archive, date, report.warnings);
  };
  UsageMap start_totals = period.start_date ? read_snapshot(*period.start_date) : UsageMap();
  const BundleRecords records = selected_records ? *selected_records : context.ledger.list_bundles();
  UsageMap end_totals = period.end_date ? read_snapshot(*period.end_date) : query_complete_usage(context, records);
  for (const auto& [id, record] : records) {
    const provisioning::UsageTotals usage = subtract_usage(end_totals[id], start_totals[id]);
    const Json values{record.name(),    to_underlying(id),    record.is_removed(), usage.down_bytes(),
                      usage.up_bytes(), usage.down_packets(), usage.up_packets()};
    Json& row = report.json["usage"].emplace_back();
    CsvRow cells;
    for (size_t index = 0; index < keys.size(); ++index)
      cells.push_back(format_value(row[keys[index]] = values[index]));
    report.text += format_csv_row(cells, separator);
  }
  return report;
}

Report run_usage_snapshot(Context& context) {
  const bool is_new = store_usage_snapshot(
      context.ledger, [&context] { return query_complete_usage(context, context.ledger.list_bundles()); },
      query_group_clock(context.ledger, context));
  return {{{"stored", is_new}}, is_new ? "stored today's usage snapshot\n" : "today's usage snapshot exists\n"};
}

}  // namespace stackbond::ctl
