#pragma once

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <string>

#include "lab/checker/report.h"
#include "lab/time_dilation/time_dilation.h"
#include "lab/timeline/html_report.h"

namespace stackbond::lab {

// The arguments that `run` and `simulate` share.
struct ScenarioArguments {
  std::string scenario_path;
  std::string report_path;
  std::string html_path;
  ScenarioOverrides overrides;
  double min_delivery_ratio = 0;
  int time_dilation = 1;
};

inline void add_scenario_arguments(CLI::App& command, ScenarioArguments& arguments) {
  ScenarioOverrides& overrides = arguments.overrides;
  command.add_option("scenario", arguments.scenario_path, "Scenario file")->required();
  command.add_option("--report", arguments.report_path, "Receives the JSON report");
  command.add_option("--scale", overrides.scale, "Replaces the file's scale");
  command.add_option("--traffic-scale", overrides.traffic_scale, "Multiplies the traffic rates and the bulk TCP sites");
  command.add_option("--max-interactive-pps", overrides.max_interactive_pps,
                     "Limits the interactive packets per second in each direction");
  command.add_option("--seed", overrides.seed, "Replaces the file's seed")->check(CLI::NonNegativeNumber);
}

inline void add_html_option(CLI::App& command, ScenarioArguments& arguments) {
  command.add_option("--html", arguments.html_path, "Receives a page with plots of throughput, joins and stalls");
}

inline void add_run_options(CLI::App& command, ScenarioArguments& arguments) {
  add_html_option(command, arguments);
  command
      .add_option("--min-delivery-ratio", arguments.min_delivery_ratio, "Fails a run that delivers less in a direction")
      ->check(CLI::Range(0.0, 1.0));
  command
      .add_option("--time-dilation", arguments.time_dilation,
                  "Slows every clock this many times; virtual time ignores it")
      ->check(CLI::Range(1, max_time_dilation));
}

// Prints the summary, writes the report unless `report_path` is empty, and returns the exit status.
inline int publish_report(const Report& report, const std::string& report_path) {
  fmt::print("{}", format_summary(report));
  if (!report_path.empty()) write_report(report_path, report);
  return get_exit_status(report);
}

// Also writes the HTML report if `arguments` names one.
inline int publish_reports(Report report, const ScenarioArguments& arguments) {
  require_delivery_ratio(arguments.min_delivery_ratio, report);
  const int exit_status = publish_report(report, arguments.report_path);
  if (!arguments.html_path.empty()) {
    write_html_report(arguments.html_path, std::filesystem::path(arguments.scenario_path).stem(), report);
  }
  return exit_status;
}

}  // namespace stackbond::lab
