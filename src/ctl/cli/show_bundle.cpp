#include <fmt/format.h>

#include "ctl/cli/show_commands.h"
#include "operations/bundle_inspection.h"
#include "operations/channel_history.h"
#include "operations/process_list.h"
#include "operations/site_description.h"

namespace stackbond::ctl {
namespace {

constexpr size_t max_printed_epoch_count = 5;

std::string format_epoch_table(const Json& epochs) {
  Json rows = Json::array();
  for (Json row : epochs) {
    if (rows.size() == max_printed_epoch_count) break;
    std::vector<std::string> bids;
    for (const Json& bid : row["bids"]) {
      bids.push_back(fmt::format("{} {}/{}%", format_value(bid["server"]), format_value(bid["seed"]),
                                 format_value(bid["headroom_percent"])));
    }
    const size_t bid_count = row["eligible_bid_count"];
    if (bid_count > bids.size()) bids.push_back(fmt::format("{} more", bid_count - bids.size()));
    row["age"] = format_age(row["age_s"]);
    row["bids (seed/headroom)"] = bids.empty() ? Json() : Json(fmt::to_string(fmt::join(bids, ", ")));
    rows.push_back(std::move(row));
  }
  return format_table(rows, {"epoch", "age", "reason", "previous_owner", "owner", "bids (seed/headroom)"}, "  ");
}

std::string format_diagnosis(const Json& findings) {
  std::string text;
  for (const Json& finding : findings) {
    text += fmt::format("  {}: {}\n", text.empty() ? "diagnosis" : "     also", format_value(finding["message"]));
  }
  return text;
}

std::string format_traffic(const Json& bundle) {
  std::string text;
  const Json& plan = bundle["rate_plan"];
  if (!plan["down_mbps"].is_null() || !plan["up_mbps"].is_null()) {
    const auto format_limit = [](const Json& mbps) {
      return mbps.is_null() ? "unlimited" : fmt::format("{:g} Mbit/s", mbps.get<double>());
    };
    text +=
        fmt::format("  rate plan: {} down, {} up\n", format_limit(plan["down_mbps"]), format_limit(plan["up_mbps"]));
  }
  if (const Json& traffic = bundle["traffic"]; !traffic.is_null()) {
    text += fmt::format("  traffic: {} Mbit/s down, {} up; {} KiB queued\n", format_value(traffic["down_mbps"]),
                        format_value(traffic["up_mbps"]), traffic["queued_bytes"].get<uint64_t>() / 1024);
  }
  return text;
}

std::string format_bundle(const Json& bundle) {
  const auto get_text = [&bundle](const char* key) { return format_value(bundle[key]); };
  std::string text = fmt::format(
      "bundle {} (id {}): {}\n{}"
      "  owner: {}, epoch {}, gateway {}\n{}"
      "  address: {}, IPv6 prefix {}\n{}"
      "  packets up: {}\n"
      "  packets down: {}\n",
      get_text("name"), get_text("id"), get_text("state"), format_diagnosis(bundle["diagnosis"]), get_text("owner"),
      get_text("epoch"), get_text("gateway"), format_site_summary(bundle), get_text("address"), get_text("ipv6_prefix"),
      format_traffic(bundle), format_direction(bundle["up"]), format_direction(bundle["down"]));
  if (!bundle["channels"].empty()) {
    text += '\n' + format_table(bundle["channels"],
                                {"index", "interface", "state", "transport", "policy", "server", "return_path",
                                 "rtt_ms", "loss_percent", "rate_mbps", "down_mbps", "up_mbps", "site_address"},
                                "  ");
  }
  text += format_site_tables(bundle);
  if (!bundle["epochs"].empty()) text += '\n' + format_epoch_table(bundle["epochs"]);
  if (!bundle["gateway_outages"].empty()) {
    text += "\n  what the core sent to a failed gateway in these intervals is in no counter:\n" +
            format_table(bundle["gateway_outages"], {"gateway", "start", "end", "duration_ms"}, "  ");
  }
  if (bundle["unobserved_ms"] > 0) {
    text += fmt::format("  the shard's probes did not observe the core for {} ms in total\n",
                        format_value(bundle["unobserved_ms"]));
  }
  return text;
}

}  // namespace

std::string format_direction(const Json& counters) {
  if (counters.is_null()) return "unknown";
  std::vector<std::string> reasons;
  for (const auto& entry : counters["lost_packets_by_reason"].items()) {
    if (entry.value() != 0) reasons.push_back(fmt::format("{} {}", entry.key(), format_value(entry.value())));
  }
  return fmt::format("{} delivered, {} lost{}, {} dropped in queues", format_value(counters["delivered_packets"]),
                     format_value(counters["lost_packets"]),
                     reasons.empty() ? "" : fmt::format(" ({})", fmt::join(reasons, ", ")),
                     format_value(counters["queue_dropped_packets"]));
}

Report run_show_bundles(Context& context, const SubscriberPage& page) {
  GroupView group(context.ledger);
  Report report;
  const auto responses = query_targets(context, group.list_server_targets(), {}, report.warnings);
  group.apply_server_responses(responses);
  Json rows = Json::array();
  for (const Subscriber& subscriber : list_subscribers(context.ledger, page))
    rows.push_back(group.describe_bundle(subscriber));
  report.text = format_table(rows, {"name", "id", "state", "owner", "epoch", "address"});
  report.json["bundles"] = std::move(rows);
  return report;
}

Report run_show_bundle(Context& context, const std::string& name, const std::optional<TimeGrid>& history_grid) {
  const Subscriber subscriber = get_subscriber(context.ledger, name);
  Report report = inspect_bundle(
      context, [&] { return GroupView(context.ledger); }, subscriber, holder_retry_timeout);
  report.text = format_bundle(report.json);
  if (!history_grid) return report;
  report.json["history"] = read_channel_history(context.prometheus, subscriber.id, *history_grid);
  report.text += '\n' + format_channel_history(report.json["history"], report.json["channels"]);
  return report;
}

}  // namespace stackbond::ctl
