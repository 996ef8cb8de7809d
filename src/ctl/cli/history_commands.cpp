#include "ctl/cli/history_commands.h"

#include <fmt/ranges.h>

#include <CLI/CLI.hpp>

#include "operations/provisioning_commands.h"
#include "operations/subscriber_usage.h"
#include "provisioning/clock_query.h"
#include "provisioning/history.h"
#include "provisioning/subscriber_change.h"
#include "supervisor/member_files.h"

namespace stackbond::ctl {
namespace {

struct HistoryArguments {
  std::string address;
  std::string name;
  std::optional<WallTime> time;
  std::optional<uint32_t> retention_day_count;
};

IpPrefix parse_address_or_prefix(const std::string& text) {
  const std::optional<IpAddress> address = IpAddress::parse(text);
  if (address) return {*address, static_cast<uint8_t>(8 * address->get_bytes().size())};
  if (const std::optional<IpPrefix> prefix = IpPrefix::parse(text)) return *prefix;
  throw std::invalid_argument(
      fmt::format("invalid address {}: expected an IP address or ADDRESS/LENGTH", quote_input(text)));
}

std::string format_time_bounds(const TimeBounds& time) {
  return time.is_exact() || time.is_delayed ? format_wall_time(time.earliest) : "unknown";
}

// Returns a warning for each restore that may have lost the history of `time`, or of any time.
std::vector<std::string> list_restore_gaps(LedgerClient& client, std::optional<WallTime> time) {
  std::vector<std::string> warnings;
  for (const provisioning::AuditRecord& restore : read_audit_log(client, restore_subject)) {
    const WallTime start = to_wall_time(restore.backup_time());
    const WallTime end = to_wall_time(restore.time());
    if (time && (*time < start || *time > end)) continue;
    warnings.push_back(fmt::format("the ledger was restored, so bindings between {} and {} may be missing",
                                   format_wall_time(start), format_wall_time(end)));
  }
  return warnings;
}

Report run_address_history(LedgerClient& client, const IpPrefix& prefix, std::optional<WallTime> time) {
  if (time && *time > client.create_stamp().time)
    throw std::invalid_argument(fmt::format("--at {} is in the future", format_wall_time(*time)));
  const std::vector<BindingInterval> intervals = read_address_history(client, prefix);
  Report report{.warnings = list_restore_gaps(client, time)};
  const bool is_complete = report.warnings.empty();
  const WallTime pruned_time = to_wall_time(read_history_retention(client).pruned_time());
  if (time && *time < pruned_time)
    report.warnings.push_back(
        fmt::format("bindings that ended before {} are no longer kept", format_wall_time(pruned_time)));
  Json& rows = report.json["bindings"] = Json::array();
  std::map<WallTime, WallTime> delays;
  bool has_ambiguous_row = false;
  for (const BindingInterval& interval : intervals) {
    if (time && !interval.may_include(*time)) continue;
    Json& row =
        rows.emplace_back(Json{{"binding", interval.binding},
                               {"ipv6_prefix", interval.ipv6_prefix ? Json(interval.ipv6_prefix->to_string()) : Json()},
                               {"name", interval.subscriber_name},
                               {"id", to_underlying(interval.subscriber_id)},
                               {"start", format_time_bounds(interval.start)},
                               {"end", interval.end ? Json(format_time_bounds(*interval.end)) : Json()}});
    for (const TimeBounds& bounds : {interval.start, interval.end.value_or(TimeBounds{})}) {
      if (bounds.is_delayed) delays[bounds.earliest] = bounds.latest;
    }
    has_ambiguous_row |= interval.is_ambiguous;
    if (time) row["certain"] = is_complete && interval.includes(*time);
  }
  for (const auto& [start_time, end_time] : delays) {
    report.warnings.push_back(fmt::format("the change of {} may have taken effect as late as {}",
                                          format_wall_time(start_time), format_wall_time(end_time)));
  }
  if (has_ambiguous_row) {
    report.warnings.emplace_back(
        "a pool has been replaced, and the history does not record which pool's IPv6 prefix each listed subscriber "
        "had");
  }
  std::vector<std::string> keys{"binding", "ipv6_prefix", "name", "id", "start", "end"};
  if (time) keys.emplace_back("certain");
  if (std::ranges::any_of(rows, [](const Json& row) { return !row.value("certain", true); })) {
    report.warnings.emplace_back("the history does not prove that each listed subscriber had the binding at that time");
  }
  report.text = rows.empty() ? "no binding is recorded\n" : format_table(rows, keys);
  return report;
}

Report run_history_list(LedgerClient& client, const std::string& name, std::optional<WallTime> start_time) {
  if (!name.empty()) validate_subscriber_name(name);
  Report report;
  Json& rows = report.json["changes"] = Json::array();
  for (const provisioning::AuditRecord& record : read_audit_log(client, name)) {
    if (start_time && to_wall_time(record.time()) < *start_time) continue;
    rows.push_back(describe_audit_record(record));
  }
  report.text = format_table(rows, {"time", "actor", "action", "name", "id", "details"});
  return report;
}

Report run_history_prune(Context& context, std::optional<uint32_t> new_day_count) {
  const size_t count = prune_history(context.ledger, new_day_count, query_group_clock(context.ledger, context));
  supervisor::MemberFiles archive(context.ledger_options);
  archive_usage_snapshots(context.ledger, archive);
  const uint32_t day_count = read_history_retention(context.ledger).day_count();
  return {{{"deleted", count}, {"retention_days", day_count}},
          fmt::format("deleted {} records; the retention is {} days\n", count, day_count)};
}

}  // namespace

void add_history_commands(CLI::App& address_group, CLI::App& history_group, const CommandHost& host) {
  const auto arguments = std::make_shared<HistoryArguments>();
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  const auto store_time = [arguments](const std::string& text) { arguments->time = parse_wall_time(text); };

  CLI::App* address = host.add_command(address_group, "history", "List who has had an address or a prefix", [=] {
    const IpPrefix prefix = parse_address_or_prefix(arguments->address);
    return run_address_history(get_ledger(), prefix, arguments->time);
  });
  address->add_option("ADDRESS", arguments->address, "An IPv4 or IPv6 address or prefix")->required();
  address->add_option_function<std::string>("--at", store_time, "Only who had it at this RFC 3339 time");

  CLI::App* list = host.add_command(history_group, "list", "List the provisioning changes",
                                    [=] { return run_history_list(get_ledger(), arguments->name, arguments->time); });
  list->add_option("NAME", arguments->name, "Only those of the subscribers of this name");
  list->add_option_function<std::string>("--since", store_time, "Only those from this RFC 3339 time on");

  host.add_command(history_group, "snapshot-usage", "Store the subscribers' totals, unless that has been done today",
                   [connect = host.connect_to_group] { return run_usage_snapshot(connect()); });
  host.add_command(history_group, "prune", "Delete the history that is older than the retention",
                   [arguments, connect = host.connect_to_group] {
                     return run_history_prune(connect(), arguments->retention_day_count);
                   })
      ->add_option("--retention-days", arguments->retention_day_count, "Changes the retention, for later runs too")
      ->check(CLI::Range(1, 36500));
}

}  // namespace stackbond::ctl
