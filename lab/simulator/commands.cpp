#include "lab/simulator/commands.h"

#include <fmt/format.h>

#include <cmath>
#include <map>

#include "lab/deployment/files.h"
#include "lab/simulator/plan_file.h"
#include "lab/simulator/plan_reducer.h"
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

Verdict run_plan(const SimulationPlan& plan, bool is_only_plan, int verbosity) {
  if (is_only_plan) fmt::print("{}", describe_plan(plan));
  Report report = Simulation(plan, verbosity).finish();
  if (is_only_plan) {
    fmt::print("{}traffic digest: {}\n", format_summary(report),
               report["simulation"]["traffic_digest"].get<std::string>());
  } else if (get_exit_status(report) != 0) {
    fmt::print("seed {}:\n{}", plan.scenario.seed, list_problems(report));
  }
  return make_verdict(report);
}

// The verdicts of consecutive seeds.
class SeedSummary {
 public:
  void add_verdict(const Verdict& verdict) {
    ++seed_count_;
    if (const auto failure_class = verdict.get_failure_class()) ++class_counts_[*failure_class];
    for (const auto& [name, count] : verdict.list_failures()) ++kind_counts_[name];
    longest_miss_ = std::max(longest_miss_, verdict.longest_miss);
  }

  // Prints the number of seeds of each kind and each class. Returns whether every class is within its limit.
  [[nodiscard]] bool judge_seeds(const RandomSimulationOptions& options) const {
    fmt::print("{} of {} seeds passed\n", seed_count_ - class_counts_.get_total(), seed_count_);
    for (const auto& [name, count] : kind_counts_) fmt::print("  {:<18} {}\n", name, count);
    if (longest_miss_ > Duration{}) fmt::print("  {:<18} {:.0f}\n", "longest_miss_ms", to_milliseconds(longest_miss_));
    bool is_within_limits = true;
    for (const auto& [failure_class, percent] :
         {std::pair(FailureClass::safety, 0.0), std::pair(FailureClass::counter, 0.0),
          std::pair(FailureClass::time_limit, options.max_late_percent)}) {
      const auto limit = static_cast<uint64_t>(std::ceil(static_cast<double>(seed_count_) * percent / 100));
      const uint64_t count = class_counts_[failure_class];
      fmt::print("seeds with a {} failure: {} (limit {})\n", get_name(failure_class), count, limit);
      is_within_limits &= count <= limit;
    }
    return is_within_limits;
  }

 private:
  uint64_t seed_count_ = 0;
  Counters<FailureClass> class_counts_;
  std::map<std::string_view, uint64_t> kind_counts_;
  Duration longest_miss_{};
};

// `format_command` returns the arguments that reproduce a plan.
int judge_plans(uint64_t count, const RandomSimulationOptions& options,
                const std::function<SimulationPlan(uint64_t)>& make_plan,
                const std::function<std::string(uint64_t)>& format_command) {
  SeedSummary summary;
  run_in_processes(
      count, options.limits, [&](uint64_t index) { return run_plan(make_plan(index), count == 1, options.verbosity); },
      [&](uint64_t index, const Verdict& verdict) {
        summary.add_verdict(verdict);
        if (!verdict.get_failure_class()) return;
        fmt::print("FAILED with {}: stackbond-lab {} -v\n", format_verdict(verdict), format_command(index));
      });
  return summary.judge_seeds(options) ? 0 : 1;
}

std::vector<Verdict> collect_verdicts(std::span<const SimulationPlan> plans, const ProcessLimits& limits) {
  std::vector<Verdict> verdicts(plans.size());
  run_in_processes(
      plans.size(), limits, [&](uint64_t index) { return make_verdict(Simulation(plans[index]).finish()); },
      [&](uint64_t index, const Verdict& verdict) { verdicts[index] = verdict; });
  return verdicts;
}

}  // namespace

int simulate_random_plans(const RandomSimulationOptions& options) {
  const auto get_seed = [&](uint64_t index) {
    return options.first_seeds[index / options.count] + index % options.count;
  };
  return judge_plans(
      options.first_seeds.size() * options.count, options,
      [&](uint64_t index) { return make_random_plan(get_seed(index), options.family); },
      [&](uint64_t index) {
        return fmt::format("simulate-random --plans {} --seed {}", get_name(options.family), get_seed(index));
      });
}

int simulate_plan_files(const std::vector<std::filesystem::path>& paths, const RandomSimulationOptions& options) {
  std::vector<SimulationPlan> plans;
  std::ranges::transform(paths, std::back_inserter(plans), load_plan);
  const auto get_offset = [&](uint64_t index) { return options.seed_offset + index % options.count; };
  return judge_plans(
      plans.size() * options.count, options,
      [&](uint64_t index) {
        SimulationPlan plan = plans[index / options.count];
        plan.scenario.seed += get_offset(index);
        return plan;
      },
      [&](uint64_t index) {
        return fmt::format("simulate-plan {} --seed-offset {}", paths[index / options.count].string(),
                           get_offset(index));
      });
}

int reduce_random_plan(const RandomSimulationOptions& options, std::string kind, const std::filesystem::path& path) {
  const SimulationPlan original = make_random_plan(options.first_seeds.front(), options.family);
  const Verdict original_verdict = collect_verdicts({&original, 1}, options.limits).front();
  if (kind.empty() && original_verdict.get_failure_class()) kind = original_verdict.list_failures().front().first;
  const auto has_failure = [&](const Verdict& verdict) {
    return std::ranges::any_of(verdict.list_failures(), [&](const auto& failure) { return failure.first == kind; });
  };
  if (!has_failure(original_verdict)) {
    throw std::runtime_error(fmt::format("seed {} has no failure{}", options.first_seeds.front(),
                                         kind.empty() ? "" : " of the kind " + kind));
  }
  const SimulationPlan plan =
      reduce_plan(original, [&](std::span<const SimulationPlan> plans) -> std::optional<size_t> {
        // Most edits keep the failure with the first seed.
        if (has_failure(collect_verdicts(plans.first(1), options.limits).front())) return 0;
        const std::vector<Verdict> verdicts = collect_verdicts(plans.subspan(1), options.limits);
        const auto match = std::ranges::find_if(verdicts, has_failure);
        return match == verdicts.end() ? std::nullopt : std::optional(1 + match - verdicts.begin());
      });
  write_text_file(path, format_plan(plan));
  run_plan(plan, /*is_only_plan=*/true, /*verbosity=*/0);
  return 0;
}

}  // namespace stackbond::lab
