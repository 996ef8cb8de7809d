#include <fmt/format.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "lab/cli/demo_command.h"
#include "lab/cli/host_commands.h"
#include "lab/cli/run_commands.h"
#include "lab/cli/simulation_commands.h"
#include "lab/live/commands.h"

namespace stackbond::lab {
namespace {

constexpr int bad_input_status = 2;

struct LiveArguments {
  std::string file;
  std::string state_directory;
  ScenarioOverrides overrides;
  bool is_waiting_disabled = false;
};

void add_live_commands(CLI::App& app) {
  const auto arguments = std::make_shared<LiveArguments>();
  const auto add_command = [&](const char* name, const char* description) {
    CLI::App* command = app.add_subcommand(name, description);
    command->add_option("--state-directory", arguments->state_directory, "Holds the lab's keys, configuration and logs")
        ->required();
    return command;
  };

  CLI::App* up = add_command("up", "Start a scenario's servers and up to 16 real agents, and leave them running");
  up->add_option("scenario", arguments->file, "Scenario file")->required();
  up->add_option("--seed", arguments->overrides.seed, "Replaces the file's seed")->check(CLI::NonNegativeNumber);
  up->add_flag("--no-wait", arguments->is_waiting_disabled, "Return without waiting for the sites to join");
  up->callback([arguments] {
    start_lab(load_scenario(arguments->file, arguments->overrides), arguments->state_directory,
              !arguments->is_waiting_disabled);
    fmt::print("The lab is up: {}\n", (std::filesystem::path(arguments->state_directory) / "topology.json").string());
  });

  CLI::App* fault = add_command("fault", "Apply the [[faults]] of a file to a running lab");
  fault->add_option("file", arguments->file, "File with [[faults]] tables")->required();
  fault->callback([arguments] { apply_fault_file(arguments->file, arguments->state_directory); });

  add_command("down", "Stop a running lab")->callback([arguments] { stop_lab(arguments->state_directory); });
}

int run_program(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("lab"));
  spdlog::set_pattern("%T.%e %l: %v");
  CLI::App app("Runs stackbond deployments, injects faults and checks the promises", "stackbond-lab");
  app.set_version_flag("--version", STACKBOND_VERSION);
  app.require_subcommand(1);
  int exit_status = 0;
  add_demo_command(app, exit_status);
  add_run_command(app, exit_status);
  add_check_command(app, exit_status);
  add_host_command(app, exit_status);
  add_merge_command(app, exit_status);
  add_simulation_commands(app, exit_status);
  add_live_commands(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : bad_input_status;
  }
  return exit_status;
}

}  // namespace
}  // namespace stackbond::lab

int main(int argument_count, char** arguments) try {
  return stackbond::lab::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  spdlog::set_pattern("%v");
  spdlog::error("{}", error.what());
  return stackbond::lab::bad_input_status;
}
