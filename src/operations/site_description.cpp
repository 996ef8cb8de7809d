#include "operations/site_description.h"

#include <absl/time/civil_time.h>
#include <fmt/ranges.h>

#include "provisioning/csv.h"

namespace stackbond::ctl {
namespace {

Json describe_channel_usage(const ChannelUsageRow& row) {
  return {{"interface", row.count.interface},
          {"period_start", absl::FormatCivilTime(absl::CivilDay(1970, 1, 1) + row.count.period_start_day)},
          {"used_bytes", row.count.used_bytes},
          {"quota_bytes", row.count.quota_bytes},
          {"state", row.state ? get_name(*row.state) : "saved"}};
}

void add_channel_details(const ChannelDetails& details, Json& channel) {
  const bool is_measured = channel["state"] != "down" && channel["state"] != "joining";
  channel["kind"] = to_nullable(details.kind);
  channel["carrier"] = to_nullable(details.carrier);
  channel["up_rate_mbps"] = is_measured && details.up_capacity_kbps > 0 ? Json(details.up_capacity_kbps / 1e3) : Json();
  channel["up_loss_percent"] =
      is_measured && details.up_loss_permille ? Json(*details.up_loss_permille / 10.0) : Json();
}

}  // namespace

void add_site_description(const ledger::BundleRecord& record, const SiteView& site, Json& bundle) {
  bundle["agent_version"] = to_nullable(site.agent_version);
  bundle["agent_uptime_s"] =
      site.status && site.state != RolloutState::offline ? Json(site.status->uptime.seconds) : Json();
  bundle["profile_state"] = get_name(site.state);
  bundle["profile_error"] = to_nullable(site.error);
  for (Json& channel : bundle["channels"]) {
    const size_t index = channel["index"];
    const bool has_details = site.status && index < site.status->channels.size();
    add_channel_details(has_details ? site.status->channels[index] : ChannelDetails(), channel);
  }
  Json& caps = bundle["data_caps"] = Json::array();
  for (const ChannelUsageRow& row : list_channel_usage(record, site)) caps.push_back(describe_channel_usage(row));
}

std::string format_site_summary(const Json& bundle) {
  const Json& uptime = bundle["agent_uptime_s"];
  std::string text = fmt::format("  agent version: {}\n",
                                 bundle["agent_version"].is_null() ? "unknown" : format_value(bundle["agent_version"]));
  if (!bundle["offline_since"].is_null())
    text += fmt::format("  offline since: {}\n", format_value(bundle["offline_since"]));
  if (!uptime.is_null()) text += fmt::format("  agent uptime: {}\n", format_age(uptime));
  const std::string state = bundle["profile_state"];
  if (!bundle["profile"].is_null() || state == "rolled_back") {
    text += fmt::format("  profile: {}, {}{}\n", bundle["profile"].is_null() ? "none" : format_value(bundle["profile"]),
                        state, bundle["profile_error"].is_null() ? "" : ": " + format_value(bundle["profile_error"]));
  }
  for (const auto& label : bundle["labels"].items())
    text += fmt::format("  label {}: {}\n", label.key(), format_value(label.value()));
  return text;
}

std::string format_site_tables(const Json& bundle) {
  std::string text;
  if (!bundle["agent_uptime_s"].is_null()) {
    text += '\n' + format_table(bundle["channels"],
                                {"index", "interface", "kind", "carrier", "up_rate_mbps", "up_loss_percent"}, "  ");
  }
  Json caps = bundle["data_caps"];
  for (Json& cap : caps) {
    cap["data cap"] = cap["interface"];
    cap["used_gb"] = fmt::format("{:.3f}", cap["used_bytes"].get<double>() / 1e9);
    cap["quota_gb"] = fmt::format("{:g}", cap["quota_bytes"].get<double>() / 1e9);
  }
  if (!caps.empty())
    text += '\n' + format_table(caps, {"data cap", "period_start", "used_gb", "quota_gb", "state"}, "  ");
  return text;
}

Report run_channel_usage(Context& context, char separator) {
  const CsvRow keys{"name", "id", "interface", "period_start", "used_bytes", "quota_bytes", "state"};
  Report report{{{"channels", Json::array()}}, format_csv_row(keys, separator)};
  const std::vector<Subscriber> subscribers = list_subscribers(context.ledger, {});
  const std::vector<SiteView> sites = query_sites(context, GroupRecords(context.ledger), subscribers, report.warnings);
  for (size_t index = 0; index < sites.size(); ++index) {
    const auto& [id, record] = subscribers[index];
    for (const ChannelUsageRow& usage : list_channel_usage(record, sites[index])) {
      Json& row = report.json["channels"].emplace_back(Json{{"name", record.name()}, {"id", to_underlying(id)}});
      row.update(describe_channel_usage(usage));
      CsvRow cells;
      for (const std::string& key : keys) cells.push_back(format_value(row[key]));
      report.text += format_csv_row(cells, separator);
    }
  }
  return report;
}

}  // namespace stackbond::ctl
