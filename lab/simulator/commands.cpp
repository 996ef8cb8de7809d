#include "lab/simulator/commands.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>

#include "lab/simulator/random_plan.h"
#include "lab/simulator/simulation.h"

namespace stackbond::lab {
namespace {

std::string list_problems(const Report& report) {
  std::string text;
  for (const auto& [kind, examples] : report.at("violation_examples").items()) {
    text += fmt::format("  {}: {}\n", kind, examples.at(0).get<std::string>());
  }
  if (!report.at("failures").empty()) text += fmt::format("  failure: {}\n", report["failures"][0].get<std::string>());
  return text;
}

int run_seed(uint64_t seed, const RandomSimulationOptions& options) {
  const SimulationPlan plan = make_random_plan(seed);
  if (options.count == 1) fmt::print("{}", describe_plan(plan));
  const Report report = Simulation(plan, options.verbosity).finish();
  const int exit_status = get_exit_status(report);
  if (options.count == 1) {
    fmt::print("{}traffic digest: {}\n", format_summary(report),
               report["simulation"]["traffic_digest"].get<std::string>());
  } else if (exit_status != 0) {
    fmt::print("seed {}:\n{}", seed, list_problems(report));
  }
  return exit_status;
}

pid_t start_seed_process(uint64_t seed, const RandomSimulationOptions& options) {
  std::fflush(stdout);
  const pid_t process_id = fork();
  if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (process_id > 0) return process_id;
  int exit_status = 1;
  try {
    exit_status = run_seed(seed, options);
  } catch (const std::exception& error) {
    fmt::print("seed {}:\n  exception: {}\n", seed, error.what());
  }
  std::fflush(stdout);
  std::_Exit(exit_status);
}

}  // namespace

int simulate_random_plans(const RandomSimulationOptions& options) {
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t started_count = 0;
  uint64_t failed_count = 0;
  while (started_count < options.count || !running_seeds.empty()) {
    if (started_count < options.count && running_seeds.size() < options.job_count) {
      const uint64_t seed = options.first_seed + started_count++;
      running_seeds[start_seed_process(seed, options)] = seed;
      continue;
    }
    int status = 0;
    const pid_t process_id = wait(&status);
    if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot wait for a process");
    const auto node = running_seeds.extract(process_id);
    if (node.empty() || status == 0) continue;
    ++failed_count;
    fmt::print("FAILED{}: stackbond-lab simulate-random --seed {} -v\n",
               WIFSIGNALED(status) ? fmt::format(" with signal {}", WTERMSIG(status)) : "", node.mapped());
  }
  fmt::print("{} of {} seeds passed\n", options.count - failed_count, options.count);
  return failed_count == 0 ? 0 : 1;
}

}  // namespace stackbond::lab
