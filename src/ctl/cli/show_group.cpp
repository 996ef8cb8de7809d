#include <fmt/core.h>

#include "ctl/cli/group_view.h"
#include "ctl/cli/show_commands.h"

namespace stackbond::ctl {
namespace {

using OptionalResponse = std::optional<management::Response>;

// Returns `status` with every value replaced by null if there was no response.
Json mask_unknown_values(Json status, const OptionalResponse& response) {
  if (!response) std::fill(status.begin(), status.end(), nullptr);
  return status;
}

Json describe_server(ServerId id, const ledger::MemberRecord& member, const OptionalResponse& response) {
  const management::ServerStatus status = response ? response->server() : management::ServerStatus();
  const char* state = member.is_evicted() ? "evicted"
                      : !response         ? "unreachable"
                      : status.is_ready() ? "ready"
                                          : "not_ready";
  Json json{{"name", member.name()},
            {"id", to_underlying(id)},
            {"state", state},
            {"control_address", member.control_address()},
            {"seed_bid", member.seed_bid()},
            {"max_bundles", member.max_bundles()}};
  json.update(mask_unknown_values({{"bundles", status.bundle_count()},
                                   {"channels", status.channel_count()},
                                   {"max_channels", status.max_channels()},
                                   {"has_quorum", status.has_quorum()},
                                   {"buffer_bytes", status.buffer_bytes()},
                                   {"peak_buffer_bytes", status.peak_buffer_bytes()},
                                   {"max_buffer_bytes", status.max_buffer_bytes()},
                                   {"counters", to_sorted_json(status.counters())},
                                   {"dropped_datagrams", to_sorted_json(status.dropped_datagrams())},
                                   {"refusals", to_sorted_json(status.refusals())}},
                                  response));
  return json;
}

Json describe_gateway(GatewayId id, const ledger::GatewayRecord& gateway, const OptionalResponse& response) {
  const management::GatewayStatus status = response ? response->gateway() : management::GatewayStatus();
  Json json{{"name", gateway.name()},
            {"id", to_underlying(id)},
            {"state", !response           ? "unreachable"
                      : status.is_ready() ? "ready"
                                          : "not_ready"},
            {"trunk_address", gateway.trunk_address()}};
  json.update(mask_unknown_values({{"trunks", status.trunk_count()},
                                   {"bundles", status.bundle_count()},
                                   {"counters", to_sorted_json(status.counters())}},
                                  response));
  return json;
}

Json list_servers(const Context& context, const GroupView& group, std::vector<std::string>& warnings) {
  std::vector<QueryTarget> targets;
  for (const auto& [id, member] : group.members) {
    if (!member.is_evicted()) targets.push_back({member.name(), member.control_address()});
  }
  const std::vector<OptionalResponse> responses = query_targets(context, targets, {}, warnings);
  auto response = responses.begin();
  Json rows = Json::array();
  for (const auto& [id, member] : group.members) {
    rows.push_back(describe_server(id, member, member.is_evicted() ? std::nullopt : *response++));
  }
  return rows;
}

Json list_gateways(const Context& context, const GroupView& group, std::vector<std::string>& warnings) {
  std::vector<QueryTarget> targets;
  for (const auto& [id, gateway] : group.gateways) targets.push_back({gateway.name(), gateway.trunk_address()});
  const std::vector<OptionalResponse> responses = query_targets(context, targets, {}, warnings);
  Json rows = Json::array();
  for (const auto& [id, gateway] : group.gateways)
    rows.push_back(describe_gateway(id, gateway, responses[rows.size()]));
  return rows;
}

Json summarize_processes(const Json& rows, std::vector<std::string>& warnings) {
  size_t ready_count = 0;
  for (const Json& row : rows) {
    const std::string state = row["state"];
    ready_count += state == "ready";
    if (state == "evicted") warnings.push_back(format_value(row["name"]) + " is evicted");
    if (state == "not_ready") warnings.push_back(format_value(row["name"]) + " is not ready");
  }
  return {{"total", rows.size()}, {"ready", ready_count}};
}

Json count_bundles(LedgerClient& client, const GroupView& group) {
  std::map<std::string, size_t> counts{{"active", 0}, {"orphaned", 0}, {"offline", 0}, {"removed", 0}};
  for (const auto& [id, record] : client.list_bundles()) ++counts[group.get_bundle_state(record)];
  return counts;
}

Json count_addresses(LedgerClient& client) {
  size_t bound_count = 0;
  size_t capacity = 0;
  for (const PoolUsage& usage : list_pools(client)) {
    bound_count += usage.bound_count;
    capacity += usage.capacity;
  }
  return {{"bound", bound_count}, {"capacity", capacity}};
}

}  // namespace

Report run_show_status(Context& context) {
  const GroupView group(context.ledger);
  Report report;
  Json& json = report.json;
  json["servers"] = summarize_processes(list_servers(context, group, report.warnings), report.warnings);
  json["gateways"] = summarize_processes(list_gateways(context, group, report.warnings), report.warnings);
  json["bundles"] = count_bundles(context.ledger, group);
  json["addresses"] = count_addresses(context.ledger);
  const auto get_count = [&json](const char* section, const char* key) { return json[section][key].get<size_t>(); };
  if (get_count("addresses", "bound") >= get_count("addresses", "capacity")) {
    report.warnings.emplace_back("no pool has a free address");
  }
  report.text = fmt::format(
      "servers:   {} of {} ready\n"
      "gateways:  {} of {} ready\n"
      "bundles:   {} active, {} orphaned, {} offline\n"
      "addresses: {} of {} bound\n",
      get_count("servers", "ready"), get_count("servers", "total"), get_count("gateways", "ready"),
      get_count("gateways", "total"), get_count("bundles", "active"), get_count("bundles", "orphaned"),
      get_count("bundles", "offline"), get_count("addresses", "bound"), get_count("addresses", "capacity"));
  return report;
}

Report run_show_servers(Context& context) {
  Report report;
  report.json["servers"] = list_servers(context, GroupView(context.ledger), report.warnings);
  report.text = format_table(report.json["servers"],
                             {"name", "id", "state", "bundles", "max_bundles", "channels", "buffer_bytes", "seed_bid"});
  return report;
}

Report run_show_gateways(Context& context) {
  Report report;
  report.json["gateways"] = list_gateways(context, GroupView(context.ledger), report.warnings);
  report.text = format_table(report.json["gateways"], {"name", "id", "state", "trunks", "bundles", "trunk_address"});
  return report;
}

}  // namespace stackbond::ctl
