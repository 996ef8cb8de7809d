#pragma once

#include <algorithm>
#include <thread>

#include "lab/cli/scenario_arguments.h"
#include "lab/simulator/commands.h"
#include "lab/simulator/scenario_simulation.h"

namespace stackbond::lab {

inline constexpr unsigned max_default_thread_count = 16;

inline void add_simulation_commands(CLI::App& app, int& exit_status) {
  const auto arguments = std::make_shared<ScenarioArguments>();
  const auto options = std::make_shared<RandomSimulationOptions>();

  CLI::App* simulate = app.add_subcommand("simulate", "Run a scenario in virtual time and check the promises");
  add_scenario_arguments(*simulate, *arguments);
  add_html_option(*simulate, *arguments);
  const auto thread_count =
      std::make_shared<size_t>(std::clamp(std::thread::hardware_concurrency(), 1U, max_default_thread_count));
  simulate->add_option("--jobs", *thread_count, "The number of threads for 10,000 sites or more")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
  simulate->callback([arguments, options, thread_count, &exit_status] {
    const Report report = simulate_scenario(load_scenario(arguments->scenario_path, arguments->overrides),
                                            {options->verbosity, *thread_count, !arguments->html_path.empty()});
    exit_status = publish_reports(report, *arguments);
  });

  CLI::App* random = app.add_subcommand("simulate-random", "Simulate small groups under random faults");
  random->option_defaults()->always_capture_default();
  random->add_option("--seed", options->first_seed, "The first seed")->check(CLI::NonNegativeNumber);
  random->add_option("--count", options->count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
  random->add_option("--jobs", options->limits.job_count, "The number of parallel processes")
      ->check(CLI::Range(1, 1024));
  random->add_option("--max-late-percent", options->max_late_percent, "The share of seeds that may miss a time limit")
      ->check(CLI::Range(0.0, 100.0));
  random
      ->add_option("--max-miscounted-percent", options->max_miscounted_percent,
                   "The share of seeds that may have a wrong counter")
      ->check(CLI::Range(0.0, 100.0));
  random->callback([options, &exit_status] { exit_status = simulate_random_plans(*options); });

  for (CLI::App* command : {simulate, random}) {
    command->add_flag("-v,--verbose", options->verbosity, "Print the logs; -vv adds joins and commits, -vvv packets");
  }
}

}  // namespace stackbond::lab
