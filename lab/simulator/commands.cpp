#include "lab/simulator/commands.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <map>

#include "base/config_file.h"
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

// The exit status of a seed's process.
constexpr int known_failure_status = 3;

struct Seed {
  uint64_t value = 0;
  // The violations that a known failure may have.
  std::vector<ViolationKind> known_violations;
  bool may_recover_late = false;
};

// A violation of ownership, order, uniqueness or an acknowledgement can never be a known failure.
std::vector<Seed> load_seeds(const std::filesystem::path& path) {
  constexpr std::array kinds{ViolationKind::join_time, ViolationKind::resume_time, ViolationKind::silent_refusal,
                             ViolationKind::uncounted_loss};
  const ConfigFile file(path);
  std::vector<Seed> seeds;
  for (const ConfigValue& value : file.get_root().get("seeds").to_array())
    seeds.push_back({value.to_integer<uint64_t>()});
  if (const auto failures = file.get_root().find("known_failures")) {
    for (const ConfigValue& table : failures->to_array()) {
      if (table.get("cause").to_string().empty()) table.throw_error("a known failure needs a cause");
      std::vector<ViolationKind> violations;
      for (const ConfigValue& value : table.get("violations").to_array()) {
        violations.push_back(kinds.at(
            value.to_choice({get_name(kinds[0]), get_name(kinds[1]), get_name(kinds[2]), get_name(kinds[3])})));
      }
      const auto late = table.find("recovers_late");
      for (const ConfigValue& value : table.get("seeds").to_array(1))
        seeds.push_back({value.to_integer<uint64_t>(), violations, late && late->to_bool()});
    }
  }
  file.reject_unknown_keys();
  return seeds;
}

int run_seed(const Seed& seed, const RandomSimulationOptions& options) {
  const SimulationPlan plan = make_random_plan(seed.value);
  const bool is_only_seed = options.count == 1 && options.seed_path.empty();
  if (is_only_seed) fmt::print("{}", describe_plan(plan));
  Report report = Simulation(plan, options.verbosity).finish();
  const int exit_status = get_exit_status(report);
  if (is_only_seed) {
    fmt::print("{}traffic digest: {}\n", format_summary(report),
               report["simulation"]["traffic_digest"].get<std::string>());
  } else if (exit_status != 0) {
    fmt::print("seed {}:\n{}", seed.value, list_problems(report));
  }
  for (const ViolationKind kind : seed.known_violations) report["violations"][std::string(get_name(kind))] = 0;
  if (seed.may_recover_late) report["failures"].clear();
  return exit_status != 0 && get_exit_status(report) == 0 ? known_failure_status : exit_status;
}

pid_t start_seed_process(const Seed& seed, const RandomSimulationOptions& options) {
  std::fflush(stdout);
  const pid_t process_id = fork();
  if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot start a process");
  if (process_id > 0) return process_id;
  int exit_status = 1;
  try {
    exit_status = run_seed(seed, options);
  } catch (const std::exception& error) {
    fmt::print("seed {}:\n  exception: {}\n", seed.value, error.what());
  }
  std::fflush(stdout);
  std::_Exit(exit_status);
}

}  // namespace

int simulate_random_plans(const RandomSimulationOptions& options) {
  const std::vector<Seed> listed_seeds =
      options.seed_path.empty() ? std::vector<Seed>() : load_seeds(options.seed_path);
  const uint64_t count = options.seed_path.empty() ? options.count : listed_seeds.size();
  std::map<pid_t, uint64_t> running_seeds;
  uint64_t known_failure_count = 0;
  uint64_t started_count = 0;
  uint64_t failed_count = 0;
  while (started_count < count || !running_seeds.empty()) {
    if (started_count < count && running_seeds.size() < options.job_count) {
      const Seed seed = listed_seeds.empty() ? Seed{options.first_seed + started_count} : listed_seeds[started_count];
      running_seeds[start_seed_process(seed, options)] = seed.value;
      ++started_count;
      continue;
    }
    int status = 0;
    const pid_t process_id = wait(&status);
    if (process_id < 0) throw std::system_error(errno, std::generic_category(), "cannot wait for a process");
    const auto node = running_seeds.extract(process_id);
    if (node.empty() || status == 0) continue;
    const bool is_known = WIFEXITED(status) && WEXITSTATUS(status) == known_failure_status;
    ++(is_known ? known_failure_count : failed_count);
    fmt::print("{}{}: stackbond-lab simulate-random --seed {} -v\n", is_known ? "KNOWN FAILURE" : "FAILED",
               WIFSIGNALED(status) ? fmt::format(" with signal {}", WTERMSIG(status)) : "", node.mapped());
  }
  fmt::print("{} of {} seeds passed\n", count - failed_count - known_failure_count, count);
  return failed_count == 0 ? 0 : 1;
}

}  // namespace stackbond::lab
