#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <mutex>
#include <thread>
#include <vector>

#include "lab/deployment/fault_injector.h"

namespace stackbond::lab {

// The health check of the published address: the rotation is the set of servers that were healthy 1 s earlier, or else
// of those that answered. It observes processes, so it also follows signals that do not come from a fault. Thread-safe.
class RotationMonitor {
 public:
  RotationMonitor(StackGroup& group, const FaultInjector& injector);

  [[nodiscard]] bool is_server_unreachable(size_t index) const { return servers_.at(index).is_unreachable; }
  [[nodiscard]] std::vector<std::string> get_failures() const;

 private:
  struct ServerState {
    // It has answered its latest probe, and is not draining.
    bool is_answering = false;
    std::atomic<bool> is_unreachable = false;
    std::future<management::Response> probe;
    TimePoint next_probe_time;
    // With DeploymentOptions::follows_server_routes(), these replace the probes.
    std::unique_ptr<RouteSocket> tables;
    std::optional<uint8_t> best_table_id;
  };

  void monitor_servers(const std::stop_token& stop_token);
  // A healthy server stays healthy while it is reachable and not draining. Any other must be reachable and ready.
  bool check_health(size_t index, bool was_healthy, TimePoint now);

  // Returns the reachable servers that announce the most preferred route.
  std::vector<bool> select_announcing_servers(TimePoint now);

  StackGroup& group_;
  const FaultInjector& injector_;
  std::vector<ServerState> servers_;
  mutable std::mutex failures_mutex_;
  std::vector<std::string> failures_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
