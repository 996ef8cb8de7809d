#include "lab/run/observer.h"

#include <fmt/format.h>

#include <condition_variable>

#include "base/wall_clock.h"
#include "lab/checker/observations.h"
#include "lab/deployment/fault_outages.h"

namespace stackbond::lab {
namespace {

// A crashed server's counters are those of its latest poll.
constexpr Duration poll_interval = 1s;
constexpr Duration poll_timeout = 200ms;
constexpr Duration final_query_timeout = 2s;

}  // namespace

void add_gateway_figures(std::span<const management::Response> responses, Report& report) {
  std::map<std::string, uint64_t> gateway_counters;
  PerDirection<std::map<std::string, uint64_t>> lost_packets;
  for (const management::Response& response : responses) {
    for (const auto& [name, value] : response.gateway().counters()) gateway_counters[name] += value;
    for (const management::BundleCounters& bundle : response.bundle_counters()) {
      for (const auto& [name, value] : bundle.down().lost_packets_by_reason()) lost_packets.down[name] += value;
      for (const auto& [name, value] : bundle.up().lost_packets_by_reason()) lost_packets.up[name] += value;
    }
  }
  report["gateway_counters"] = gateway_counters;
  report["lost_packets_by_reason"] = {{"down", lost_packets.down}, {"up", lost_packets.up}};
}

std::optional<uint64_t> find_core_packet_count(const management::GatewayStatus& status) {
  const auto counter = status.counters().find("core_packets_received");
  return counter == status.counters().end() ? std::nullopt : std::optional(counter->second);
}

Observer::Observer(const RunPlan& plan, const Deployment& deployment, TimePoint start_time, EventSink& sink)
    : plan_(plan), deployment_(deployment), start_time_(start_time), sink_(sink) {
  for (size_t index = 0; index < plan.sites.size(); ++index) bundle_ids_.push_back(get_bundle_id(index));
  polling_thread_ = std::jthread([this](const std::stop_token& stop_token) { poll_servers(stop_token); });
}

void Observer::poll_servers(const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stop_condition;
  // Faults tend to start at whole seconds, so the polls come shortly before them.
  for (TimePoint time = start_time_ + poll_interval - poll_timeout; !stop_token.stop_requested();
       time += poll_interval) {
    stop_condition.wait_until(lock, stop_token, time, [] { return false; });
    for (size_t index = 0; index < plan_.scenario.servers.count && !stop_token.stop_requested(); ++index) {
      if (!deployment_.is_server_unreachable(index)) query_server(index, {}, poll_timeout);
    }
  }
}

const management::Response* Observer::query_server(size_t index, std::span<const BundleId> bundle_ids,
                                                   Duration timeout) {
  try {
    const pid_t process_id = deployment_.get_process_id(get_server_host(index));
    management::Response response = deployment_.query_server(index, bundle_ids, timeout);
    latest_positions_[process_id] = server_responses_.size();
    server_responses_.push_back({index, read_monotonic_clock() - start_time_, std::move(response)});
    return &server_responses_.back().response;
  } catch (const std::runtime_error&) {
    // Faults and overload both cause this. The deployment reports a process that ended without a fault.
    return nullptr;
  }
}

void Observer::read_gateways() {
  for (size_t index = 0; index < deployment_.get_gateway_count(); ++index) {
    const Duration time = read_monotonic_clock() - start_time_;
    try {
      gateway_responses_.push_back({index, time, deployment_.query_gateway(index, bundle_ids_, final_query_timeout)});
    } catch (const std::runtime_error& error) {
      if (!has_gateway_fault(index))
        failures_.push_back(fmt::format("cannot query gateway-{}: {}", index, error.what()));
    }
  }
}

bool Observer::reread_gateways() {
  const auto sum_counters = [this] {
    uint64_t sum = 0;
    for (const TimedResponse& timed : gateway_responses_) {
      for (const management::BundleCounters& bundle : timed.response.bundle_counters()) {
        for (const management::DirectionCounters* counters : {&bundle.down(), &bundle.up()})
          sum += counters->delivered_packets() + counters->lost_packets() + counters->queue_dropped_packets();
      }
    }
    return sum;
  };
  const uint64_t previous_sum = sum_counters();
  gateway_responses_.clear();
  read_gateways();
  return sum_counters() != previous_sum;
}

void Observer::read_servers() {
  polling_thread_ = {};
  for (size_t index = 0; index < plan_.scenario.servers.count; ++index) {
    const bool is_unreachable = deployment_.is_server_unreachable(index);
    const management::Response* response =
        query_server(index, bundle_ids_, is_unreachable ? poll_timeout : final_query_timeout);
    if (is_unreachable) continue;
    if (response != nullptr) {
      bundle_counts_.push_back(response->server().bundle_count());
    } else {
      failures_.push_back(fmt::format("server-{} has no fault but does not answer a query", index));
    }
  }
}

bool Observer::has_gateway_fault(size_t index) const {
  return std::ranges::any_of(plan_.scenario.faults, [&](const Fault& fault) {
    return is_gateway_affected(fault, index, deployment_.get_options().get_layout());
  });
}

void Observer::record_observations() {
  for (const auto& [index, time, response] : gateway_responses_) record_gateway_response(response, time, sink_);
  for (const auto& [index, time, response] : server_responses_) {
    record_server_response(static_cast<ServerId>(index + 1), response, time, sink_);
  }
  record_faults();
  if (deployment_.has_pending_faults(start_time_ + plan_.scenario.duration)) {
    failures_.emplace_back("a rolling_restart or a rebalance has not finished by the end of the run");
  }
  try {
    deployment_.access_ledger([&](LedgerClient& client) {
      for (const auto& [bundle_id, record] : client.list_bundles()) record_bundle_record(bundle_id, record, sink_);
    });
  } catch (const std::runtime_error& error) {
    const auto is_active = [](const AppliedFault& applied) { return !applied.end_time; };
    if (std::ranges::none_of(deployment_.get_applied_faults(), is_active)) {
      failures_.push_back(fmt::format("cannot read the ledger: {}", error.what()));
    }
  }
}

void Observer::record_faults() {
  for (const auto& [time, shard_id, record] : deployment_.get_shard_changes()) {
    record_shard_record(shard_id, record, time - start_time_, convert_to_unix_time(start_time_), sink_);
  }
  // The deployment applies its faults in the order of the scenario.
  const std::vector<AppliedFault> applied_faults = deployment_.get_applied_faults();
  std::vector<FaultSelection> selections;
  for (size_t index = 0; index < plan_.scenario.faults.size() && selections.size() < applied_faults.size(); ++index) {
    if (!plan_.scenario.faults[index].is_site_fault())
      selections.push_back({index, applied_faults[selections.size()].server_indexes});
  }
  Scenario scenario = plan_.scenario;
  scenario.servers.gateway_count = deployment_.get_gateway_count();
  record_deployment_faults(scenario, selections, deployment_.get_options().get_layout().list_ledger_members(), sink_);
}

DeploymentMeasurements Observer::get_measurements() const {
  DeploymentMeasurements measurements{
      .bundle_counts = bundle_counts_,
      .peak_server_memory_bytes = std::ranges::max(deployment_.get_peak_server_memory_bytes())};
  for (const auto& [process_id, position] : latest_positions_) {
    measurements.server_statuses.push_back(server_responses_[position].response.server());
  }
  return measurements;
}

std::vector<std::optional<uint64_t>> Observer::get_core_packet_counts() const {
  std::vector<std::optional<uint64_t>> counts(deployment_.get_gateway_count());
  for (const auto& [index, time, response] : gateway_responses_) {
    // A restart resets the count.
    const bool has_restarted = std::ranges::any_of(plan_.scenario.faults, [](const Fault& fault) {
      return fault.kind == FaultKind::rolling_restart && fault.restarts_gateways;
    });
    if (!has_gateway_fault(index) && !has_restarted) counts[index] = find_core_packet_count(response.gateway());
  }
  return counts;
}

void Observer::add_to_report(Report& report) const {
  std::vector<management::Response> responses;
  for (const TimedResponse& timed : gateway_responses_) responses.push_back(timed.response);
  report["gateway_count"] = deployment_.get_gateway_count();
  add_gateway_figures(responses, report);
  report["faults"] = Report::array();
  for (const AppliedFault& applied : deployment_.get_applied_faults()) {
    report["faults"].push_back({{"kind", get_name(applied.fault.kind)},
                                {"servers", applied.server_indexes},
                                {"at_s", to_seconds(applied.effective_time - start_time_)}});
  }
  if (const uint64_t count = deployment_.get_zone_traffic().overflow_count; count > 0)
    report["invalid_reasons"].push_back(fmt::format("the links between the zones were too slow for {} frames", count));
  for (const std::string& failure : failures_) report["failures"].push_back(failure);
  for (const std::string& failure : deployment_.get_failures()) report["failures"].push_back(failure);
}

}  // namespace stackbond::lab
