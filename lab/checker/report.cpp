#include "lab/checker/report.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <fstream>
#include <map>
#include <numeric>

namespace stackbond::lab {
namespace {

using NamedCounters = std::map<std::string, uint64_t>;

Report divide_or_null(double dividend, double divisor) { return divisor > 0 ? Report(dividend / divisor) : Report(); }

template <typename Enum>
Report convert_counters(const Counters<Enum>& counters) {
  Report result = Report::object();
  for (size_t index = 0; index < counters.values.size(); ++index) {
    result[std::string(get_name(static_cast<Enum>(index)))] = counters.values[index];
  }
  return result;
}

double sum_directions(const Findings& findings, TrafficCounter counter) {
  return static_cast<double>(findings.traffic.down[counter] + findings.traffic.up[counter]);
}

// A site is light if the delivered bytes would have sufficed to give every site its burst rate, which is
// then within the max-min fair share.
Report compute_light_site_loss(std::vector<SiteDelivery> sites) {
  std::erase_if(sites, [](const SiteDelivery& site) { return site.burst_rate == 0; });
  std::ranges::sort(sites, {}, &SiteDelivery::burst_rate);
  const auto light_end = std::ranges::partition_point(sites, [&](const SiteDelivery& candidate) {
    double spare_bytes = 0;
    for (const SiteDelivery& site : sites) {
      const double fraction = std::min(1.0, candidate.burst_rate / site.burst_rate);
      spare_bytes += static_cast<double>(site.delivered_bytes) - fraction * static_cast<double>(site.offered_bytes);
    }
    return spare_bytes >= 0;
  });
  double offered_bytes = 0;
  double delivered_bytes = 0;
  for (const SiteDelivery& site : std::span(sites.begin(), light_end)) {
    offered_bytes += static_cast<double>(site.offered_bytes);
    delivered_bytes += static_cast<double>(site.delivered_bytes);
  }
  return divide_or_null(offered_bytes - delivered_bytes, offered_bytes);
}

double compute_median(std::vector<double> values) {
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

Report summarize_tcp(const Scenario& scenario, const Findings& findings) {
  Report result;
  for (size_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    for (const auto& [key, field] : {std::pair{"of_sum", &TcpGoodput::share_of_sum},
                                     {"of_fastest", &TcpGoodput::share_of_fastest},
                                     {"mbps", &TcpGoodput::mbps}}) {
      std::vector<double> values;
      for (const TcpGoodput& goodput : findings.tcp_goodputs) {
        if (goodput.group_index == group_index) values.push_back(goodput.*field);
      }
      if (!values.empty()) result[scenario.groups[group_index].name][key] = compute_median(values);
    }
  }
  return result;
}

Report summarize_bundle_counts(const std::vector<size_t>& counts) {
  if (counts.empty()) return {};
  return {{"min", std::ranges::min(counts)},
          {"mean", std::accumulate(counts.begin(), counts.end(), 0.0) / static_cast<double>(counts.size())},
          {"max", std::ranges::max(counts)}};
}

void add_server_figures(const Findings& findings, const DeploymentMeasurements& measurements, Report& report) {
  if (measurements.server_statuses.empty()) return;
  NamedCounters counters;
  NamedCounters dropped_datagrams;
  Histogram join_times;
  uint64_t peak_buffer_bytes = 0;
  for (const management::ServerStatus& status : measurements.server_statuses) {
    for (const auto& [name, value] : status.counters()) counters[name] += value;
    for (const auto& [name, value] : status.dropped_datagrams()) dropped_datagrams[name] += value;
    for (int index = 0; index < status.join_time_histogram_size(); ++index) {
      join_times.add(std::chrono::milliseconds(index), status.join_time_histogram(index));
    }
    peak_buffer_bytes = std::max(peak_buffer_bytes, status.peak_buffer_bytes());
  }
  const auto control_message_count =
      static_cast<double>(counters["control_messages_sent"]) - static_cast<double>(counters["heartbeat_messages_sent"]);
  report["auction_count"] = counters["auctions_won"];
  report["eviction_count"] = counters["evictions_committed"];
  report["server_join_ms"] = summarize_histogram(join_times);
  report["control_messages_per_join"] =
      divide_or_null(control_message_count, static_cast<double>(findings.joins[JoinCounter::started]));
  report["control_messages_per_session"] =
      divide_or_null(control_message_count, static_cast<double>(findings.sites[SiteCounter::sessions]));
  report["bundles_per_server"] = summarize_bundle_counts(measurements.bundle_counts);
  report["peak_server_buffer_bytes"] = peak_buffer_bytes;
  report["server_counters"] = counters;
  report["server_dropped_datagrams"] = dropped_datagrams;
}

void add_details(const Findings& findings, Report& report) {
  report["joins"] = convert_counters(findings.joins);
  report["raw_join_ms"] = summarize_histogram(findings.raw_join_times);
  report["refusals"] = convert_counters(findings.refusals);
  report["resumption_refusals"] = convert_counters(findings.resumption_refusals);
  for (size_t index = 0; index < findings.stalls.size(); ++index) {
    report["stall_ms"][std::string(get_name(static_cast<StallClass>(index)))] =
        summarize_histogram(findings.stalls[index]);
  }
  report["orphan_term_ms"] = summarize_histogram(findings.orphan_term_times);
  report["unaffected_interactive_delay_ms"] = {
      {"outside_faults", summarize_histogram(findings.unaffected_delays_outside_faults)},
      {"during_faults", summarize_histogram(findings.unaffected_delays_during_faults)}};
  for (const Direction direction : both_directions) {
    const std::string name(get_name(direction));
    const Counters<TrafficCounter>& traffic = findings.traffic[direction];
    report["delivery_ratio"][name] = divide_or_null(static_cast<double>(traffic[TrafficCounter::delivered_bytes]),
                                                    static_cast<double>(traffic[TrafficCounter::offered_bytes]));
    const auto interactive_count = static_cast<double>(traffic[TrafficCounter::offered_interactive_packets]);
    report["interactive_loss_ratio"][name] =
        divide_or_null(interactive_count - static_cast<double>(traffic[TrafficCounter::delivered_interactive_packets]),
                       interactive_count);
    report["traffic"][name] = convert_counters(traffic);
  }
  report["light_site_loss_ratio"] = compute_light_site_loss(findings.site_deliveries.down);
  report["light_site_upstream_loss_ratio"] = compute_light_site_loss(findings.site_deliveries.up);
  for (const auto& [second, delays] : findings.interactive_delays_by_second)
    report["interactive_delay_ms_by_second"][std::to_string(second)] = summarize_histogram(delays);
  report["longest_miss_ms"] = to_milliseconds(findings.longest_miss);
  report["violation_examples"] = Report::object();
  for (const auto& [kind, texts] : findings.examples) report["violation_examples"][std::string(get_name(kind))] = texts;
}

void mark_unjudged_promises(const RunPlan& plan, const Findings& findings, Report& report) {
  Report& reasons = report["unjudged_reasons"] = Report::object();
  const auto mark_kinds = [&](std::initializer_list<ViolationKind> kinds, const char* reason) {
    for (const ViolationKind kind : kinds) {
      if (findings.violations[kind] > 0) continue;
      const std::string name(get_name(kind));
      reasons[name] = reason;
    }
  };
  using enum ViolationKind;
  if (findings.traffic.up[TrafficCounter::packets_without_epoch] > 0)
    mark_kinds({epoch_order}, "upstream plain IP packets carry no epoch; use --core-port geneve");
  if (sum_directions(findings, TrafficCounter::offered_interactive_packets) == 0 &&
      findings.orphan_term_times.get_count() == 0)
    mark_kinds({resume_time}, "no site had an interactive flow or lost its owner");
  if (findings.sites[SiteCounter::unchecked] == plan.sites.size()) {
    mark_kinds({uncounted_loss, overcounted_loss, unbilled_bytes, overbilled_bytes, falling_usage},
               "no site's counters were readable at the end");
  }
  for (const auto& [name, reason] : reasons.items()) report["violations"][name] = nullptr;
}

// Rounds down, so that no loss shows as 100%.
std::string format_delivery(const Report& report) {
  std::string text;
  for (const auto& [direction, ratio] : report.at("delivery_ratio").items()) {
    if (!ratio.is_null())
      text += fmt::format(", {:.2f}% delivered {}", std::floor(ratio.get<double>() * 1e4) / 100, direction);
  }
  return text;
}

// Formats numbers with few digits, and objects as "key value" pairs without their null values.
std::string format_value(const Report& value) {  // NOLINT(misc-no-recursion): a report has three levels
  if (value.is_number_float()) return fmt::format("{:.5g}", value.get<double>());
  if (!value.is_object()) return value.is_null() ? "" : value.dump();
  std::vector<std::string> parts;
  for (const auto& [key, element] : value.items()) {
    const std::string text = format_value(element);
    if (!text.empty()) parts.push_back(element.is_object() ? fmt::format("{} ({})", key, text) : key + " " + text);
  }
  return value.value("count", 1) == 0 ? "" : fmt::format("{}", fmt::join(parts, ", "));
}

}  // namespace

Report summarize_histogram(const Histogram& histogram) {
  const auto convert = [&](Duration value) {
    return histogram.get_count() > 0 ? Report(to_milliseconds(value)) : Report();
  };
  return {{"count", histogram.get_count()},
          {"p50", convert(histogram.get_percentile(50))},
          {"p90", convert(histogram.get_percentile(90))},
          {"p99", convert(histogram.get_percentile(99))},
          {"max", convert(histogram.get_max())}};
}

Report make_report(const RunPlan& plan, const Findings& findings, const DeploymentMeasurements& measurements) {
  const Scenario& scenario = plan.scenario;
  const double delivered_gbit = sum_directions(findings, TrafficCounter::measured_bytes) * 8e-9;
  const double cpu_seconds = measurements.cpu_seconds.value_or(0);
  Report report{
      {"seed", scenario.seed},
      {"scale", scenario.scale},
      {"traffic_scale", scenario.traffic_scale},
      {"time_dilation", nullptr},
      {"violations", convert_counters(findings.violations)},
      {"sites",
       {{"total", plan.sites.size()},
        {"interactive", std::ranges::count(plan.sites, true, &SitePlan::is_interactive)}}},
      {"delivery_ratio", nullptr},
      {"unconfirmed_packets", static_cast<uint64_t>(sum_directions(findings, TrafficCounter::unconfirmed_packets))},
      {"auction_count", nullptr},
      {"moved_bundle_count", findings.sites[SiteCounter::moves]},
      {"cross_zone_byte_ratio",
       divide_or_null(static_cast<double>(measurements.cross_zone_bytes.value_or(0)),
                      measurements.cross_zone_bytes ? sum_directions(findings, TrafficCounter::measured_bytes) : 0)},
      {"delivered_gbps", delivered_gbit / to_seconds(scenario.duration - scenario.warmup)},
      {"gbit_per_cpu_second", divide_or_null(delivered_gbit, cpu_seconds)},
      {"packets_per_cpu_second",
       divide_or_null(sum_directions(findings, TrafficCounter::measured_packets), cpu_seconds)},
      {"join_ms", summarize_histogram(findings.join_times)},
      {"acceptance_ms", summarize_histogram(findings.acceptance_times)},
      {"interactive_loss_ratio", nullptr},
      {"longest_stall_ms", sum_directions(findings, TrafficCounter::offered_interactive_packets) > 0
                               ? Report(to_milliseconds(findings.longest_stall))
                               : Report()},
      {"orphan_stall_ms", summarize_histogram(findings.stalls[to_underlying(StallClass::owner_faulted)])},
      {"interactive_delay_ms", summarize_histogram(findings.interactive_delays)},
      {"tcp_goodput_share", summarize_tcp(scenario, findings)},
      {"peak_server_memory_bytes", nullptr},
      {"invalid_reasons", Report::array()},
      {"failures", Report::array()}};
  report["sites"].update(convert_counters(findings.sites));
  mark_unjudged_promises(plan, findings, report);
  if (measurements.peak_server_memory_bytes)
    report["peak_server_memory_bytes"] = *measurements.peak_server_memory_bytes;
  add_details(findings, report);
  add_server_figures(findings, measurements, report);
  return report;
}

void require_delivery_ratio(double min_ratio, Report& report) {
  for (const auto& [direction, ratio] : report.at("delivery_ratio").items()) {
    if (ratio.is_null() || ratio >= min_ratio) continue;
    report.at("failures")
        .push_back(fmt::format("delivery_ratio.{} is {:.6f}, below --min-delivery-ratio {}", direction,
                               ratio.get<double>(), min_ratio));
  }
}

std::string format_summary(const Report& report) {
  std::string text;
  for (const char* key :
       {"sites", "delivery_ratio", "delivered_gbps", "gbit_per_cpu_second", "joins", "join_ms", "acceptance_ms",
        "server_join_ms", "auction_count", "eviction_count", "cross_zone_byte_ratio", "busiest_thread_cpus",
        "longest_stall_ms", "stall_ms", "orphan_term_ms", "interactive_delay_ms", "interactive_loss_ratio",
        "tcp_goodput_share", "peak_server_memory_bytes"}) {
    const std::string value = format_value(report.value(key, Report()));
    if (!value.empty()) text += fmt::format("{:<25} {}\n", key, value);
  }
  text += "\n";
  for (const auto& [kind, count] : report.at("violations").items()) {
    if (count.is_null()) {
      text += fmt::format("{:<25} not judged: {}\n", kind, report.at("unjudged_reasons").at(kind).get<std::string>());
      continue;
    }
    text += fmt::format("{:<25} {}\n", kind, count == 0 ? "ok" : fmt::format("VIOLATED {} times", count.dump()));
    for (const Report& example : report.at("violation_examples").value(kind, Report::array())) {
      text += fmt::format("    {}\n", example.get<std::string>());
    }
  }
  for (const Report& failure : report.at("failures")) text += fmt::format("failure: {}\n", failure.get<std::string>());
  for (const Report& reason : report.at("invalid_reasons"))
    text += fmt::format("invalid: {}\n", reason.get<std::string>());
  return text + fmt::format("\nresult: {}{}\n", std::array{"pass", "fail", "invalid"}.at(get_exit_status(report)),
                            format_delivery(report));
}

int get_exit_status(const Report& report) {
  if (!report.at("invalid_reasons").empty()) return 2;
  const bool has_violation =
      std::ranges::any_of(report.at("violations"), [](const Report& count) { return !count.is_null() && count != 0; });
  return has_violation || !report.at("failures").empty() ? 1 : 0;
}

void write_report(const std::filesystem::path& path, const Report& report) {
  std::ofstream file(path);
  // A failure may quote a log that is not UTF-8.
  file << report.dump(2, ' ', false, Report::error_handler_t::replace) << '\n' << std::flush;
  if (!file) throw std::system_error(errno, std::generic_category(), fmt::format("cannot write {}", path.string()));
}

}  // namespace stackbond::lab
