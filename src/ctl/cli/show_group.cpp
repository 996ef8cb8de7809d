#include <fmt/core.h>

#include "ctl/cli/show_commands.h"
#include "operations/carrier_health.h"
#include "operations/group_health.h"
#include "operations/process_list.h"
#include "operations/zone_risks.h"

namespace stackbond::ctl {
namespace {

std::string format_status(const Json& status) {
  const auto get = [&status](const char* section, const char* key) { return status[section][key].get<uint64_t>(); };
  std::string exceptional_counts;
  for (const char* state : {"unknown", "disconnected"}) {
    if (get("bundles", state) > 0) exceptional_counts += fmt::format("{} {}, ", get("bundles", state), state);
  }
  return fmt::format(
      "servers:   {} of {} ready; {} more may fail\n"
      "gateways:  {} of {} ready; {} of {} shards served, {} with a standby\n"
      "ledger:    {} of {} members ready; {} more may fail\n"
      "bundles:   {} active, {}{} orphaned, {} offline, {} suspended; room for {} more\n"
      "addresses: {} of {} bound\n",
      get("servers", "ready"), get("servers", "total"), get("capacity", "tolerated_server_failures"),
      get("gateways", "ready"), get("gateways", "total"), get("shards", "served"), get("shards", "total"),
      get("shards", "protected"), get("ledger", "ready"), get("ledger", "total"), get("ledger", "tolerated_failures"),
      get("bundles", "active"), exceptional_counts, get("bundles", "orphaned"), get("bundles", "offline"),
      get("bundles", "suspended"), get("capacity", "spare_bundles"), get("addresses", "bound"),
      get("addresses", "capacity"));
}

void warn_of_unready_processes(const Json& rows, std::vector<std::string>& warnings) {
  for (const Json& row : rows) {
    if (row["state"] == "not_ready") warnings.push_back(row["cause"]);
  }
}

}  // namespace

Report run_show_status(Context& context) {
  Report report;
  try {
    report.json = assess_group(
        observe_group(context, GroupLayout(context.ledger), std::bind_front(read_census, std::ref(context.ledger))));
  } catch (const LedgerTimeout& error) {
    report.error = error.what();
    report.json = assess_group(
        observe_group(context, read_stale_layout(context), std::bind_front(read_stale_census, std::cref(context))));
    report.warnings.emplace_back(
        report.json.contains("bundles")
            ? "the list of processes and the bundles are from one member's copy, which may be old"
            : "no ledger member answers, so the servers and gateways are unknown");
  }
  if (report.json.contains("bundles")) report.text = format_status(report.json);
  if (report.json.contains("zones")) report.text += format_zone_verdict(report.json["zones"]["risks"]);
  if (const auto count = report.json.value("colocated_bundles", uint64_t{0}); count > 0)
    report.text += fmt::format("placement: {} bundles have their owner and their holder on one host\n", count);
  if (const Json radius = report.json.value("radius", Json()); !radius.is_null() && radius["total"] > 0)
    report.text += fmt::format("radius:    {} of {} ready\n", radius["ready"].dump(), radius["total"].dump());
  for (const Json& outage : report.json.value("common_outages", Json::array()))
    report.text += fmt::format("outage:    {}\n", format_outage_summary(outage));
  for (const Json& problem : report.json["problems"]) {
    if (problem["code"] == get_name(ProblemCode::no_site_connected) && report.error.empty()) {
      report.error = problem["message"];
    } else {
      report.warnings.push_back(problem["message"]);
    }
  }
  if (const auto warning = find_ledger_security_warning(context.ledger_options)) report.warnings.push_back(*warning);
  return report;
}

Report run_show_servers(Context& context) {
  const GroupView group(context.ledger);
  Report report;
  const auto responses = query_targets(context, group.list_server_targets(), {}, report.warnings);
  const Json& rows = report.json["servers"] = describe_servers(group, responses, report.warnings);
  report.text = format_table(rows, {"name", "id", "state", "version", "bundles", "max_bundles", "channels",
                                    "utilization_percent", "buffer_bytes", "seed_bid"});
  warn_of_unready_processes(rows, report.warnings);
  return report;
}

Report run_show_gateways(Context& context) {
  const GroupView group(context.ledger);
  Report report;
  const auto responses = query_targets(context, group.list_gateway_targets(), {}, report.warnings);
  Json rows = report.json["gateways"] = describe_gateways(group, responses, report.warnings);
  for (Json& row : rows) {
    for (const char* key : {"shards", "standby_for"})
      row[key] = row[key].empty() ? Json() : Json(format_number_ranges(row[key]));
  }
  report.text = format_table(
      rows, {"name", "id", "state", "version", "trunks", "bundles", "trunk_address", "shards", "standby_for"});
  warn_of_unready_processes(rows, report.warnings);
  return report;
}

}  // namespace stackbond::ctl
