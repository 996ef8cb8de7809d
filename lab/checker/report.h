#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "lab/checker/findings.h"
#include "lab/scenario/plan.h"
#include "wire/management.pb.h"

namespace stackbond::lab {

using Report = nlohmann::ordered_json;

// What a run measures besides the history. The report has null for whatever is missing.
struct DeploymentMeasurements {
  // The last known status of every server process, including those that have ended. Their counters are summed.
  std::vector<management::ServerStatus> server_statuses;
  // Of each server that answered after the drain.
  std::vector<size_t> bundle_counts;
  // Of servers, gateways and the ledger, between the warm-up and the end of the traffic.
  std::optional<double> cpu_seconds;
  std::optional<size_t> peak_server_memory_bytes;
  // Of the IP packets between zones, in the same interval as cpu_seconds.
  std::optional<uint64_t> cross_zone_bytes;
};

// The caller may add keys. Any string in "invalid_reasons" makes the run invalid, and any in "failures" fails it.
Report make_report(const RunPlan& plan, const Findings& findings, const DeploymentMeasurements& measurements);

// Returns the keys count, p50, p90, p99 and max, in milliseconds.
Report summarize_histogram(const Histogram& histogram);

// Adds a failure for each direction whose delivery ratio is below `min_ratio`.
void require_delivery_ratio(double min_ratio, Report& report);

// Returns the verdict on each promise, with examples of each violation, and the main figures.
std::string format_summary(const Report& report);

// Returns 2 for an invalid run, else 1 for a violation or a failure, else 0.
int get_exit_status(const Report& report);

// Throws std::runtime_error with the path and the cause.
void write_report(const std::filesystem::path& path, const Report& report);

}  // namespace stackbond::lab
