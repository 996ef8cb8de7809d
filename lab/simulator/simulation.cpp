#include "lab/simulator/simulation.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include "lab/checker/observations.h"
#include "lab/simulator/profile_rollout.h"
#include "lab/simulator/trace.h"
#include "ledger/keys.h"
#include "wire/readiness.h"

namespace stackbond::lab {
namespace {

constexpr Duration startup_timeout = 15s;
constexpr Duration readiness_interval = 200ms;
constexpr Duration monitor_interval = 500ms;
constexpr Duration query_timeout = 50ms;
constexpr Duration query_check_interval = 100us;
constexpr size_t max_gateway_query_size = 2000;
constexpr int max_counter_query_count = 3;
// In a larger run, the usage is read only at the end.
constexpr size_t max_monitored_site_count = 100;
// From a shard's commit until the core has followed it.
constexpr Duration route_delay = 20ms;
// The core's link, and the rounding of a listed outage to milliseconds.
constexpr Duration time_tolerance = 2ms;

}  // namespace

Simulation::Simulation(SimulationPlan plan, int verbosity)
    : plan_(std::move(plan)),
      run_plan_(make_run_plan(plan_.scenario)),
      checker_(run_plan_, time_tolerance),
      group_(plan_, *this),
      events_(group_.infrastructure.events),
      checker_sinks_(events_, [this](LaneIndex) { return &checker_.add_sink(); }),
      rotation_(group_, plan_.scenario.servers.publication, group_.infrastructure.seeds.draw_uint64(),
                [this] { record_state(); }) {
  if (plan_.recovery_deadline) liveness_.emplace(run_plan_, *plan_.recovery_deadline);
  configure_trace(0);
  provision_sites();
  wait_until_ready();
  origin_ = events_.get_time();
  group_.infrastructure.ledger.lift_rate_limit(origin_ + plan_.scenario.servers.ledger_limit_start);
  configure_trace(verbosity, [this] { return get_elapsed_time(); });
  follow_shards();
  faults_.emplace(plan_, group_, origin_, [this] { handle_group_change(); });
  maintenance_.emplace(plan_.scenario, group_, origin_, [this] { handle_group_change(); });
  changes_.emplace(plan_, group_, origin_, static_cast<EventSink&>(*this));
  access_.emplace(run_plan_, group_, rotation_, *faults_, static_cast<EventSink&>(*this));
  if (group_.layout.zone_count > 1) measure_cross_zone_bytes();
  monitor_servers();
  if (run_plan_.sites.size() <= max_monitored_site_count) monitor_usage();
  rotation_.follow_announcements();
}

Simulation::~Simulation() { configure_trace(0); }

void Simulation::provision_sites() {
  std::vector<Key> public_keys(run_plan_.sites.size());
  ParallelLoop(plan_.thread_count).run_tasks(public_keys.size(), [&](size_t index) {
    public_keys[index] = derive_site_keys(run_plan_.sites[index]).public_key;
  });
  for (size_t index = 0; index < public_keys.size(); ++index) group_.add_subscriber(index, public_keys[index]);
  group_.infrastructure.ledger.add_observer(std::string(bundle_prefix), [this](const KeyValue& entry) {
    ledger::BundleRecord record;
    STACKBOND_CHECK(record.ParseFromString(entry.value));
    spdlog::debug("ledger: {} epoch={} owner_id={} is_resigned={} session={:x} pending_sessions={}", record.name(),
                  record.epoch(), record.owner_id(), record.is_resigned(), record.session().id(),
                  record.pending_sessions_size());
    const uint32_t bundle_id = parse_key_id(entry.key).value();
    record_bundle_record(BundleId{bundle_id}, record, *this);
    const ServerId owner = record.is_resigned() ? no_server : static_cast<ServerId>(record.owner_id());
    record_event({get_elapsed_time(), bundle_id - 1, OwnerCommitted{Epoch{record.epoch()}, owner}});
  });
}

void Simulation::wait_until_ready() {
  const auto wait_for_host = [this](FabricHost host, const auto& is_ready) {
    while (!is_ready(query_process(host).value_or(management::Response()))) {
      if (get_elapsed_time() > startup_timeout) {
        throw std::runtime_error(
            fmt::format("{} is not ready {} s after its start", get_host_name(host), to_seconds(startup_timeout)));
      }
      events_.run_until(events_.get_time() + readiness_interval);
    }
  };
  for (const VirtualServer& server : group_.servers) {
    wait_for_host(server.get_host(),
                  [](const management::Response& response) { return is_fully_connected(response.server()); });
  }
  for (size_t index = 0; group_.gateways.size() > 1 && index < group_.gateways.size(); ++index) {
    wait_for_host(get_gateway_host(index),
                  [](const management::Response& response) { return is_placement_settled(response.gateway()); });
  }
}

void Simulation::follow_shards() {
  const auto follow_record = [this](const KeyValue& entry) {
    ledger::ShardRecord record;
    STACKBOND_CHECK(record.ParseFromString(entry.value));
    const uint32_t shard_id = parse_key_id(entry.key).value();
    spdlog::debug("ledger: shard_id={} holder_id={} standby_id={}", shard_id, record.holder_id(), record.standby_id());
    for (const ledger::ShardOutage& outage : record.outages()) {
      spdlog::debug("ledger: shard_id={} lists an outage from {:.3f} s until {:.3f} s", shard_id,
                    to_seconds(outage.start_unix_ms() * 1ms - origin_.time_since_epoch()),
                    to_seconds(outage.end_unix_ms() * 1ms - origin_.time_since_epoch()));
    }
    record_shard_record(static_cast<ShardId>(shard_id), record, get_elapsed_time(), origin_.time_since_epoch(), *this);
  };
  LedgerModel& ledger = group_.infrastructure.ledger;
  for (const KeyValue& entry : ledger.read_prefix(shard_prefix)) follow_record(entry);
  ledger.add_observer(std::string(shard_prefix), [this, follow_record](const KeyValue& entry) {
    events_.schedule_after(route_delay, [follow_record, entry] { follow_record(entry); });
  });
}

void Simulation::measure_cross_zone_bytes() {
  const FabricModel& fabric = group_.infrastructure.fabric;
  events_.schedule_at(origin_ + plan_.scenario.warmup, [this, &fabric] {
    events_.schedule_at(origin_ + plan_.scenario.duration, [this, &fabric, first_sum = fabric.sum_cross_zone_bytes()] {
      cross_zone_bytes_ = fabric.sum_cross_zone_bytes() - first_sum;
    });
  });
}

void Simulation::handle_group_change() {
  rotation_.update_availability();
  record_state();
}

void Simulation::record_state() {
  DeploymentState& state = states_.emplace_back(faults_->get_state());
  for (const VirtualServer& server : group_.servers) {
    if (server.is_shutting_down()) state.stopping_daemons.insert(server.get_host());
    if (!rotation_.is_in_rotation(server.get_host().index))
      state.unrouted_server_indexes.insert(server.get_host().index);
  }
}

void Simulation::run_until(Duration time) { events_.run_until(origin_ + time); }

Report Simulation::finish() {
  // A new owner knows no status for a round trip, and a returned server may be taking bundles at any time. An earlier
  // query stands in for such an answer.
  const auto query_views = [this] {
    return plan_.scenario.has_managed_sites && plan_.recovery_deadline ? query_site_views(*this, run_plan_.sites.size())
                                                                       : std::vector<SiteView>();
  };
  run_until(plan_.scenario.duration + drain_duration / 2);
  const std::vector<SiteView> earlier_sites = query_views();
  run_until(plan_.scenario.duration + drain_duration);
  read_gateway_counters();
  const DeploymentMeasurements measurements = read_server_statuses();
  const std::vector<SiteView> sites = query_views();
  faults_->record_faults(states_, *this);

  const Findings findings = checker_.finish();
  Report report = make_report(run_plan_, findings, measurements);
  report["simulation"] = {
      {"event_count", events_.get_event_count()},
      {"ledger_transaction_count", group_.infrastructure.ledger.get_transaction_count()},
      {"traffic_digest", fmt::format("{:016x}", group_.infrastructure.fabric.get_traffic_digest())}};
  if (liveness_) {
    report["simulation"]["no_recovery"] = liveness_->count_unrecovered_flows();
    for (const std::string& failure : liveness_->finish()) report["failures"].push_back(failure);
  }
  for (const Direction direction : both_directions) {
    const Counters<TrafficCounter>& traffic = findings.traffic[direction];
    const uint64_t count = traffic[TrafficCounter::offered_packets] - traffic[TrafficCounter::delivered_packets];
    if (!plan_.is_lossless || count == 0) continue;
    report["failures"].push_back(
        fmt::format("{} {} packets are missing in a lossless plan", count, get_name(direction)));
    report["simulation"]["unexpected_loss"] = count;
  }
  if (const Duration delay = findings.interactive_delays.get_max(); delay > plan_.max_added_delay.value_or(delay))
    report["failures"].push_back(fmt::format("a packet was delayed by {:.0f} ms", to_milliseconds(delay)));
  for (size_t index = 0; index < sites.size(); ++index) {
    const SiteView& view = sites[index].status ? sites[index] : earlier_sites[index];
    const ledger::BundleRecord record = group_.read_bundle_record(index);
    const uint32_t offline_time = record.site_log().offline_time();
    const uint32_t prefix_length = view.status ? view.status->delegated_prefix.length : 0;
    if (view.state == RolloutState::applied && view.is_restricted == record.is_restricted() && offline_time == 0 &&
        prefix_length == record.ipv6_prefix_length())
      continue;
    report["failures"].push_back(fmt::format(
        "the profile of site-{} is {}; is_restricted is {} at its owner and {} in the ledger; offline_time={} "
        "delegated_length={}",
        index, get_name(view.state), view.is_restricted, record.is_restricted(), offline_time, prefix_length));
    report["simulation"]["missing_profile"] = true;
  }
  if (const size_t count = maintenance_->get_pending_restart_count(); count > 0) {
    report["failures"].push_back(fmt::format("a rolling_restart has {} processes left at the end of the run", count));
  }
  return report;
}

std::optional<management::Response> Simulation::query_process(FabricHost host, std::span<const size_t> site_indexes) {
  management::Request request;
  for (const size_t index : site_indexes) request.add_bundle_ids(to_underlying(get_bundle_id(index)));
  // The handler may outlive this call.
  const auto result = std::make_shared<std::optional<management::Response>>();
  group_.query_process(host, request,
                       [result](std::optional<management::Response> response) { *result = std::move(response); });
  for (const TimePoint deadline = events_.get_time() + query_timeout; !*result && events_.get_time() < deadline;) {
    events_.run_until(events_.get_time() + query_check_interval);
  }
  return std::move(*result);
}

void Simulation::write_packets(std::span<CorePacket> packets, const WriteOptions& /*options*/) {
  for (const CorePacket& packet : packets) access_->receive_core_packet(packet);
}

void Simulation::record_event(const Event& event) {
  checker_sinks_.get_current()->record_event(event);
  trace_event(event);
  if (liveness_) liveness_->handle_event(event);
  if (observe_event_) observe_event_(event);
}

void Simulation::monitor_servers() {
  events_.schedule_after(monitor_interval, [this] { monitor_servers(); });
  for (const VirtualServer& server : group_.servers) {
    if (!server.is_running()) continue;
    group_.query_process(server.get_host(), {},
                         [this, &server, start_count = server.get_start_count()](const auto& response) {
                           if (!response || start_count != server.get_start_count()) return;
                           record_server_status(server.get_host().index, *response);
                         });
  }
}

// An answer counts if its gateway was the shard's holder from the query until the response. Of two concurrent
// queries either may have been answered first, so only the earlier response counts.
void Simulation::monitor_usage() {
  events_.schedule_after(monitor_interval, [this] { monitor_usage(); });
  std::map<ShardId, management::Request> requests;
  for (size_t index = 0; index < run_plan_.sites.size(); ++index) {
    const auto shard_id = static_cast<ShardId>(group_.read_bundle_record(index).gateway_id());
    requests[shard_id].add_bundle_ids(to_underlying(get_bundle_id(index)));
  }
  for (const auto& [shard_id, request] : requests) {
    const ledger::ShardRecord record = group_.read_shard_record(shard_id);
    if (record.holder_id() == 0 || !group_.gateways.at(record.holder_id() - 1).is_running()) continue;
    group_.query_process(
        get_gateway_host(record.holder_id() - 1), request,
        [this, id = shard_id, tenure = record.tenure(), query_time = get_elapsed_time()](const auto& response) {
          if (!response || group_.read_shard_record(id).tenure() != tenure || query_time < usage_times_[id]) return;
          usage_times_[id] = get_elapsed_time();
          for (const auto& bundle : response->bundle_counters()) record_usage(bundle, get_elapsed_time(), *this);
        });
  }
}

void Simulation::record_server_status(size_t server_index, const management::Response& response) {
  record_server_response(static_cast<ServerId>(server_index + 1), response, get_elapsed_time(), *this);
  server_statuses_[{server_index, group_.servers[server_index].get_start_count()}] = response.server();
}

// No gateway answers for a shard during its handover, so this repeats the query, as stackbondctl does.
void Simulation::read_gateway_counters() {
  std::set<size_t> unread_indexes;
  for (size_t index = 0; index < run_plan_.sites.size(); ++index) {
    if (group_.read_bundle_record(index).epoch() != 0) unread_indexes.insert(index);
  }
  for (int count = 0; count < max_counter_query_count && !unread_indexes.empty(); ++count) {
    if (count > 0) events_.run_until(events_.get_time() + query_timeout);
    const std::vector site_indexes(unread_indexes.begin(), unread_indexes.end());
    for (const VirtualGateway& gateway : group_.gateways) {
      for (size_t offset = 0; offset < site_indexes.size(); offset += max_gateway_query_size) {
        const size_t size = std::min(max_gateway_query_size, site_indexes.size() - offset);
        const auto response = query_process(gateway.get_host(), std::span(site_indexes).subspan(offset, size));
        if (!response) continue;
        record_gateway_response(*response, get_elapsed_time(), *this);
        for (const auto& bundle : response->bundle_counters()) unread_indexes.erase(bundle.bundle_id() - 1);
      }
    }
  }
}

DeploymentMeasurements Simulation::read_server_statuses() {
  DeploymentMeasurements measurements;
  measurements.cross_zone_bytes = cross_zone_bytes_;
  for (const VirtualServer& server : group_.servers) {
    if (const auto response = query_process(server.get_host())) {
      record_server_status(server.get_host().index, *response);
      measurements.bundle_counts.push_back(response->server().bundle_count());
    }
  }
  for (const auto& [process, status] : server_statuses_) measurements.server_statuses.push_back(status);
  return measurements;
}

}  // namespace stackbond::lab
