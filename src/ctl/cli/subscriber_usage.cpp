#include "ctl/cli/subscriber_usage.h"

#include <fmt/ranges.h>

#include "ctl/cli/clock_query.h"
#include "ctl/cli/holder_retry.h"
#include "ctl/cli/saved_counters.h"
#include "provisioning/csv.h"

namespace stackbond::ctl {
namespace {

constexpr Duration usage_save_timeout = 5s;

struct UsageQuery {
  QueryTarget gateway;
  bool accepts_checkpoint = false;
  std::vector<BundleId> bundle_ids;
};

struct UsageResult {
  UsageMap totals;
  // A gateway has answered without some of the requested counters.
  bool lacks_counters = false;
};

void run_usage_query(const Context& context, const UsageQuery& query, UsageResult& result,
                     std::vector<std::string>& errors) {
  const OptionalResponse response =
      query.accepts_checkpoint
          ? query_targets(context, {query.gateway}, query.bundle_ids, errors).front()
          : query_saved_counters(context, query.gateway, query.bundle_ids, usage_save_timeout, errors);
  if (!response) return;
  if (response->bundle_counters_size() != std::ssize(query.bundle_ids)) {
    result.lacks_counters = true;
    errors.push_back(fmt::format("{} has the counters of {} of {} subscribers", query.gateway.name,
                                 response->bundle_counters_size(), query.bundle_ids.size()));
  }
  size_t unsaved_count = 0;
  for (const management::BundleCounters& counters : response->bundle_counters()) {
    if (query.accepts_checkpoint ? counters.is_checkpoint_unknown() : !is_saved(counters)) {
      ++unsaved_count;
    } else {
      result.totals[BundleId{counters.bundle_id()}] = get_saved_usage(counters);
    }
  }
  if (unsaved_count > 0)
    errors.push_back(fmt::format("{} has not saved the counters of {} subscribers in the ledger", query.gateway.name,
                                 unsaved_count));
}

void read_unserved_usage(LedgerClient& client, const GroupView& group,
                         const std::map<ShardId, std::vector<BundleId>>& unserved_ids, UsageMap& totals,
                         std::vector<std::string>& errors) {
  try {
    for (const auto& [shard_id, bundle_ids] : unserved_ids) {
      auto stored_totals = group.shards.contains(shard_id) ? std::nullopt : read_lost_shard_usage(client, shard_id);
      if (!stored_totals) {
        errors.push_back(fmt::format("no gateway serves shard {}", to_underlying(shard_id)));
        continue;
      }
      for (const BundleId id : bundle_ids) totals[id] = (*stored_totals)[id];
    }
  } catch (const std::runtime_error& error) {
    errors.emplace_back(error.what());
  }
}

UsageResult collect_usage(Context& context, const GroupView& group, const BundleRecords& records,
                          std::vector<std::string>& errors, const std::set<BundleId>& periodic_ids) {
  UsageResult result;
  std::map<std::pair<std::string, bool>, UsageQuery> queries;
  std::map<ShardId, std::vector<BundleId>> unserved_ids;
  for (const auto& [id, record] : records) {
    if (record.gateway_id() == 0 || record.epoch() == 0) {
      // The bundle has never carried a packet.
      result.totals.try_emplace(id);
    } else if (const std::optional<QueryTarget> gateway = group.find_gateway_target(record)) {
      const bool is_periodic = periodic_ids.contains(id);
      queries.try_emplace({gateway->address, is_periodic}, UsageQuery{*gateway, is_periodic})
          .first->second.bundle_ids.push_back(id);
    } else {
      unserved_ids[static_cast<ShardId>(record.gateway_id())].push_back(id);
    }
  }
  read_unserved_usage(context.ledger, group, unserved_ids, result.totals, errors);
  for (const auto& [key, query] : queries) run_usage_query(context, query, result, errors);
  return result;
}

}  // namespace

UsageMap query_usage(Context& context, const GroupView& group, const BundleRecords& records,
                     std::vector<std::string>& errors, const std::set<BundleId>& periodic_ids) {
  return collect_usage(context, group, records, errors, periodic_ids).totals;
}

UsageMap query_complete_usage(Context& context, const BundleRecords& records) {
  std::vector<std::string> errors;
  UsageMap totals;
  BundleRecords remaining_records = records;
  const auto query_holders = [&](const GroupView& group) {
    errors.clear();
    UsageResult result = collect_usage(context, group, remaining_records, errors, {});
    for (const auto& [id, usage] : result.totals) remaining_records.erase(id);
    totals.merge(result.totals);
    if (errors.empty()) return HolderQueryResult::complete;
    return result.lacks_counters ? HolderQueryResult::counters_missing : HolderQueryResult::failed;
  };
  retry_during_handover([&] { return GroupView(context.ledger); }, holder_retry_timeout, query_holders);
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
      context.ledger, [&context] { return query_complete_usage(context, context.ledger.list_bundles()); },
      query_group_clock(context));
  return {{{"stored", is_new}}, is_new ? "stored today's usage snapshot\n" : "today's usage snapshot exists\n"};
}

}  // namespace stackbond::ctl
