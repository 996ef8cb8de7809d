#include <fmt/core.h>

#include <thread>

#include "ctl/cli/show_commands.h"
#include "net/group_key_watcher.h"
#include "operations/bundle_inspection.h"
#include "operations/group_activity.h"
#include "operations/process_list.h"

namespace stackbond::ctl {
namespace {

std::string format_activity(const Json& activity) {
  const auto get_total = [&activity](const char* key) { return format_value(activity["total"][key]); };
  return fmt::format(
      "{} bundles: {} Mbit/s down, {} up; {} packets/s lost, {} dropped in queues\n\n{}\n{}", get_total("bundles"),
      get_total("down_mbps"), get_total("up_mbps"), get_total("lost_pps"), get_total("dropped_pps"),
      format_table(activity["servers"],
                   {"name", "state", "bundles", "channels", "utilization_percent", "down_mbps", "up_mbps"}),
      format_table(activity["bundles"], {"name", "owner", "down_mbps", "up_mbps", "lost_pps", "dropped_pps"}));
}

void warn_of_missing_shards(Report& report) {
  const size_t measured_count = report.json["measured_shards"];
  const size_t total_count = report.json["total_shards"];
  if (measured_count >= total_count) return;
  report.warnings.push_back(fmt::format("the figures cover only {} of {} shards", measured_count, total_count));
}

Json list_gateway_drops(const Json& gateways) {
  Json rows = Json::array();
  for (const Json& gateway : gateways) {
    Json& row = rows.emplace_back(Json{{"name", gateway["name"]}});
    if (!gateway["counters"].is_null()) row.update(count_gateway_drops(gateway["counters"]));
  }
  return rows;
}

// A flooded bundle loses nothing, but has queue drops.
Json list_lossy_bundles(const GroupSample& sample, size_t max_count) {
  std::vector<std::pair<BundleId, BundleTotals>> bundles(sample.bundles.begin(), sample.bundles.end());
  std::ranges::sort(bundles, {}, [](const auto& entry) {
    return std::tuple(~entry.second.lost_packets, ~entry.second.queue_dropped_packets, entry.first);
  });
  Json rows = Json::array();
  for (const auto& [bundle_id, totals] : bundles) {
    if (rows.size() == max_count || totals.lost_packets + totals.queue_dropped_packets == 0) break;
    const auto lost_count = static_cast<double>(totals.lost_packets);
    rows.push_back(
        {{"id", to_underlying(bundle_id)},
         {"lost_packets", totals.lost_packets},
         {"loss_percent", 100 * lost_count / std::max(1.0, lost_count + static_cast<double>(totals.delivered_packets))},
         {"queue_dropped_packets", totals.queue_dropped_packets}});
  }
  return rows;
}

}  // namespace

Report run_show_loss(Context& context, size_t max_count) {
  const GroupView group(context.ledger);
  const GroupSample sample = take_group_sample(context, group);
  Report report{.warnings = sample.warnings};
  Json& json = report.json;
  json["up"] = sample.shard_ids.empty() ? Json() : describe_direction(sample.totals.up());
  json["down"] = sample.shard_ids.empty() ? Json() : describe_direction(sample.totals.down());
  json["measured_shards"] = sample.shard_ids.size();
  json["total_shards"] = group.shards.size();
  warn_of_missing_shards(report);
  json["gateway_drops"] = list_gateway_drops(sample.gateways);
  json["bundles"] = list_lossy_bundles(sample, max_count);
  add_bundle_names(context.ledger, group, json["bundles"]);
  report.text =
      fmt::format("packets up: {}\npackets down: {}\n", format_direction(json["up"]), format_direction(json["down"]));
  report.text +=
      "\npackets that the gateways have dropped since their start:\n" +
      format_table(json["gateway_drops"], {"name", "flood", "unassigned_address", "overload", "private_destination"});
  if (json["bundles"].empty()) return report;
  report.text +=
      '\n' + format_table(json["bundles"], {"name", "owner", "lost_packets", "loss_percent", "queue_dropped_packets"});
  return report;
}

Report run_top(Context& context, const TopOptions& options) {
  const GroupKeyWatcher key_watcher(context.group_key_path, context.group_key);
  GroupSample previous = take_group_sample(context, GroupView(context.ledger));
  while (true) {
    std::this_thread::sleep_until(previous.time + options.interval);
    const GroupView group(context.ledger);
    GroupSample sample = take_group_sample(context, group);
    Report report{.warnings = sample.warnings};
    report.json = describe_activity(group, previous, sample, options.max_count, options.sort_key);
    add_bundle_names(context.ledger, group, report.json["bundles"]);
    warn_of_missing_shards(report);
    report.text = format_activity(report.json);
    if (!options.is_continuous) return report;
    // Moves the cursor home and erases the screen.
    fmt::print("\033[H\033[J{}", report.text);
    for (const std::string& warning : report.warnings) fmt::print("warning: {}\n", warning);
    std::fflush(stdout);
    previous = std::move(sample);
  }
}

}  // namespace stackbond::ctl
