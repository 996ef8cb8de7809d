#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <iostream>

#include "base/config_file.h"
#include "base/standard_error.h"
#include "ctl/cli/api_token_commands.h"
#include "ctl/cli/gateway_drain.h"
#include "ctl/cli/group_key_commands.h"
#include "ctl/cli/history_commands.h"
#include "ctl/cli/inspection_commands.h"
#include "ctl/cli/ledger_commands.h"
#include "ctl/cli/maintenance_commands.h"
#include "ctl/cli/outage_policy_commands.h"
#include "ctl/cli/pool_commands.h"
#include "ctl/cli/profile_commands.h"
#include "ctl/cli/radius_commands.h"
#include "ctl/cli/setup_commands.h"
#include "ctl/cli/show_commands.h"
#include "ctl/cli/site_commands.h"
#include "ctl/cli/subscriber_arguments.h"
#include "net/network_namespace.h"
#include "operations/provisioning_commands.h"

namespace stackbond::ctl {
namespace {

// Rises when a JSON key is removed or changes its meaning.
constexpr int json_format_version = 1;
constexpr int exit_failure = 1;
constexpr int exit_bad_input = 2;

class CommandLine {
 public:
  CommandLine() {
    app_.set_version_flag("--version", STACKBOND_VERSION);
    app_.require_subcommand(0, 1);
    app_.fallthrough();
    app_.add_option("-c,--config", config_path_, "Configuration file")
        ->envname("STACKBOND_CTL_CONFIG")
        ->capture_default_str();
    app_.add_flag("--json", prints_json_, "Print JSON");
    app_.add_option("--timeout", ledger_timeout_s_, "Seconds to wait for each step in the ledger")
        ->check(CLI::Range(0.01, 3600.0))
        ->capture_default_str();
    app_.add_option("--query-timeout", query_timeout_s_, "Seconds to wait for a server or a gateway")
        ->check(CLI::Range(0.01, 3600.0))
        ->capture_default_str();
    add_init_command();
    add_secrets_commands(add_group("secrets", "Recover the plan and the keys of a group"));
    add_ledger_commands(add_group("ledger", "Create, inspect, back up and restore the ledger"));
    add_key_commands(add_group("key", "Create and read key files"));
    const CommandHost host{std::bind_front(&CommandLine::add_command, this),
                           std::bind_front(&CommandLine::connect_to_group, this), config_path_, prints_json_};
    add_pool_commands(add_group("pool", "Manage address pools"), host);
    add_subscriber_commands(add_group("subscriber", "Manage subscribers"), command_,
                            std::bind_front(&CommandLine::connect_to_group, this));
    add_server_commands(add_group("server", "Manage the list of servers"));
    add_gateway_commands(add_group("gateway", "Manage gateways"));
    CLI::App& address_group = add_group("address", "Look up addresses");
    add_history_commands(address_group, add_group("history", "Read and prune the record of provisioning changes"),
                         host);
    add_outage_policy_commands(
        add_group("outage-policy", "Choose whether sites without service use their uplinks directly"), host);
    add_profile_commands(add_group("profile", "Manage the settings of site routers"), host);
    add_radius_commands(add_group("radius", "Inspect the connection to RADIUS"), host);
    add_api_token_commands(add_group("api-token", "Manage the tokens of the HTTP API"), host);
    CLI::App& show_group = add_group("show", "Inspect the running group");
    add_inspection_commands(app_, show_group, host);
    add_site_commands(app_, show_group, host);
    add_maintenance_commands();
  }

  int run_command(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : exit_bad_input;
    }
    Report report = command_();
    report.json["format_version"] = json_format_version;
    std::cout << (prints_json_ ? report.json.dump(2, ' ', false, Json::error_handler_t::replace) + '\n' : report.text);
    if (!std::cout.flush()) throw std::runtime_error("cannot write to standard output");
    for (const std::string& warning : report.warnings) print_to_standard_error("warning: {}\n", warning);
    if (!report.error.empty()) throw std::runtime_error(report.error);
    return 0;
  }

 private:
  CLI::App& add_group(const char* name, const char* description) {
    return *app_.add_subcommand(name, description)->require_subcommand(1);
  }

  CLI::App* add_command(CLI::App& group, const char* name, const char* description,
                        const std::function<Report()>& command) {
    return group.add_subcommand(name, description)->callback([this, command] { command_ = command; });
  }

  void add_init_command() {
    CLI::App* init = add_command(app_, "init", "Write the keys and the configuration of every host of a group",
                                 [this] { return run_init(path_, output_directory_, passphrase_path_); });
    init->add_option("PLAN", path_, "TOML file that lists the hosts")->required();
    init->add_option("--output-directory", output_directory_, "Keeps the keys of an earlier run")->required();
    init->add_option("--passphrase-file", passphrase_path_,
                     "Encrypt the plan and the keys into secrets.backup with this file's first line");
  }

  void add_secrets_commands(CLI::App& group) {
    CLI::App* restore = add_command(group, "restore", "Decrypt the plan and the keys that `init` has saved",
                                    [this] { return run_secrets_restore(path_, output_directory_, passphrase_path_); });
    restore->add_option("FILE", path_, "A copy of secrets.backup")->required();
    restore->add_option("--output-directory", output_directory_, "For the next `init`")->required();
    restore->add_option("--passphrase-file", passphrase_path_, "Has the passphrase in its first line")->required();
  }

  void add_ledger_commands(CLI::App& group) {
    add_command(group, "bootstrap", "Form an empty ledger from the members, unless they have one",
                [this] { return run_ledger_bootstrap(read_group_access()); });
    add_command(group, "status", "List the members", [this] { return run_ledger_status(read_group_access()); });
    CLI::App* backup = add_command(group, "backup", "Write every key to FILE", [this] {
      return run_ledger_backup(read_group_access(), path_, is_backup_monthly_);
    });
    backup->add_option("FILE", path_, "Is replaced")->required();
    backup->add_flag("--monthly", is_backup_monthly_,
                     "If FILE has this month's backup from before a restore, write beside it");
    CLI::App* restore =
        add_command(group, "restore", "Rebuild a lost ledger from FILE and the running servers and gateways",
                    [this] { return run_ledger_restore(read_group_access(), restore_arguments_); });
    restore->add_option("FILE", restore_arguments_.path, "Written by `ledger backup`")->required();
    restore
        ->add_option("--stopped", restore_arguments_.stopped_hosts,
                     "IP addresses whose silent servers and gateways are stopped")
        ->delimiter(',')
        ->allow_extra_args(false);
    restore
        ->add_option("--query", restore_arguments_.extra_addresses,
                     "ADDRESS:PORT of servers and gateways that the backup lacks")
        ->delimiter(',')
        ->allow_extra_args(false);
    add_command(group, "confirm-restore", "State that the subscribers that a restore has lost are added again",
                [this] { return run_ledger_confirm_restore(connect_to_group().ledger); });
    add_command(group, "force-start", "State that the disks of the waiting members are current, so that they vote",
                [this] { return run_ledger_force_start(read_group_access()); });
    add_command(group, "remove-member", "Remove a decommissioned member",
                [this] { return run_ledger_remove_member(read_group_access(), name_); })
        ->add_option("ENDPOINT", name_, "Its former element of ledger.endpoints")
        ->required();
    add_command(group, "add-member", "Let a removed member return",
                [this] { return run_ledger_add_member(read_group_access(), name_); })
        ->add_option("ENDPOINT", name_, "Its element of ledger.endpoints")
        ->required();
  }

  void add_key_commands(CLI::App& group) {
    add_command(group, "generate", "Write a new key to FILE and print its public key",
                [this] { return run_key_generate(path_); })
        ->add_option("FILE", path_, "Must not exist")
        ->required();
    add_command(group, "public", "Print the public key of the key in FILE", [this] { return run_key_public(path_); })
        ->add_option("FILE", path_, "Key file")
        ->required();
    add_command(group, "status", "Show which group keys each process uses",
                [this] { return run_key_status(connect_to_group()); });
    add_command(group, "rewrap", "Encrypt the ledger's session secrets under the primary group key",
                [this] { return run_key_rewrap(connect_to_group()); });
  }

  void add_server_commands(CLI::App& group) {
    const auto command = [this] { return run_server_remove(connect_to_group().ledger, name_); };
    add_command(group, "remove", "Delete the record of a decommissioned server", command)
        ->add_option("NAME", name_, "Server name")
        ->required();
  }

  void add_gateway_commands(CLI::App& group) {
    const auto command = [this] { return run_gateway_remove(connect_to_group(), name_, is_gateway_stopped_); };
    CLI::App* remove =
        add_command(group, "remove", "Delete the record of a gateway that has stopped for good", command);
    remove->add_option("NAME", name_, "Gateway name, or the id of a removed gateway")->required();
    remove->add_flag("--stopped", is_gateway_stopped_, "Its host is off, so do not wait for the routers to prove that");
  }

  void add_maintenance_commands() {
    CLI::App* drain = add_command(app_, "drain", "Move all traffic off a server or a gateway, until undrain",
                                  [this] { return run_drain(connect_to_group(), name_, drain_options_); });
    drain->add_option("NAME", name_, "Server or gateway name")->required();
    drain->add_flag("!--no-wait", drain_options_.should_wait, "Return before the bundles have moved");
    drain->add_flag("--force", drain_options_.is_forced, "Drain although the others cannot take the load");
    add_command(app_, "undrain", "Let a drained server or gateway take traffic again",
                [this] { return run_undrain(connect_to_group(), name_); })
        ->add_option("NAME", name_, "Server or gateway name")
        ->required();
    add_command(app_, "rebalance", "Even out the servers' bundles", [this] {
      return run_rebalance(connect_to_group(), is_dry_run_);
    })->add_flag("--dry-run", is_dry_run_, "Only print the moves");
  }

  GroupAccess read_group_access() {
    const Config config = read_config(config_path_);
    // No other thread exists yet, so every later one inherits the namespace.
    if (!config.network_namespace.empty()) enter_network_namespace(config.network_namespace);
    const auto to_duration = [](double seconds) { return std::chrono::round<Duration>(seconds * 1s); };
    return {config, to_duration(ledger_timeout_s_), to_duration(query_timeout_s_)};
  }

  Context& connect_to_group() {
    const GroupAccess access = read_group_access();
    return context_.emplace(access.config, access.ledger_timeout, access.query_timeout);
  }

  CLI::App app_{"Provisions and inspects a stackbond group.", "stackbondctl"};
  std::function<Report()> command_ = [this] { return run_show_status(connect_to_group()); };
  std::optional<Context> context_;

  std::string config_path_ = "/etc/stackbond/ctl.toml";
  bool prints_json_ = false;
  bool is_backup_monthly_ = false;
  double ledger_timeout_s_ = 10;
  double query_timeout_s_ = 1;
  std::string path_;
  std::string output_directory_;
  std::string passphrase_path_;
  RestoreArguments restore_arguments_;
  std::string name_;
  bool is_gateway_stopped_ = false;
  DrainOptions drain_options_;
  bool is_dry_run_ = false;
};

}  // namespace
}  // namespace stackbond::ctl

int main(int argument_count, char** arguments) {
  // A retried ledger request is not worth a message, and a timeout's message has the last error.
  spdlog::set_level(spdlog::level::off);
  try {
    return stackbond::ctl::CommandLine().run_command(argument_count, arguments);
  } catch (const stackbond::ConfigError& error) {
    stackbond::print_to_standard_error("{}\n", error.what());
    return stackbond::ctl::exit_bad_input;
  } catch (const std::invalid_argument& error) {
    stackbond::print_to_standard_error("error: {}\n", error.what());
    return stackbond::ctl::exit_bad_input;
  } catch (const std::exception& error) {
    stackbond::print_to_standard_error("error: {}\n", error.what());
    return stackbond::ctl::exit_failure;
  }
}
