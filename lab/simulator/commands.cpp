#include "lab/simulator/commands.h"

#include <fmt/format.h>

#include <cmath>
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

Verdict run_seed(uint64_t seed, const RandomSimulationOptions& options) {
  const SimulationPlan plan = make_random_plan(seed);
  if (options.count == 1) fmt::print("{}", describe_plan(plan));
  Report report = Simulation(plan, options.verbosity).finish();
  if (options.count == 1) {
    fmt::print("{}traffic digest: {}\n", format_summary(report),
               report["simulation"]["traffic_digest"].get<std::string>());
  } else if (get_exit_status(report) != 0) {
    fmt::print("seed {}:\n{}", seed, list_problems(report));
  }
  return make_verdict(report);
}

// The verdicts of consecutive seeds.
class SeedSummary {
 public:
  void add_verdict(const Verdict& verdict) {
    if (const auto failure_class = verdict.get_failure_class()) ++class_counts_[*failure_class];
    for (const auto& [name, count] : verdict.list_failures()) ++kind_counts_[name];
    longest_miss_ = std::max(longest_miss_, verdict.longest_miss);
  }

  // Prints the number of seeds of each kind and each class. Returns whether every class is within its limit.
  [[nodiscard]] bool judge_seeds(const RandomSimulationOptions& options) const {
    fmt::print("{} of {} seeds passed\n", options.count - class_counts_.get_total(), options.count);
    for (const auto& [name, count] : kind_counts_) fmt::print("  {:<18} {}\n", name, count);
    if (longest_miss_ > Duration{}) fmt::print("  {:<18} {:.0f}\n", "longest_miss_ms", to_milliseconds(longest_miss_));
    bool is_within_limits = true;
    for (const auto& [failure_class, percent] :
         {std::pair(FailureClass::safety, 0.0), std::pair(FailureClass::counter, options.max_miscounted_percent),
          std::pair(FailureClass::time_limit, options.max_late_percent)}) {
      const auto limit = static_cast<uint64_t>(std::ceil(static_cast<double>(options.count) * percent / 100));
      const uint64_t count = class_counts_[failure_class];
      fmt::print("seeds with a {} failure: {} (limit {})\n", get_name(failure_class), count, limit);
      is_within_limits &= count <= limit;
    }
    return is_within_limits;
  }

 private:
  Counters<FailureClass> class_counts_;
  std::map<std::string_view, uint64_t> kind_counts_;
  Duration longest_miss_{};
};

}  // namespace

int simulate_random_plans(const RandomSimulationOptions& options) {
  SeedSummary summary;
  run_in_processes(
      options.count, options.limits, [&](uint64_t index) { return run_seed(options.first_seed + index, options); },
      [&](uint64_t index, const Verdict& verdict) {
        summary.add_verdict(verdict);
        if (!verdict.get_failure_class()) return;
        fmt::print("FAILED with {}: stackbond-lab simulate-random --seed {} -v\n", format_verdict(verdict),
                   options.first_seed + index);
      });
  return summary.judge_seeds(options) ? 0 : 1;
}

}  // namespace stackbond::lab
