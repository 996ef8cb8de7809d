#include "lab/deployment/rotation_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "net/route_announcer.h"

namespace stackbond::lab {
namespace {

constexpr Duration check_interval = 2ms;
constexpr Duration probe_interval = 50ms;
constexpr Duration drain_probe_interval = 200ms;

}  // namespace

RotationMonitor::RotationMonitor(StackGroup& group, const FaultInjector& injector)
    : group_(group), injector_(injector), servers_(group.get_options().servers.count) {
  thread_ = std::jthread([this](const std::stop_token& stop_token) {
    try {
      monitor_servers(stop_token);
    } catch (const std::exception& error) {
      const std::scoped_lock lock(failures_mutex_);
      failures_.push_back(fmt::format("cannot change the rotation: {}", error.what()));
    }
  });
}

std::vector<std::string> RotationMonitor::get_failures() const {
  const std::scoped_lock lock(failures_mutex_);
  return failures_;
}

void RotationMonitor::monitor_servers(const std::stop_token& stop_token) {
  std::vector<bool> is_healthy(servers_.size(), true);
  std::vector<bool> selection = is_healthy;
  std::deque<std::pair<TimePoint, std::vector<bool>>> future_rotations;
  const bool follows_routes = group_.get_options().follows_server_routes();
  while (!stop_token.stop_requested()) {
    const TimePoint now = read_monotonic_clock();
    const std::vector<bool> previous_selection = selection;
    for (size_t index = 0; index < servers_.size(); ++index) {
      servers_[index].is_unreachable =
          !group_.get_service(get_server_host(index)).is_running() || injector_.is_separated_from_sites(index);
      if (!follows_routes) is_healthy[index] = check_health(index, is_healthy[index], now);
    }
    selection = follows_routes ? select_announcing_servers(now) : is_healthy;
    // A server that is not ready still has a backup route, and refuses the joins.
    if (!follows_routes && std::ranges::count(is_healthy, true) == 0) {
      for (size_t index = 0; index < servers_.size(); ++index) selection[index] = servers_[index].is_answering;
    }
    if (selection != previous_selection) future_rotations.emplace_back(now + rotation_delay, selection);

    if (!future_rotations.empty() && future_rotations.front().first <= now) {
      const std::vector<bool>& rotation = future_rotations.front().second;
      group_.get_fabric().set_rotation(rotation);
      spdlog::info("{} of {} servers are in rotation", std::ranges::count(rotation, true), rotation.size());
      future_rotations.pop_front();
    }
    std::this_thread::sleep_for(check_interval);
  }
}

std::vector<bool> RotationMonitor::select_announcing_servers(TimePoint now) {
  uint8_t best_table_id = RouteAnnouncer::routing_table_id + 1;
  for (size_t index = 0; index < servers_.size(); ++index) {
    ServerState& server = servers_[index];
    if (!server.tables)
      server.tables = std::make_unique<RouteSocket>(group_.get_fabric().get_namespace(get_server_host(index)), "eth0");
    if (now >= server.next_probe_time) {
      server.next_probe_time = now + probe_interval;
      server.best_table_id.reset();
      for (const auto& [table_id, metric, prefix] : server.tables->list_routes()) {
        if (table_id == RouteAnnouncer::routing_table_id || table_id == RouteAnnouncer::routing_table_id + 1)
          server.best_table_id = std::min(table_id, server.best_table_id.value_or(table_id));
      }
    }
    if (server.is_unreachable) server.best_table_id.reset();
    best_table_id = std::min(best_table_id, server.best_table_id.value_or(best_table_id));
  }
  std::vector<bool> is_selected;
  is_selected.reserve(servers_.size());
  for (const ServerState& server : servers_) is_selected.push_back(server.best_table_id == best_table_id);
  return is_selected;
}

bool RotationMonitor::check_health(size_t index, bool was_healthy, TimePoint now) {
  const FabricHost host = get_server_host(index);
  ServerState& server = servers_[index];
  std::future<management::Response>& probe = server.probe;
  const bool has_response = probe.valid() && probe.wait_for(0s) == std::future_status::ready;
  const management::Response response = has_response ? probe.get() : management::Response();
  if (has_response) server.is_answering = response.has_server() && !response.server().is_draining();
  if (server.is_unreachable) return server.is_answering = false;
  // Probes cost the servers CPU time, so a measured run sends none to a server that cannot be draining.
  const bool may_drain = !group_.get_options().namespace_prefix.empty() || injector_.is_drained(index) ||
                         group_.get_service(host).is_shutting_down();
  if ((!was_healthy || may_drain) && !probe.valid() && now >= server.next_probe_time) {
    probe = std::async(std::launch::async, [this, host] { return group_.probe_host(host); });
    server.next_probe_time = now + (was_healthy ? drain_probe_interval : probe_interval);
  }
  return was_healthy ? !response.server().is_draining() : response.server().is_ready();
}

}  // namespace stackbond::lab
