#include "lab/simulator/commands.h"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cmath>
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

// The most that a seed with a known failure may violate.
struct FailureBounds {
  Counters<ViolationKind> violations;
  uint64_t late_recovery_count = 0;
  uint64_t longest_miss_ms = 0;
};

struct Seed {
  uint64_t value = 0;
  std::optional<FailureBounds> known_failure;
};

// A violation of ownership, order, uniqueness or an acknowledgement can never be a known failure.
Seed parse_known_failure(const ConfigValue& table) {
  const auto get_bound = [&](std::string_view key) {
    const auto value = table.find(key);
    return value ? value->to_integer<uint64_t>() : 0;
  };
  FailureBounds bounds{.late_recovery_count = get_bound("late_recoveries"),
                       .longest_miss_ms = get_bound("longest_miss_ms")};
  using enum ViolationKind;
  for (const ViolationKind kind :
       {join_time, resume_time, silent_refusal, uncounted_loss, overcounted_loss, early_skip})
    bounds.violations[kind] = get_bound(get_name(kind));
  return {table.get("seed").to_integer<uint64_t>(), bounds};
}

std::vector<Seed> load_seeds(const std::filesystem::path& path) {
  const ConfigFile file(path);
  std::vector<Seed> seeds;
  for (const ConfigValue& value : file.get_root().get("seeds").to_array())
    seeds.push_back({value.to_integer<uint64_t>()});
  if (const auto failures = file.get_root().find("known_failures")) {
    for (const ConfigValue& table : failures->to_array()) {
      if (table.get("cause").to_string().empty()) table.throw_error("a known failure needs a cause");
      for (const ConfigValue& value : table.get("seeds").to_array(1)) seeds.push_back(parse_known_failure(value));
    }
  }
  file.reject_unknown_keys();
  return seeds;
}

bool is_within_bounds(const Report& report, const FailureBounds& bounds) {
  for (size_t index = 0; index < bounds.violations.values.size(); ++index) {
    const Report& count = report["violations"][std::string(get_name(static_cast<ViolationKind>(index)))];
    if (!count.is_null() && count > bounds.violations.values[index]) return false;
  }
  const auto late_count = report["simulation"]["late_recoveries"].get<uint64_t>();
  return late_count <= bounds.late_recovery_count && report["failures"].size() == late_count &&
         report["longest_miss_ms"] <= bounds.longest_miss_ms;
}

// Returns the seed's entry for a seed file.
std::string format_bounds(uint64_t seed, const Report& report) {
  std::string text = fmt::format("{{ seed = {}", seed);
  const auto add_bound = [&](std::string_view key, double value) {
    if (value > 0) text += fmt::format(", {} = {}", key, std::ceil(value));
  };
  for (const auto& [kind, count] : report["violations"].items())
    add_bound(kind, count.is_null() ? 0 : count.get<double>());
  add_bound("late_recoveries", report["simulation"]["late_recoveries"].get<double>());
  add_bound("longest_miss_ms", report["longest_miss_ms"].get<double>());
  return text + " }";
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
    fmt::print("{}\n{}", format_bounds(seed.value, report), list_problems(report));
  }
  if (!seed.known_failure) return exit_status;
  if (exit_status == 0) fmt::print("seed {} is listed as a known failure and passes: move it to `seeds`\n", seed.value);
  return exit_status == 1 && is_within_bounds(report, *seed.known_failure) ? known_failure_status : 1;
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
