#include "ctl/cli/subscriber_usage.h"

#include <fmt/ranges.h>

#include "ctl/csv.h"

namespace stackbond::ctl {
namespace {

struct UsageQuery {
  QueryTarget gateway;
  std::vector<BundleId> bundle_ids;
};

void run_usage_query(const Context& context, const UsageQuery& query, UsageMap& totals,
                     std::vector<std::string>& errors) {
  const OptionalResponse response = query_targets(context, {query.gateway}, query.bundle_ids, errors).front();
  if (!response) return;
  if (response->bundle_counters_size() != std::ssize(query.bundle_ids)) {
    errors.push_back(fmt::format("{} has the counters of {} of {} subscribers", query.gateway.name,
                                 response->bundle_counters_size(), query.bundle_ids.size()));
  }
  for (const management::BundleCounters& counters : response->bundle_counters()) {
    provisioning::UsageTotals& usage = totals[BundleId{counters.bundle_id()}];
    usage.set_down_bytes(counters.down().delivered_bytes());
    usage.set_up_bytes(counters.up().delivered_bytes());
    usage.set_down_packets(counters.down().delivered_packets());
    usage.set_up_packets(counters.up().delivered_packets());
  }
}

}  // namespace

UsageMap query_usage(const Context& context, const GroupView& group, const BundleRecords& records,
                     std::vector<std::string>& errors) {
  UsageMap totals;
  std::map<std::string, UsageQuery> queries_by_address;
  std::set<uint32_t> unserved_shard_ids;
  for (const auto& [id, record] : records) {
    if (record.gateway_id() == 0 || record.epoch() == 0) {
      // The bundle has never carried a packet.
      totals.try_emplace(id);
    } else if (const std::optional<QueryTarget> gateway = group.find_gateway_target(record)) {
      queries_by_address.try_emplace(gateway->address, UsageQuery{*gateway}).first->second.bundle_ids.push_back(id);
    } else if (unserved_shard_ids.insert(record.gateway_id()).second) {
      errors.push_back(fmt::format("no gateway serves shard {}", record.gateway_id()));
    }
  }
  for (const auto& [address, query] : queries_by_address) run_usage_query(context, query, totals, errors);
  return totals;
}

UsageMap query_complete_usage(Context& context, const BundleRecords& records) {
  std::vector<std::string> errors;
  UsageMap totals = query_usage(context, GroupView(context.ledger), records, errors);
  if (!errors.empty()) throw std::runtime_error(fmt::format("the usage is incomplete: {}", fmt::join(errors, "; ")));
  return totals;
}

Report run_subscriber_usage(Context& context, const UsagePeriod& period, char separator) {
  if (period.start_date && period.end_date && *period.start_date >= *period.end_date)
    throw std::invalid_argument("expected a later date for --to than for --from, because the period excludes its end");
  const CsvRow keys{"name", "id", "removed", "down_bytes", "up_bytes", "down_packets", "up_packets"};
  Report report{{{"usage", Json::array()}}, format_csv_row(keys, separator)};
  const auto read_snapshot = [&](absl::CivilDay date) {
    return read_usage_snapshot(context.ledger, date, report.warnings);
  };
  UsageMap start_totals = period.start_date ? read_snapshot(*period.start_date) : UsageMap();
  const BundleRecords records = context.ledger.list_bundles();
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
      context.ledger, [&context] { return query_complete_usage(context, context.ledger.list_bundles()); });
  return {{{"stored", is_new}}, is_new ? "stored today's usage snapshot\n" : "today's usage snapshot exists\n"};
}

}  // namespace stackbond::ctl
