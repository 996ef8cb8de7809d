#include "monitoring/metrics.h"

#include <fmt/core.h>
#include <unistd.h>

#include <ctime>
#include <fstream>
#include <limits>
#include <map>

#include "wire/readiness.h"

namespace stackbond {
namespace {

using prometheus::MetricType;
using Labels = MetricList::Labels;
using CounterMap = google::protobuf::Map<std::string, uint64_t>;

constexpr std::array join_bucket_limits_ms{2, 5, 10, 25, 50, 100, 250, 500};
const std::time_t process_start_time = std::time(nullptr);

std::map<std::string, uint64_t> sort_counters(const CounterMap& counters) { return {counters.begin(), counters.end()}; }

void add_counters_by_reason(const std::string& name, const std::string& help, const CounterMap& counters, Labels labels,
                            MetricList& metrics) {
  labels.push_back({"reason"});
  for (const auto& [reason, count] : sort_counters(counters)) {
    labels.back().value = reason;
    metrics.add_counter(name, help, count, labels);
  }
}

void add_named_counters(const std::string& kind, const CounterMap& counters, MetricList& metrics) {
  for (const auto& [name, count] : sort_counters(counters)) {
    metrics.add_counter(fmt::format("stackbond_{}_{}_total", kind, name),
                        fmt::format("The counter {} of stackbondctl show {}s --json.", name, kind), count);
  }
}

void add_join_histogram(const management::ServerStatus& status, MetricList& metrics) {
  auto& histogram =
      metrics
          .add_metric("stackbond_server_join_duration_seconds",
                      "From a join's first request at this server to the group's answer.", MetricType::Histogram)
          .histogram;
  for (const int limit_ms : join_bucket_limits_ms) histogram.bucket.push_back({0, limit_ms / 1e3});
  histogram.bucket.push_back({0, std::numeric_limits<double>::infinity()});
  for (int time_ms = 0; time_ms < status.join_time_histogram_size(); ++time_ms) {
    const uint64_t count = status.join_time_histogram(time_ms);
    const double seconds = (time_ms + 0.5) / 1e3;
    histogram.sample_count += count;
    histogram.sample_sum += static_cast<double>(count) * seconds;
    for (auto& bucket : histogram.bucket) bucket.cumulative_count += seconds <= bucket.upper_bound ? count : 0;
  }
}

void add_server_metrics(const management::ServerStatus& status, MetricList& metrics) {
  const auto add_gauge = [&](const char* name, const char* help, auto value) {
    metrics.add_gauge(std::string("stackbond_server_") + name, help, value);
  };
  add_gauge("ready", "1 if the server is a member and reaches the ledger and a gateway.", status.is_ready());
  add_gauge("draining", "1 while the server is drained or shutting down.", status.is_draining());
  add_gauge("ledger_quorum", "1 if the server reaches a ledger that has a quorum.", status.has_quorum());
  add_gauge("bundles", "Bundles that the server owns.", status.bundle_count());
  add_gauge("max_bundles", "The most bundles that the server may own; 0 if it does not bid.",
            status.max_new_bundles() > 0 ? status.max_bundles() : 0);
  add_gauge("max_new_bundles", "The limit for bundles that are not orphans.", status.max_new_bundles());
  add_gauge("channels", "Channels that enter the group at the server.", status.channel_count());
  add_gauge("max_channels", "The most channels that may enter at the server.", status.max_channels());
  add_gauge("buffer_bytes", "Packet buffers in use.", status.buffer_bytes());
  add_gauge("max_buffer_bytes", "The limit of the packet buffers.", status.max_buffer_bytes());
  add_gauge("utilization_ratio", "The highest CPU or buffer utilization of any worker.", status.utilization());
  add_counters_by_reason("stackbond_server_dropped_datagrams_total", "Datagrams that the server dropped.",
                         status.dropped_datagrams(), {}, metrics);
  add_counters_by_reason("stackbond_server_refusals_total", "Refusals of joins.", status.refusals(), {}, metrics);
  add_counters_by_reason("stackbond_server_epoch_changes_total",
                         "Changes of owner or epoch among the bundles that the server coordinates.",
                         status.epoch_changes(), {}, metrics);
  add_named_counters("server", status.counters(), metrics);
  add_join_histogram(status, metrics);
}

void add_census_metrics(const management::BundleCensus& census, MetricList& metrics) {
  for (const auto& [state, count] : sort_counters(census.bundle_counts())) {
    metrics.add_gauge("stackbond_server_coordinated_bundles",
                      "Bundles that the server coordinates. The sum over the servers counts each bundle once.", count,
                      {{"state", state}});
  }
}

void add_direction_metrics(const management::DirectionCounters& counters, const Labels& labels, MetricList& metrics) {
  metrics.add_counter("stackbond_gateway_delivered_bytes_total",
                      "Bytes of IP packets written to the core or sent to a site.", counters.delivered_bytes(), labels);
  metrics.add_counter("stackbond_gateway_delivered_packets_total", "Packets that reached the core or a site.",
                      counters.delivered_packets(), labels);
  metrics.add_counter("stackbond_gateway_queue_dropped_packets_total",
                      "Packets dropped before they had a sequence number.", counters.queue_dropped_packets(), labels);
  add_counters_by_reason("stackbond_gateway_lost_packets_total", "The sum of the bundles' loss counters.",
                         counters.lost_packets_by_reason(), labels, metrics);
}

// A shard's counters move with it to another gateway. Without its label, the move would look like a burst of traffic.
void add_shard_metrics(const management::ShardStatus& shard, const ShardTotals& totals, MetricList& metrics) {
  const prometheus::ClientMetric::Label label{"shard", std::to_string(shard.shard_id())};
  metrics.add_gauge(
      "stackbond_gateway_shard_protected", "For each served shard: 1 if a standby takes over on a failure.",
      shard.standby_id() != 0 && shard.is_takeover_allowed() && !shard.is_standby_on_same_host(), {label});
  const auto entry = totals.find(shard.shard_id());
  if (entry == totals.end()) return;
  // A tenure continues the counters from a checkpoint or another holder. Within one series, Prometheus would take a
  // lower value for a reset to 0, and a higher one for traffic of this gateway.
  const prometheus::ClientMetric::Label tenure{"tenure", fmt::format("{:x}", shard.tenure())};
  add_direction_metrics(entry->second.down(), {label, tenure, {"direction", "down"}}, metrics);
  add_direction_metrics(entry->second.up(), {label, tenure, {"direction", "up"}}, metrics);
  metrics.add_counter("stackbond_gateway_source_rejected_packets_total",
                      "Upstream packets with a foreign source address, or that a restriction forbade.",
                      entry->second.up().source_rejected_packets(), {label, tenure});
}

void add_gateway_metrics(const management::GatewayStatus& status, const ShardTotals& totals, MetricList& metrics) {
  metrics.add_gauge("stackbond_gateway_ready", "1 if /readyz answers 200.", !find_unreadiness_cause(status));
  metrics.add_gauge("stackbond_gateway_draining", "1 while the gateway is drained or shutting down.",
                    status.is_draining());
  metrics.add_gauge("stackbond_gateway_utilization_ratio",
                    "The highest share of any thread's time in which it had work.", status.busy_share());
  metrics.add_gauge("stackbond_gateway_overloaded", "1 while a thread is short of CPU time.", status.is_overloaded());
  metrics.add_gauge("stackbond_gateway_trunks", "Connections from the servers' workers.", status.trunk_count());
  metrics.add_gauge("stackbond_gateway_bundles", "Bundles that an owner has claimed.", status.bundle_count());
  for (const management::ShardStatus& shard : status.shards()) add_shard_metrics(shard, totals, metrics);
  for (const management::PathStatus& path : status.paths()) {
    const MetricList::Labels labels{{"router", path.router()}, {"family", path.is_ipv6() ? "ipv6" : "ipv4"}};
    metrics.add_counter("stackbond_gateway_probes_total", "Full-size path probes whose result is known.",
                        path.sent_probes(), labels);
    metrics.add_counter("stackbond_gateway_lost_probes_total", "Those that have not returned.", path.lost_probes(),
                        labels);
  }
  add_named_counters("gateway", status.counters(), metrics);
}

void add_process_metrics(MetricList& metrics) {
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream("/proc/self/statm") >> virtual_page_count >> resident_page_count;
  metrics.add_gauge("process_resident_memory_bytes", "Resident memory.", resident_page_count * getpagesize());
  metrics.add_gauge("process_start_time_seconds", "The start of the process, in Unix time.", process_start_time);
  metrics.add_counter("process_cpu_seconds_total", "User and system CPU time.",
                      static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  metrics.add_gauge("stackbond_build_info", "Always 1.", 1, {{"version", STACKBOND_VERSION}});
}

}  // namespace

std::string format_metrics(const management::Response& response, const ShardTotals& totals, bool is_reload_successful,
                           CounterMaxima& maxima) {
  MetricList metrics;
  if (response.has_server()) add_server_metrics(response.server(), metrics);
  add_census_metrics(response.census(), metrics);
  if (response.has_gateway()) add_gateway_metrics(response.gateway(), totals, metrics);
  add_process_metrics(metrics);
  metrics.add_gauge("stackbond_config_last_reload_successful", "0 if the latest SIGHUP found an error.",
                    is_reload_successful);
  metrics.prevent_counter_decrease(maxima);
  return metrics.format_text();
}

}  // namespace stackbond
