#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "lab/checker/findings.h"
#include "lab/scenario/plan.h"

namespace stackbond::lab {

// The half-open interval [begin, end), counted from the start of the run.
struct Interval {
  Duration begin{};
  Duration end{};

  [[nodiscard]] bool contains(Duration time) const { return time >= begin && time < end; }
  [[nodiscard]] bool overlaps(const Interval& other) const { return begin < other.end && other.begin < end; }
  [[nodiscard]] Interval intersect(const Interval& other) const {
    return {std::max(begin, other.begin), std::min(end, other.end)};
  }
  [[nodiscard]] Duration get_length() const { return end - begin; }

  friend bool operator==(const Interval&, const Interval&) = default;
};

// The counts of a daemon or a site have reached the holder this long after a fault has ended.
inline constexpr Duration usage_delay = 3s;

inline Duration get_run_end(const Scenario& scenario) { return scenario.duration + drain_duration; }

// A fault without a duration outlasts the run.
inline Interval get_fault_interval(const Scenario& scenario, const Fault& fault) {
  return {fault.start, fault.start + fault.duration.value_or(2 * get_run_end(scenario))};
}

// What the events of the whole deployment have said.
struct DeploymentHistory {
  std::vector<ServerFaulted> server_faults;
  std::vector<std::pair<OutageKind, Interval>> outages;
  std::vector<std::pair<ServerId, Interval>> server_impairments;
  std::vector<std::pair<ServerId, Interval>> server_crashes;
  std::vector<std::pair<GatewayId, Interval>> gateway_impairments;
  // Only the stall rule reads these.
  std::vector<std::pair<GatewayId, Interval>> gateway_lease_losses;
  std::vector<std::pair<GatewayId, Interval>> gateway_faults;
  std::vector<std::pair<GatewayId, Interval>> gateway_crashes;
  std::vector<std::pair<GatewayId, Interval>> gateway_pauses;
  std::vector<std::pair<Duration, CoreLinkFailed>> core_link_failures;
  std::vector<Interval> route_delays;
  std::vector<std::pair<ShardId, Interval>> listed_outages;
  // Those that the latest version of each record lists as open, by their starts.
  std::vector<std::pair<ShardId, Duration>> open_outages;
  // In the order of time.
  std::vector<std::pair<Duration, ShardObserved>> shard_records;
  Duration time_tolerance{};
};

// Returns the intervals of `entries` that have `key`, or without one all of them.
template <typename Key>
std::vector<Interval> select_intervals(const std::vector<std::pair<Key, Interval>>& entries,
                                       std::optional<std::type_identity_t<Key>> key = {}) {
  std::vector<Interval> intervals;
  for (const auto& [entry_key, interval] : entries) {
    if (key.value_or(entry_key) == entry_key) intervals.push_back(interval);
  }
  return intervals;
}

inline bool contains_time(std::span<const Interval> intervals, Duration time) {
  return std::ranges::any_of(intervals, [&](const Interval& interval) { return interval.contains(time); });
}

inline std::vector<Interval> intersect_intervals(std::span<const Interval> first, std::span<const Interval> second) {
  std::vector<Interval> result;
  for (const Interval& left : first) {
    for (const Interval& right : second) {
      if (left.overlaps(right)) result.push_back(left.intersect(right));
    }
  }
  return result;
}

// The site and the time that a check concerns, and where its result goes.
struct CheckContext {
  const RunPlan& plan;
  Findings& findings;
  size_t site_index = 0;
  Duration time{};

  [[nodiscard]] const SitePlan& get_site() const { return plan.sites[site_index]; }
  [[nodiscard]] bool is_measured() const { return time >= plan.scenario.warmup && time < plan.scenario.duration; }

  template <typename... Arguments>
  void report_violation(ViolationKind kind, uint64_t count, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) const {
    if (count == 0) return;
    findings.add_violation(kind, count,
                           fmt::format("site-{} at {:.3f} s: {}", site_index, to_seconds(time),
                                       fmt::format(format, std::forward<Arguments>(arguments)...)));
  }

  // For an interval of `length` that violates a time limit.
  template <typename... Arguments>
  void report_miss(ViolationKind kind, Duration length, fmt::format_string<Arguments...> format,
                   Arguments&&... arguments) const {
    findings.longest_miss = std::max(findings.longest_miss, length);
    report_violation(kind, 1, format, std::forward<Arguments>(arguments)...);
  }
};

}  // namespace stackbond::lab
