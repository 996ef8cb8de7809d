#pragma once

#include <algorithm>
#include <map>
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
  add_run_options(*simulate, *arguments);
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
  random->callback([options, &exit_status] { exit_status = simulate_random_plans(*options); });

  CLI::App* replay = app.add_subcommand("simulate-plan", "Simulate stored fault plans");
  const auto paths = std::make_shared<std::vector<std::filesystem::path>>();
  replay->add_option("PLAN", *paths, "Files that reduce-plan has written")->required()->check(CLI::ExistingFile);
  replay->add_option("--seed-offset", options->seed_offset, "Added to each plan's seed")->check(CLI::NonNegativeNumber);
  replay->callback([options, paths, &exit_status] { exit_status = simulate_plan_files(*paths, *options); });

  CLI::App* reduce = app.add_subcommand("reduce-plan", "Write the smallest fault plan that keeps a seed's failure");
  const auto kind = std::make_shared<std::string>();
  const auto output_path = std::make_shared<std::filesystem::path>();
  reduce->add_option("--kind", *kind, "The kind of failure to keep, by default the first");
  reduce->add_option("--output", *output_path, "The file to write")->required();
  reduce->callback([=, &exit_status] { exit_status = reduce_random_plan(*options, *kind, *output_path); });

  std::map<std::string, PlanFamily> families;
  for (const std::string_view name : get_enumerator_names(PlanFamily{}))
    families.emplace(name, static_cast<PlanFamily>(families.size()));
  for (CLI::App* command : {random, replay, reduce}) {
    command->option_defaults()->always_capture_default();
    command->add_option("--jobs", options->limits.job_count, "The number of parallel processes")
        ->check(CLI::Range(1, 1024));
  }
  for (CLI::App* command : {random, reduce}) {
    command->add_option("--seed", options->first_seeds, "The first seed, or several")->check(CLI::NonNegativeNumber);
    command
        ->add_option_function<std::string>(
            "--plans", [options, families](const std::string& name) { options->family = families.at(name); },
            "The family of random plans, by default faults")
        ->check(CLI::IsMember(families));
  }
  for (CLI::App* command : {random, replay}) {
    command->add_option("--count", options->count, "The number of consecutive seeds")->check(CLI::PositiveNumber);
    command
        ->add_option("--max-late-percent", options->max_late_percent, "The share of seeds that may miss a time limit")
        ->check(CLI::Range(0.0, 100.0));
  }

  for (CLI::App* command : {simulate, random, replay}) {
    command->add_flag("-v,--verbose", options->verbosity, "Print the logs; -vv adds joins and commits, -vvv packets");
  }
}

}  // namespace stackbond::lab
