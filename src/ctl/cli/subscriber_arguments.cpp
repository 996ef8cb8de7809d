#include "ctl/cli/subscriber_arguments.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "operations/site_description.h"
#include "operations/subscriber_commands.h"
#include "operations/subscriber_usage.h"
#include "provisioning/profiles.h"
#include "provisioning/subscriber_csv.h"

namespace stackbond::ctl {
namespace {

char parse_separator(const std::string& text) {
  if (text == "tab") return '\t';
  if (text.size() == 1 && std::string_view(",;|\t").find(text[0]) != std::string_view::npos) return text[0];
  throw std::invalid_argument(
      fmt::format(R"(invalid separator {}: expected ",", ";", "|" or "tab")", quote_input(text)));
}

// The parsed arguments. The callbacks of the subcommands share it.
class SubscriberCommandLine : public std::enable_shared_from_this<SubscriberCommandLine> {
 public:
  SubscriberCommandLine(CLI::App& group, std::function<Report()>& command, std::function<Context&()> connect_to_group)
      : group_(group), command_(command), connect_to_group_(std::move(connect_to_group)) {}

  void add_change_commands() {
    CLI::App& add = add_command("add", "Add subscribers and bind their addresses", [this] {
      change_.may_lack_key = change_.ipv4_address || change_.pool;
      if (path_.empty() && !change_.public_key && !change_.may_lack_key)
        throw std::invalid_argument("expected NAME with --public-key, --address or --pool, or --file FILE");
      const auto changes = path_.empty() ? std::vector{change_} : apply_site_options(read_subscriber_file(path_));
      return run_subscriber_change(connect_to_group_(), changes);
    });
    CLI::Option* name = add.add_option("NAME", change_.name, "Subscriber name");
    add_parsed_option(add, "--public-key", change_.public_key, parse_public_key, "The site's public key")->needs(name);
    add.add_option("--file", path_, "File with one NAME PUBLIC_KEY pair per line")->excludes(name);
    add_setting_options(add, name);

    CLI::App& set =
        add_change_command("set", "Change a subscriber's address, pool, routed prefixes, rate plan, profile or labels");
    add_setting_options(set, set.get_option("NAME"));
    add_change_command("suspend", "Close a subscriber's bundle and refuse its joins", {.is_suspended = true});
    add_change_command("resume", "End a suspension", {.is_suspended = false});
    add_change_command("restrict", "Let a subscriber reach only the restricted_prefixes", {.is_restricted = true});
    add_change_command("unrestrict", "End a restriction", {.is_restricted = false});

    CLI::App& rotate = add_change_command("rotate-key", "Accept a new key; the site's first use retires the old one");
    add_parsed_option(rotate, "--public-key", change_.next_public_key, parse_public_key, "The new public key")
        ->required();
    rotate.add_flag("--revoke", change_.revokes_current_key, "Refuse the old key at once and end the session");

    add_name(add_command("remove", "Remove a subscriber; its address is free after the quarantine",
                         [this] { return run_subscriber_remove(connect_to_group_(), change_.name); }));
  }

  void add_file_commands() {
    CLI::App& import_command = add_command("import", "Add and change subscribers from a CSV file", [this] {
      std::istringstream file = read_input_file(path_);
      const auto changes = read_subscriber_csv(file, path_, csv_options_);
      return run_subscriber_import(connect_to_group_(), changes);
    });
    import_command.add_option("FILE", path_, "CSV file with a header row")->required();
    import_command.add_option("--ignore-column", csv_options_.ignored_columns, "A column that is not a setting")
        ->allow_extra_args(false);
    add_separator_option(import_command);
    add_separator_option(add_command("export", "Print the subscribers as CSV",
                                     [this] { return run_subscriber_export(get_ledger(), get_separator()); }));
    CLI::App& usage = add_command("usage", "Print each subscriber's byte and packet totals as CSV", [this] {
      if (lists_channels_) return run_channel_usage(connect_to_group_(), get_separator());
      return run_subscriber_usage(connect_to_group_(), period_, get_separator());
    });
    add_separator_option(usage);
    usage.add_option_function<std::string>(
        "--from", [this](const std::string& text) { period_.start_date = parse_date(text); },
        "Count from the start of this day, YYYY-MM-DD");
    usage.add_option_function<std::string>(
        "--to", [this](const std::string& text) { period_.end_date = parse_date(text); },
        "Count until the start of this day, YYYY-MM-DD");
    usage.add_flag("--channels", lists_channels_, "Print the bytes of each data cap in its current period instead")
        ->excludes("--from")
        ->excludes("--to");
    CLI::App& list =
        add_command("list", "List the subscribers", [this] { return run_subscriber_list(get_ledger(), page_); });
    list.add_flag("--all", page_.includes_removed, "Include removed subscribers");
    add_page_options(list, page_);
  }

  void add_config_command() {
    CLI::App& config =
        add_command("config", "Print a subscriber's agent.toml", [this] { return print_agent_config(); });
    add_name(config);
    config.add_option("--interface", agent_.interfaces, "An uplink of the site; repeat it for each channel")
        ->delimiter(',')
        ->allow_extra_args(false)
        ->required();
    add_parsed_option(config, "--routes", agent_.routes, parse_prefix_list,
                      "What the site sends through the bundle; the default is everything");
    config.add_option("--private-key-file", agent_.private_key_file, "The key's path on the site")
        ->capture_default_str();
    add_group_options(config);
  }

  void add_token_command() {
    CLI::App& token =
        add_command("token", "Print one-time tokens with which sites enrol", [this] { return print_tokens(); });
    CLI::Option* names = token.add_option("NAME", names_, "Subscriber names");
    token.add_option("--file", path_, "File with one name per line")->excludes(names);
    token.add_flag("--add", change_.may_lack_key, "Add the subscribers that do not exist");
    token.add_option("--valid-days", valid_day_count_, "Days until the tokens expire")
        ->check(CLI::Range(1, 3650))
        ->capture_default_str();
    add_site_options(token);
    add_group_options(token);
  }

 private:
  void add_group_options(CLI::App& command) {
    command.add_option("--server", server_, "The published HOST:PORT; the default is from [agent]");
    add_parsed_option(command, "--group-public-key", group_public_key_, parse_public_key,
                      "The default is from [agent]");
  }

  CLI::App& add_command(const char* name, const char* description, const std::function<Report()>& command) {
    return *group_.add_subcommand(name, description)->callback([self = shared_from_this(), command] {
      self->command_ = command;
    });
  }

  CLI::App& add_change_command(const char* name, const char* description, const SubscriberChange& state = {}) {
    CLI::App& command = add_command(name, description, [this, state] {
      change_.is_suspended = state.is_suspended;
      change_.is_restricted = state.is_restricted;
      return run_subscriber_change(connect_to_group_(), {change_});
    });
    add_name(command);
    return command;
  }

  void add_name(CLI::App& command) { command.add_option("NAME", change_.name, "Subscriber name")->required(); }

  template <typename Value, typename Parser>
  static CLI::Option* add_parsed_option(CLI::App& command, const char* name, Value& value, Parser parse,
                                        const char* description) {
    const auto store_value = [&value, parse](const std::string& text) { value = parse(text); };
    return command.add_option_function<std::string>(name, store_value, description);
  }

  void add_setting_options(CLI::App& command, CLI::Option* name) {
    for (CLI::Option* option :
         {add_parsed_option(command, "--address", change_.ipv4_address, parse_ipv4_address,
                            "An IPv4 address of a pool"),
          add_parsed_option(command, "--routed-prefixes", change_.routed_prefixes, parse_prefix_list,
                            "Prefixes behind the site, separated by commas, or none"),
          add_parsed_option(command, "--down-mbps", change_.down_rate_kbps, parse_rate,
                            "Downstream rate, or unlimited"),
          add_parsed_option(command, "--up-mbps", change_.up_rate_kbps, parse_rate, "Upstream rate, or unlimited")}) {
      option->needs(name);
    }
    add_site_options(command);
  }

  void add_site_options(CLI::App& command) {
    command.add_option("--pool", change_.pool, "The name of the pool that has the address");
    add_parsed_option(command, "--profile", change_.profile, parse_profile_name, "The router's profile, or none");
    add_label_option(command, change_.labels, "Set a label, or remove it with an empty value; repeatable");
  }

  // Gives the changes of a file the settings of add_site_options().
  [[nodiscard]] std::vector<SubscriberChange> apply_site_options(std::vector<SubscriberChange> changes) const {
    for (SubscriberChange& change : changes) {
      change.pool = change_.pool;
      change.profile = change_.profile;
      change.labels = change_.labels;
    }
    return changes;
  }

  void add_separator_option(CLI::App& command) {
    add_parsed_option(command, "--separator", csv_options_.separator, parse_separator,
                      R"(",", ";", "|" or tab; by default that of the header row, or ",")");
  }

  Report print_agent_config() {
    if (agent_.interfaces.size() > max_channel_count) {
      throw std::invalid_argument(fmt::format("--interface may be given at most {} times", max_channel_count));
    }
    Context& context = connect_to_group_();
    apply_group_options(context);
    return run_subscriber_config(context.ledger, change_.name, agent_);
  }

  Report print_tokens() {
    std::vector<SubscriberChange> changes = path_.empty() ? std::vector<SubscriberChange>() : read_name_file(path_);
    for (const std::string& name : names_) changes.push_back({name});
    if (changes.empty()) throw std::invalid_argument("expected NAME, or --file FILE with at least one name");
    for (SubscriberChange& change : changes) change.may_lack_key = change_.may_lack_key;
    Context& context = connect_to_group_();
    apply_group_options(context);
    return run_subscriber_token(context.ledger, apply_site_options(std::move(changes)),
                                {.group_public_key = agent_.group_public_key, .server = agent_.server},
                                std::chrono::days(valid_day_count_));
  }

  void apply_group_options(const Context& context) {
    const auto server = server_.empty() ? context.agent_server : HostAndPort::parse(server_);
    const auto group_public_key = group_public_key_ ? group_public_key_ : context.group_public_key;
    if (!server || !group_public_key) {
      throw std::invalid_argument(
          "expected --server HOST:PORT and --group-public-key KEY, or the table [agent] in the configuration");
    }
    agent_.server = *server;
    agent_.group_public_key = *group_public_key;
  }

  [[nodiscard]] char get_separator() const { return csv_options_.separator.value_or(','); }
  LedgerClient& get_ledger() { return connect_to_group_().ledger; }

  CLI::App& group_;
  std::function<Report()>& command_;
  std::function<Context&()> connect_to_group_;
  SubscriberChange change_;
  std::string path_;
  std::vector<std::string> names_;
  int valid_day_count_ = 30;
  CsvOptions csv_options_;
  SubscriberPage page_;
  UsagePeriod period_;
  bool lists_channels_ = false;
  AgentConfigValues agent_{.routes = parse_prefix_list("0.0.0.0/0 ::/0")};
  std::string server_;
  std::optional<Key> group_public_key_;
};

}  // namespace

CLI::Option* add_label_option(CLI::App& command, Labels& labels, const char* description) {
  const auto store_labels = [&labels](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) parse_label(text, labels);
  };
  return command.add_option_function<std::vector<std::string>>("--label", store_labels, description)
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
}

void add_page_options(CLI::App& command, SubscriberPage& page) {
  command.add_option("--limit", page.max_count, "List at most so many")->check(CLI::Range(1, INT32_MAX));
  command.add_option("--after", page.previous_id, "Begin after this id, such as the last one of the previous page")
      ->check(CLI::Range(0U, UINT32_MAX));
  command.add_option_function<std::string>(
      "--profile", [&page](const std::string& text) { page.profile = parse_profile_name(text); },
      "Only those with this profile, or with none");
  add_label_option(command, page.labels, "Only those with this label, or without it for an empty value; repeatable");
}

void add_subscriber_commands(CLI::App& group, std::function<Report()>& command,
                             std::function<Context&()> connect_to_group) {
  const auto command_line = std::make_shared<SubscriberCommandLine>(group, command, std::move(connect_to_group));
  command_line->add_change_commands();
  command_line->add_file_commands();
  command_line->add_config_command();
  command_line->add_token_command();
}

}  // namespace stackbond::ctl
