#include "operations/subscriber_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include "base/bounded_file.h"
#include "operations/provisioning_commands.h"
#include "operations/subscriber_results.h"
#include "provisioning/csv.h"
#include "provisioning/error_list.h"
#include "provisioning/subscriber_csv.h"

namespace stackbond::ctl {
namespace {

// Returns what few subscribers have, in one cell.
std::string format_notes(const ledger::BundleRecord& record) {
  std::vector<std::string> notes;
  if (record.is_removed() || record.is_suspended()) notes.emplace_back(record.is_removed() ? "removed" : "suspended");
  if (record.is_restricted()) notes.emplace_back("restricted");
  if (record.has_enrolment() && !record.enrolment().is_used()) notes.emplace_back("unused token");
  if (!record.next_public_key().empty()) notes.emplace_back("key rotation in progress");
  if (!record.profile().empty()) notes.push_back("profile " + record.profile());
  notes.insert(notes.end(), record.labels().begin(), record.labels().end());
  if (!record.routed_prefixes().empty())
    notes.push_back(fmt::format("routed {}", fmt::join(record.routed_prefixes(), " ")));
  if (!record.quarantined_bindings().empty()) {
    notes.push_back(fmt::format("in quarantine {}", fmt::join(record.quarantined_bindings(), " ")));
  }
  return notes.empty() ? "-" : fmt::format("{}", fmt::join(notes, "; "));
}

Json describe_subscribers(const std::vector<Subscriber>& subscribers) {
  Json rows = Json::array();
  for (const Subscriber& subscriber : subscribers) rows.push_back(describe_settings(subscriber));
  return rows;
}

Report make_subscriber_report(const std::vector<Subscriber>& subscribers) {
  Report report;
  Json rows = report.json["subscribers"] = describe_subscribers(subscribers);
  // The table would round a number to one decimal.
  for (Json& row : rows) {
    for (const char* key : {"down_mbps", "up_mbps"}) row[key] = row[key].is_null() ? "-" : row[key].dump();
  }
  for (size_t index = 0; index < rows.size(); ++index) rows[index]["notes"] = format_notes(subscribers[index].record);
  report.text =
      format_table(rows, {"name", "id", "address", "ipv6_prefix", "shard_id", "down_mbps", "up_mbps", "notes"});
  return report;
}

}  // namespace

std::istringstream read_input_file(const std::string& path) {
  // About two million subscribers.
  constexpr size_t max_size = 256 << 20;
  try {
    return std::istringstream(read_bounded_file(path, max_size));
  } catch (const std::runtime_error& error) {
    throw std::invalid_argument(error.what());
  }
}

std::vector<SubscriberChange> read_subscriber_file(const std::string& path) {
  std::istringstream file = read_input_file(path);
  std::vector<SubscriberChange> changes;
  ErrorList errors;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty() || fields.front().starts_with('#')) continue;
    const std::string origin = fmt::format("{}:{}", path, line_number);
    errors.run_check(origin, [&] {
      if (fields.size() != 2) throw std::invalid_argument("expected NAME PUBLIC_KEY");
      changes.push_back({.name = fields[0], .public_key = parse_public_key(fields[1]), .origin = origin});
    });
  }
  errors.throw_if_any<std::invalid_argument>();
  return changes;
}

Report run_subscriber_change(Context& context, const std::vector<SubscriberChange>& changes) {
  const ChangeResult result = apply_changes(context.ledger, changes);
  Report report = make_subscriber_report(result.subscribers);
  report.warnings = make_address_warnings(result.subscribers);
  report.error = confirm_changes(context, changes, result.subscribers);
  return report;
}

Report run_subscriber_import(Context& context, const std::vector<SubscriberChange>& changes) {
  const auto [subscribers, added_count, changed_count, outdated_indexes, errors] =
      apply_changes(context.ledger, changes);
  const size_t unchanged_count = subscribers.size() - added_count - changed_count;
  return {{{"added", added_count}, {"changed", changed_count}, {"unchanged", unchanged_count}},
          fmt::format("{} added, {} changed, {} unchanged\n", added_count, changed_count, unchanged_count),
          make_address_warnings(subscribers),
          confirm_changes(context, changes, subscribers)};
}

Report run_subscriber_remove(Context& context, const std::string& name) {
  const std::vector subscribers{remove_subscriber(context.ledger, name)};
  Report report = make_subscriber_report(subscribers);
  report.error = confirm_subscriber_fences(context, subscribers);
  return report;
}

Report run_subscriber_list(LedgerClient& client, const SubscriberPage& page) {
  return make_subscriber_report(list_subscribers(client, page));
}

Report run_subscriber_export(LedgerClient& client, char separator) {
  std::string text = format_subscriber_csv(list_subscribers(client, {}), separator);
  return {{{"csv", text}}, text};
}

std::vector<SubscriberChange> read_name_file(const std::string& path) {
  std::istringstream file = read_input_file(path);
  std::vector<SubscriberChange> changes;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    absl::StripAsciiWhitespace(&line);
    if (line.empty() || line.starts_with('#')) continue;
    changes.push_back({.name = line, .origin = fmt::format("{}:{}", path, line_number)});
  }
  return changes;
}

Report run_subscriber_token(LedgerClient& client, std::vector<SubscriberChange> changes, EnrolmentToken token,
                            Duration validity) {
  const WallTime expiry_time = client.create_stamp().time + validity;
  std::vector<EnrolmentSecret> secrets;
  for (SubscriberChange& change : changes) {
    secrets.push_back(SystemRandom().generate_array<sizeof(EnrolmentSecret)>());
    change.enrolment = make_enrolment(secrets.back(), expiry_time);
  }
  const std::vector<Subscriber> subscribers = apply_changes(client, changes).subscribers;
  const std::string expiry_text = format_wall_time(expiry_time);
  Report report{{{"tokens", Json::array()}},
                format_csv_row({"name", "token", "expiry"}, ','),
                make_address_warnings(subscribers)};
  for (size_t index = 0; index < subscribers.size(); ++index) {
    token.subscriber_id = subscribers[index].id;
    token.secret = secrets[index];
    const CsvRow row{changes[index].name, token.to_string(), expiry_text};
    report.json["tokens"].push_back({{"name", row[0]}, {"token", row[1]}, {"expiry", row[2]}});
    report.text += format_csv_row(row, ',');
  }
  return report;
}

Report run_subscriber_config(LedgerClient& client, const std::string& name, AgentConfigValues values) {
  const std::optional<Subscriber> subscriber = find_subscriber(client, name);
  if (!subscriber || subscriber->record.is_removed()) throw std::runtime_error("no subscriber is named " + name);
  values.subscriber_id = subscriber->id;
  const std::string text = format_agent_config(values);
  return {{{"agent_config", text}}, text};
}

}  // namespace stackbond::ctl
