#include "lab/deployment/rotation_monitor.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace stackbond::lab {
namespace {

constexpr Duration rotation_delay = 1s;
constexpr Duration check_interval = 2ms;
constexpr Duration probe_interval = 50ms;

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
  std::deque<std::pair<TimePoint, std::vector<bool>>> future_rotations;
  while (!stop_token.stop_requested()) {
    const TimePoint now = read_monotonic_clock();
    const std::vector<bool> was_healthy = is_healthy;
    for (size_t index = 0; index < servers_.size(); ++index) {
      is_healthy[index] = check_health(index, was_healthy[index], now);
    }
    has_unreachable_server_ =
        std::ranges::any_of(servers_, [](const ServerState& server) { return server.is_unreachable.load(); });
    if (is_healthy != was_healthy) future_rotations.emplace_back(now + rotation_delay, is_healthy);

    if (!future_rotations.empty() && future_rotations.front().first <= now) {
      const std::vector<bool>& rotation = future_rotations.front().second;
      group_.get_fabric().set_rotation(rotation);
      spdlog::info("{} of {} servers are in rotation", std::ranges::count(rotation, true), rotation.size());
      future_rotations.pop_front();
    }
    std::this_thread::sleep_for(check_interval);
  }
}

bool RotationMonitor::check_health(size_t index, bool was_healthy, TimePoint now) {
  const FabricHost host = get_server_host(index);
  ServerState& server = servers_[index];
  server.is_unreachable = !group_.get_service(host).is_running() || injector_.is_separated_from_sites(index);
  std::future<bool>& probe = server.readiness_probe;
  const bool is_ready = probe.valid() && probe.wait_for(0s) == std::future_status::ready && probe.get();
  if (server.is_unreachable) return false;
  if (was_healthy || is_ready) return true;
  if (!probe.valid() && now >= server.next_probe_time) {
    probe = std::async(std::launch::async, [this, host] { return group_.is_host_ready(host); });
    server.next_probe_time = now + probe_interval;
  }
  return false;
}

}  // namespace stackbond::lab
