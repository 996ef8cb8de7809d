// Assigns a profile to every site of a scenario in the simulator, changes it, and prints when all sites have each
// version.

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "lab/simulator/profile_rollout.h"

namespace stackbond::lab {
namespace {

constexpr std::string_view rollout_profile =
    "[[channels]]\ninterface = 'wan0'\nkind = 'dsl'\ncarrier = 'Cedarlink'\n"
    "[[channels]]\ninterface = 'wan1'\nkind = 'cellular'\npolicy = 'metered'\nquota_gb = 50\n";

// Returns whether every site had the change before `end`.
bool report_rollout(Simulation& simulation, size_t site_count, Duration start, Duration end) {
  const EventQueue& events = simulation.get_group().infrastructure.events;
  simulation.run_until(start);
  const TimePoint start_time = events.get_time();
  for (Duration elapsed{}; start + elapsed + 1s < end;) {
    simulation.run_until(start + elapsed + 1s);
    const auto count =
        std::ranges::count(query_site_views(simulation, site_count), RolloutState::applied, &SiteView::state);
    elapsed = events.get_time() - start_time;
    fmt::print("{:.1f} s after the change at {} s: {} of {} sites\n", to_seconds(elapsed), to_seconds(start), count,
               site_count);
    std::fflush(stdout);
    if (std::cmp_equal(count, site_count)) return true;
  }
  return false;
}

int run_rollout(int argument_count, char** arguments) {
  CLI::App app("Measures the rollout of a profile in the simulator");
  std::filesystem::path path;
  ScenarioOverrides overrides;
  SimulationPlan plan{.lane_count = 32};
  std::vector<double> times_s;
  app.add_option("scenario", path, "A scenario file")->required();
  app.add_option("--at", times_s, "The times of the assignment and of each later change")->required();
  app.add_option("--scale", overrides.scale, "As for stackbond-lab");
  app.add_option("--traffic-scale", overrides.traffic_scale, "As for stackbond-lab");
  app.add_option("--max-interactive-pps", overrides.max_interactive_pps, "As for stackbond-lab");
  app.add_option("--threads", plan.thread_count, "Of the simulator");
  CLI11_PARSE(app, argument_count, arguments);
  plan.scenario = load_scenario(path, overrides);
  plan.scenario.has_managed_sites = true;
  for (const double time_s : times_s) {
    plan.changes.push_back({.kind = ChangeKind::profile,
                            .start = std::chrono::round<Duration>(time_s * 1s),
                            .profile_text = fmt::format("# {}\n{}", time_s, rollout_profile)});
  }
  size_t site_count = 0;
  for (const SiteGroup& group : plan.scenario.groups) site_count += group.count;
  Simulation simulation(plan);
  bool is_complete = true;
  for (auto change = plan.changes.begin(); change != plan.changes.end(); ++change) {
    const Duration end = change + 1 == plan.changes.end() ? plan.scenario.duration : change[1].start;
    is_complete &= report_rollout(simulation, site_count, change->start, end);
  }
  const Report report = simulation.finish();
  fmt::print("{}", format_summary(report));
  return is_complete ? get_exit_status(report) : 1;
}

}  // namespace
}  // namespace stackbond::lab

int main(int argument_count, char** arguments) {
  try {
    return stackbond::lab::run_rollout(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 2;
  }
}
