#pragma once

#include "lab/checker/history_file.h"
#include "lab/cli/scenario_arguments.h"
#include "lab/run/run_scenario.h"

namespace stackbond::lab {

inline void add_run_command(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<ScenarioArguments>();
  const auto options = std::make_shared<RunOptions>();
  CLI::App* command = app.add_subcommand("run", "Run a scenario against real processes and check the promises");
  add_scenario_arguments(*command, *arguments);
  add_run_options(*command, *arguments);
  command->add_option("--history", options->history_path, "Receives every event, for the command check");
  command->add_option("--state-directory", options->state_directory, "Keeps the keys, configuration and logs");
  command->add_option("--threads", options->thread_count, "Generator threads; by default chosen from the packet rate")
      ->check(CLI::Range(1, 256));
  command->add_flag("--isolate-cpus", options->isolates_cpus,
                    "Give the generator and the deployment separate CPUs, and count all busy time of the deployment's");
  command
      ->add_option_function<std::string>(
          "--core-port",
          [options](const std::string& name) {
            options->core_port = name == "ip" ? CorePortKind::ip : CorePortKind::geneve;
          },
          "Replaces the file's core_port")
      ->check(CLI::IsMember({"ip", "geneve"}));
  command->callback([arguments, options, &exit_status] {
    require_time_dilation(arguments->time_dilation);
    options->scenario_path = arguments->scenario_path;
    options->overrides = arguments->overrides;
    options->records_timeline = !arguments->html_path.empty();
    exit_status = publish_reports(run_scenario(*options), *arguments);
  });
}

inline void add_check_command(CLI::App& app, int& exit_status) {
  const auto history_path = std::make_shared<std::string>();
  const auto report_path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand("check", "Check the history of an earlier run again");
  command->add_option("history", *history_path, "The file of run --history")->required();
  command->add_option("--report", *report_path, "Receives the JSON report");
  command->callback([history_path, report_path, &exit_status] {
    exit_status = publish_report(check_history(*history_path), *report_path);
  });
}

}  // namespace stackbond::lab
