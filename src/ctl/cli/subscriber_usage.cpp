#include <fmt/ranges.h>

#include "ctl/cli/group_view.h"
#include "ctl/cli/subscriber_commands.h"
#include "ctl/csv.h"

namespace stackbond::ctl {
namespace {

using BundleRecords = std::map<BundleId, ledger::BundleRecord>;
using CounterMap = std::map<BundleId, management::BundleCounters>;

// A bill must not rest on a partial answer, so anything missing throws.
void read_shard_counters(const Context& context, const QueryTarget& target, const std::vector<BundleId>& bundle_ids,
                         CounterMap& counters) {
  std::vector<std::string> errors;
  const OptionalResponse response = query_targets(context, {target}, bundle_ids, errors).front();
  if (!response) throw std::runtime_error(fmt::format("the usage is incomplete: {}", fmt::join(errors, "; ")));
  if (response->bundle_counters_size() != std::ssize(bundle_ids)) {
    throw std::runtime_error(fmt::format("the usage is incomplete: {} has the counters of {} of {} subscribers",
                                         target.name, response->bundle_counters_size(), bundle_ids.size()));
  }
  for (const management::BundleCounters& entry : response->bundle_counters())
    counters[BundleId{entry.bundle_id()}] = entry;
}

CounterMap read_counters(Context& context, const BundleRecords& records) {
  std::map<uint32_t, std::vector<BundleId>> ids_by_shard;
  for (const auto& [id, record] : records) {
    // A bundle without an epoch has never carried a packet.
    if (record.gateway_id() != 0 && record.epoch() != 0) ids_by_shard[record.gateway_id()].push_back(id);
  }
  const GroupView view(context.ledger);
  CounterMap counters;
  for (const auto& [shard_id, bundle_ids] : ids_by_shard) {
    const std::optional<QueryTarget> target = view.find_gateway_target(records.at(bundle_ids.front()));
    if (!target) throw std::runtime_error(fmt::format("the usage is incomplete: no gateway serves shard {}", shard_id));
    read_shard_counters(context, *target, bundle_ids, counters);
  }
  return counters;
}

}  // namespace

Report run_subscriber_usage(Context& context, char separator) {
  const BundleRecords records = context.ledger.list_bundles();
  CounterMap counters = read_counters(context, records);
  const CsvRow keys{"name", "id", "removed", "down_bytes", "up_bytes", "down_packets", "up_packets"};
  Report report{{{"usage", Json::array()}}, format_csv_row(keys, separator)};
  for (const auto& [id, record] : records) {
    const management::BundleCounters& entry = counters[id];
    const Json values{record.name(),
                      to_underlying(id),
                      record.is_removed(),
                      entry.down().delivered_bytes(),
                      entry.up().delivered_bytes(),
                      entry.down().delivered_packets(),
                      entry.up().delivered_packets()};
    Json& row = report.json["usage"].emplace_back();
    CsvRow cells;
    for (size_t index = 0; index < keys.size(); ++index)
      cells.push_back(format_value(row[keys[index]] = values[index]));
    report.text += format_csv_row(cells, separator);
  }
  return report;
}

}  // namespace stackbond::ctl
