#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "ctl/cli/group_view.h"
#include "ctl/cli/show_commands.h"

namespace stackbond::ctl {
namespace {

Json describe_direction(const management::DirectionCounters& counters) {
  return {{"delivered_packets", counters.delivered_packets()},
          {"lost_packets", counters.lost_packets()},
          {"lost_packets_by_reason", to_sorted_json(counters.lost_packets_by_reason())},
          {"queue_dropped_packets", counters.queue_dropped_packets()}};
}

Json describe_channel(const management::Channel& channel, const GroupView& group) {
  const auto server = group.members.find(static_cast<ServerId>(channel.server_id()));
  return {{"index", channel.index()},
          {"state", channel.state()},
          {"server", server != group.members.end() ? Json(server->second.name()) : Json()},
          {"rtt_ms", channel.rtt_ms()},
          {"return_path", channel.is_relayed() ? "relayed" : "direct"},
          {"site_address", channel.site_address()},
          {"rate_mbps", static_cast<double>(channel.rate_bits_per_second()) / 1e6},
          {"max_datagram_size", channel.max_datagram_size()},
          {"sent_bytes", channel.sent_bytes()},
          {"received_bytes", channel.received_bytes()},
          {"sent_datagrams", channel.sent_datagrams()},
          {"lost_datagrams", channel.lost_datagrams()}};
}

// The gateway keeps the counters and the owner the channels. Returns the merged responses of both.
management::Response query_bundle(const Context& context, const GroupView& group, const Subscriber& subscriber,
                                  std::vector<std::string>& warnings) {
  const ledger::BundleRecord& record = subscriber.record;
  std::vector<QueryTarget> targets;
  if (const auto* owner = group.find_owner(record)) targets.push_back({owner->name(), owner->control_address()});
  const auto gateway = group.gateways.find(static_cast<GatewayId>(record.gateway_id()));
  if (gateway != group.gateways.end()) {
    targets.push_back({gateway->second.name(), gateway->second.trunk_address()});
  } else if (record.gateway_id() != 0) {
    warnings.push_back(fmt::format("gateway {} has never registered in the ledger", record.gateway_id()));
  }
  management::Response merged;
  for (const auto& response : query_targets(context, targets, {subscriber.id}, warnings)) {
    if (response) merged.MergeFrom(*response);
  }
  return merged;
}

std::string format_direction(const Json& counters) {
  if (counters.is_null()) return "unknown";
  std::vector<std::string> reasons;
  for (const auto& entry : counters["lost_packets_by_reason"].items()) {
    if (entry.value() != 0) reasons.push_back(fmt::format("{} {}", entry.key(), format_value(entry.value())));
  }
  return fmt::format("{} delivered, {} lost{}, {} dropped in queues", format_value(counters["delivered_packets"]),
                     format_value(counters["lost_packets"]),
                     reasons.empty() ? "" : " (" + absl::StrJoin(reasons, ", ") + ")",
                     format_value(counters["queue_dropped_packets"]));
}

std::string format_bundle(const Json& bundle) {
  const auto get_text = [&bundle](const char* key) { return format_value(bundle[key]); };
  std::string text = fmt::format(
      "bundle {} (id {}): {}\n"
      "  owner: {}, epoch {}\n"
      "  address: {}, IPv6 prefix {}\n"
      "  packets up: {}\n"
      "  packets down: {}\n",
      get_text("name"), get_text("id"), get_text("state"), get_text("owner"), get_text("epoch"), get_text("address"),
      get_text("ipv6_prefix"), format_direction(bundle["up"]), format_direction(bundle["down"]));
  if (bundle["channels"].empty()) return text;
  return text + format_table(bundle["channels"],
                             {"index", "state", "server", "return_path", "rtt_ms", "rate_mbps", "site_address"}, "  ");
}

}  // namespace

Report run_show_bundles(Context& context) {
  const GroupView group(context.ledger);
  Json rows = Json::array();
  for (auto& [id, record] : context.ledger.list_bundles()) {
    if (!record.is_removed()) rows.push_back(group.describe_bundle({id, std::move(record)}));
  }
  std::string text = format_table(rows, {"name", "id", "state", "owner", "epoch", "address"});
  return {{{"bundles", std::move(rows)}}, std::move(text)};
}

Report run_show_bundle(Context& context, const std::string& name) {
  const std::optional<Subscriber> subscriber = find_subscriber(context.ledger, name);
  if (!subscriber) throw std::runtime_error(fmt::format("no subscriber is named {}", name));
  const GroupView group(context.ledger);
  Report report{.json = group.describe_bundle(*subscriber)};
  Json& json = report.json;
  const management::Response response = query_bundle(context, group, *subscriber, report.warnings);
  json.update({{"up", nullptr}, {"down", nullptr}, {"sequence_errors", nullptr}, {"channels", Json::array()}});
  for (const management::BundleCounters& counters : response.bundle_counters()) {
    json["up"] = describe_direction(counters.up());
    json["up"]["source_rejected_packets"] = counters.up().source_rejected_packets();
    json["down"] = describe_direction(counters.down());
    json["down"]["pending_packets"] = counters.down().pending_packets();
    json["sequence_errors"] = counters.sequence_errors();
  }
  for (const management::OwnedBundle& bundle : response.owned_bundles()) {
    for (const management::Channel& channel : bundle.channels())
      json["channels"].push_back(describe_channel(channel, group));
  }
  report.text = format_bundle(json);
  return report;
}

}  // namespace stackbond::ctl
