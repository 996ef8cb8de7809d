#include "ctl/cli/radius_commands.h"

#include <fmt/ranges.h>

#include "ledger/keys.h"
#include "operations/group_view.h"
#include "operations/radius_instances.h"
#include "provisioning/clock_query.h"
#include "provisioning/radius_records.h"

namespace stackbond::ctl {
namespace {

Report run_radius_status(Context& context) {
  const GroupClock clock = query_group_clock(context.ledger, context);
  const Json rows = describe_radius_instances(read_radius_instances(context.ledger), read_wall_clock(), clock);
  Report report{{{"instances", rows}},
                format_table(rows, {"name", "state", "answered", "unanswered", "invalid", "coa_ack", "coa_nak"})};
  for (const Json& row : rows)
    report.warnings.insert(report.warnings.end(), row["problems"].begin(), row["problems"].end());
  return report;
}

Json describe_radius_settings(const char* source, const radius::Settings& settings) {
  const auto to_mbps = [](bool is_set, uint32_t kbps) {
    return !is_set ? Json() : kbps == 0 ? Json("unlimited") : Json(kbps / 1000.0);
  };
  const std::string prefixes = fmt::format("{}", fmt::join(settings.routed_prefixes(), ","));
  return {{"source", source},
          {"address",
           settings.has_ipv4_address() ? Json(IpAddress::from_ipv4(settings.ipv4_address()).to_string()) : Json()},
          {"routed_prefixes", prefixes.empty() ? Json() : Json(prefixes)},
          {"down_mbps", to_mbps(settings.has_down_rate_kbps(), settings.down_rate_kbps())},
          {"up_mbps", to_mbps(settings.has_up_rate_kbps(), settings.up_rate_kbps())}};
}

Report run_radius_show(LedgerClient& client, const std::string& name) {
  const std::optional<Subscriber> subscriber = find_subscriber(client, name);
  if (!subscriber) throw std::runtime_error("no subscriber is named " + name);
  const std::vector<KeyValue> entries =
      client.read_keys({radius::make_authorization_key(subscriber->id), radius::make_account_key(subscriber->id)});
  const auto authorization = parse_ledger_record<radius::Authorization>(entries[0]);
  const radius::SubscriberState state = radius::get_subscriber_state(subscriber->record, authorization);
  const auto account = parse_ledger_record<radius::Account>(entries[1]);
  Report report{{{"answer", nullptr}, {"settings", Json::array()}, {"sessions", Json::array()}}, "answer: none\n"};
  if (state.has_answer()) {
    const std::string& block_cause = authorization.block_cause();
    const char* answer = state.answer().is_restricted() ? "restrict" : "accept";
    if (state.answer().is_suspended()) answer = block_cause.empty() ? "reject" : "block";
    const std::string time = format_wall_time(to_wall_time(state.answer_time()));
    report.json.update({{"answer", answer}, {"answer_time", time}});
    report.json["settings"].push_back(describe_radius_settings("answer", state.answer()));
    report.text = fmt::format("answer: {} since {}\n", answer, time);
    if ((state.answer().is_suspended() || state.answer().is_restricted()) && !block_cause.empty()) {
      report.json["block_cause"] = block_cause;
      report.text += fmt::format("blocked by: {}\n", block_cause);
    }
  }
  if (state.has_coa()) report.json["settings"].push_back(describe_radius_settings("coa", state.coa().settings()));
  if (!authorization.error().empty()) {
    report.json["error"] = authorization.error();
    report.warnings.push_back("the latest answer cannot be applied in full: " + authorization.error());
  }
  for (const radius::AccountingSession& session : account.sessions()) {
    report.json["sessions"].push_back(
        {{"session_id", radius::format_session_id(subscriber->id, session)},
         {"start", format_wall_time(to_wall_time(session.start_time() + session.clock_offset()))},
         {"ended", session.terminate_cause() != 0},
         {"awaits_answer", session.awaits_answer()},
         {"down_bytes", session.usage().down_bytes()},
         {"up_bytes", session.usage().up_bytes()}});
  }
  report.text +=
      format_table(report.json["settings"], {"source", "address", "routed_prefixes", "down_mbps", "up_mbps"});
  report.text += format_table(report.json["sessions"],
                              {"session_id", "start", "ended", "awaits_answer", "down_bytes", "up_bytes"});
  return report;
}

Report run_radius_errors(LedgerClient& client) {
  std::vector<std::string> bundle_keys;
  std::vector<std::string> errors;
  for (const KeyValue& entry : client.read_prefix(std::string(radius::authorization_prefix))) {
    std::string error = parse_ledger_record<radius::Authorization>(entry).error();
    if (error.empty()) continue;
    bundle_keys.push_back(make_bundle_key(BundleId{parse_key_id(entry.key).value_or(0)}));
    errors.push_back(std::move(error));
  }
  const std::vector<KeyValue> entries = client.read_keys(bundle_keys);
  Json rows = Json::array();
  for (size_t index = 0; index < entries.size(); ++index) {
    const auto record = parse_ledger_record<ledger::BundleRecord>(entries[index]);
    if (!record.is_removed()) rows.push_back({{"name", record.name()}, {"error", errors[index]}});
  }
  return {{{"errors", rows}}, format_table(rows, {"name", "error"})};
}

Report run_radius_remove(LedgerClient& client, const std::string& name) {
  const KeyValue entry = client.read_keys({std::string(radius::instance_prefix) + name}).front();
  if (entry.revision == 0) throw std::runtime_error("no instance of stackbond-radius is named " + quote_input(name));
  client.commit_transactions({make_replacement(entry, std::nullopt)});
  return {{{"name", name}}, fmt::format("removed {}; it returns if it still runs\n", name)};
}

}  // namespace

void add_radius_commands(CLI::App& group, const CommandHost& host) {
  const auto name = std::make_shared<std::string>();
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  host.add_command(group, "status", "List the instances of stackbond-radius",
                   [connect = host.connect_to_group] { return run_radius_status(connect()); });
  host.add_command(group, "show", "Show a subscriber's latest answer and its accounting sessions",
                   [=] { return run_radius_show(get_ledger(), *name); })
      ->add_option("NAME", *name, "Subscriber name")
      ->required();
  host.add_command(group, "errors", "List the subscribers whose latest answer cannot be applied in full",
                   [=] { return run_radius_errors(get_ledger()); });
  host.add_command(group, "remove", "Delete the record of an instance that has stopped for good",
                   [=] { return run_radius_remove(get_ledger(), *name); })
      ->add_option("NAME", *name, "Instance name")
      ->required();
}

}  // namespace stackbond::ctl
