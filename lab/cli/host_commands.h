#pragma once

#include "lab/cli/scenario_arguments.h"
#include "lab/hosts/merge.h"
#include "lab/hosts/roles.h"

namespace stackbond::lab {

inline void add_host_command(CLI::App& app, int& exit_status) {
  struct Arguments {
    ScenarioArguments scenario;
    HostOptions options;
    std::string role;
    unsigned startup_timeout_s = 300;
  };
  const auto arguments = std::make_shared<Arguments>();
  HostOptions& options = arguments->options;
  std::vector<std::string> role_names;
  for (const HostRole role : all_host_roles) role_names.emplace_back(get_name(role));

  CLI::App* command = app.add_subcommand("host", "Run one role of a scenario that spans several hosts");
  command->add_option("role", arguments->role, "What this process runs")->required()->check(CLI::IsMember(role_names));
  add_scenario_arguments(*command, arguments->scenario);
  command->remove_option(command->get_option("--report"));
  command->add_option("--hosts", options.host_list_path, "Host list")->required();
  command->add_option("--index", options.id.index, "Position in the role's list of hosts, from 0")
      ->check(CLI::NonNegativeNumber);
  command->add_option("--output-directory", options.output_directory, "Receives the record and the log")->required();
  command->add_option("--state-directory", options.state_directory, "Holds a daemon's keys, configuration and data");
  command->add_flag("--replacement", options.is_replacement, "The ledger member was added to a running ledger");
  command->add_option("--startup-timeout", arguments->startup_timeout_s, "Seconds to wait for the other processes")
      ->capture_default_str()
      ->check(CLI::Range(1, 86'400));
  command->callback([arguments, role_names, &options, &exit_status] {
    options.id.role = all_host_roles.at(std::ranges::find(role_names, arguments->role) - role_names.begin());
    options.scenario_path = arguments->scenario.scenario_path;
    options.overrides = arguments->scenario.overrides;
    options.startup_timeout = std::chrono::seconds(arguments->startup_timeout_s);
    exit_status = run_host(options) ? 0 : 1;
  });
}

inline void add_merge_command(CLI::App& app, int& exit_status) {
  struct Arguments {
    std::vector<std::filesystem::path> record_paths;
    std::filesystem::path fault_path;
    std::string report_path;
  };
  const auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("merge", "Check the promises from the records of the command host");
  command->add_option("records", arguments->record_paths, "Records, or directories that contain them")->required();
  command->add_option("--faults", arguments->fault_path, "Lists the faults that were applied from outside");
  command->add_option("--report", arguments->report_path, "Receives the JSON report");
  command->callback([arguments, &exit_status] {
    exit_status = publish_report(merge_records(arguments->record_paths, arguments->fault_path), arguments->report_path);
  });
}

}  // namespace stackbond::lab
