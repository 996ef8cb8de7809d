#include "ctl/cli/profile_commands.h"

#include <fmt/core.h>

#include "operations/provisioning_commands.h"
#include "operations/site_description.h"
#include "operations/subscriber_commands.h"
#include "provisioning/profiles.h"

namespace stackbond::ctl {
namespace {

struct ProfileArguments {
  ProfileChange change;
  std::string state;
  size_t max_site_count = 50;
};

Report run_profile_set(const CommandHost& host, ProfileChange change) {
  change.text = read_input_file(change.origin).str();
  // An export that has failed must not reset all of the profile's sites.
  if (validate_profile(change).empty())
    throw std::invalid_argument(change.origin + ": the file is empty; a profile without settings needs a comment");
  const SiteProfile profile = set_profile(host.connect_to_group().ledger, change);
  return {describe_profile(profile), fmt::format("the profile {} has version {}\n", profile.name, profile.version)};
}

Report run_profile_show(LedgerClient& client, const std::string& name) {
  const SiteProfile profile = read_profile(client, name);
  return {describe_profile(profile), profile.text};
}

Report run_profile_remove(LedgerClient& client, const std::string& name) {
  remove_profile(client, name);
  return {{{"removed", name}}, fmt::format("removed the profile {}\n", name)};
}

// By name. It includes a profile that is assigned and does not exist, as after a restore.
std::map<std::string, Json> make_profile_rows(const ProfileTable& profiles,
                                              const std::vector<Subscriber>& subscribers) {
  std::map<std::string, size_t> counts;
  for (const auto& [name, profile] : profiles) counts[name] = 0;
  for (const Subscriber& subscriber : subscribers) ++counts[subscriber.record.profile()];
  counts.erase("");
  std::map<std::string, Json> rows;
  for (const auto& [name, count] : counts) {
    rows[name] = {{"name", name},
                  {"version", profiles.contains(name) ? Json(profiles.at(name).profile.version) : Json()},
                  {"subscribers", count}};
  }
  return rows;
}

Report make_profile_report(const std::map<std::string, Json>& rows, const std::vector<std::string>& keys) {
  Report report{{{"profiles", Json::array()}}};
  for (const auto& [name, row] : rows) report.json["profiles"].push_back(row);
  report.text = format_table(report.json["profiles"], keys);
  return report;
}

Report run_profile_list(LedgerClient& client) {
  return make_profile_report(make_profile_rows(read_profiles(client), list_subscribers(client, {})),
                             {"name", "version", "subscribers"});
}

bool is_site_listed(RolloutState state, const std::string& selected_state) {
  if (!selected_state.empty()) return get_name(state) == selected_state;
  return state != RolloutState::applied && state != RolloutState::offline;
}

Report run_profile_status(Context& context, const ProfileArguments& arguments) {
  const std::string& name = arguments.change.name;
  if (!name.empty()) read_profile(context.ledger, name);
  std::vector<Subscriber> subscribers = list_subscribers(context.ledger, {});
  std::erase_if(subscribers, [&](const Subscriber& subscriber) {
    return name.empty() ? subscriber.record.profile().empty() : subscriber.record.profile() != name;
  });
  const GroupRecords group(context.ledger);
  std::vector<std::string> warnings;
  const std::vector<SiteView> sites = query_sites(context, group, subscribers, warnings);
  std::map<std::string, Json> rows = make_profile_rows(group.profiles, subscribers);
  std::erase_if(rows, [&](const auto& entry) { return !name.empty() && entry.first != name; });
  std::map<std::string, Counters<RolloutState>> counts;
  Json site_rows = Json::array();
  size_t listed_count = 0;
  for (size_t index = 0; index < sites.size(); ++index) {
    const ledger::BundleRecord& record = subscribers[index].record;
    ++counts[record.profile()][sites[index].state];
    if (!is_site_listed(sites[index].state, arguments.state) || ++listed_count > arguments.max_site_count) continue;
    site_rows.push_back({{"name", record.name()},
                         {"profile", record.profile()},
                         {"state", get_name(sites[index].state)},
                         {"agent_version", to_nullable(sites[index].agent_version)},
                         {"error", to_nullable(sites[index].error)}});
  }
  std::vector<std::string> keys{"name", "version", "subscribers"};
  for (const std::string_view state : get_enumerator_names(RolloutState{})) {
    const auto value = static_cast<RolloutState>(keys.size() - 3);
    keys.emplace_back(state);
    for (auto& [profile_name, row] : rows) row[keys.back()] = counts[profile_name][value];
  }
  Report report = make_profile_report(rows, keys);
  report.warnings = std::move(warnings);
  if (!site_rows.empty())
    report.text += '\n' + format_table(site_rows, {"name", "profile", "state", "agent_version", "error"});
  if (listed_count > site_rows.size())
    report.text += fmt::format("and {} more; see --limit\n", listed_count - site_rows.size());
  report.json["sites"] = std::move(site_rows);
  return report;
}

}  // namespace

void add_profile_commands(CLI::App& group, const CommandHost& host) {
  const auto arguments = std::make_shared<ProfileArguments>();
  ProfileChange& change = arguments->change;
  const auto get_ledger = [connect = host.connect_to_group]() -> LedgerClient& { return connect().ledger; };
  const auto add_named_command = [&](const char* name, const char* description,
                                     const std::function<Report()>& command) {
    CLI::App* const subcommand = host.add_command(group, name, description, command);
    subcommand->add_option("NAME", change.name, "Profile name")->required();
    return subcommand;
  };
  CLI::App* const set = add_named_command("set", "Add or replace a profile; its sites apply it at once",
                                          [=] { return run_profile_set(host, arguments->change); });
  set->add_option("FILE", change.origin, "TOML file with keys of agent.toml")->required();
  set->add_flag("--retry", change.forces_new_version, "Let the sites that have rolled back the same text try it again");
  add_named_command("show", "Print a profile", [=] { return run_profile_show(get_ledger(), arguments->change.name); });
  host.add_command(group, "list", "List the profiles", [=] { return run_profile_list(get_ledger()); });
  add_named_command("remove", "Remove a profile that no subscriber has",
                    [=] { return run_profile_remove(get_ledger(), arguments->change.name); });

  CLI::App* const status = host.add_command(group, "status", "Count the sites by what has become of their profile",
                                            [=] { return run_profile_status(host.connect_to_group(), *arguments); });
  status->add_option("NAME", change.name, "Only this profile");
  const auto states = get_enumerator_names(RolloutState{});
  status->add_option("--state", arguments->state, "List these sites; by default all but the applied and offline ones")
      ->check(CLI::IsMember(std::vector<std::string>(states.begin(), states.end())));
  status->add_option("--limit", arguments->max_site_count, "List at most so many sites")
      ->check(CLI::Range(0, INT32_MAX))
      ->capture_default_str();
}

}  // namespace stackbond::ctl
