#pragma once

// Runs the production logic of agents, servers and gateways in virtual time. The result depends only on the plan.

#include <functional>
#include <map>

#include "lab/checker/checker.h"
#include "lab/checker/report.h"
#include "lab/simulator/access_model.h"
#include "lab/simulator/change_model.h"
#include "lab/simulator/liveness_check.h"
#include "lab/simulator/maintenance_model.h"

namespace stackbond::lab {

class Simulation final : private CorePort, private EventSink {
 public:
  // Returns at time 0 of the run, when every server is ready. Throws ConfigError or std::invalid_argument for a plan
  // that cannot run.
  // `verbosity` is that of configure_trace().
  explicit Simulation(SimulationPlan plan, int verbosity = 0);
  ~Simulation() override;

  // `observe_event` receives everything that the checker does from now on.
  void set_event_observer(std::function<void(const Event&)> observe_event) {
    observe_event_ = std::move(observe_event);
  }
  // `time` counts from the start of the run.
  void run_until(Duration time);
  // Runs to the end of the drain and judges the run. Call it once.
  Report finish();

  // Advances the time until the process answers a query for the bundles of `site_indexes`. Returns nothing if it does
  // not answer.
  std::optional<management::Response> query_process(FabricHost host, std::span<const size_t> site_indexes = {});
  [[nodiscard]] VirtualGroup& get_group() { return group_; }

 private:
  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override;
  void record_event(const Event& event) override;

  [[nodiscard]] Duration get_elapsed_time() const { return events_.get_time() - origin_; }
  void provision_sites();
  void wait_until_ready();
  void follow_shards();
  void measure_cross_zone_bytes();
  void handle_group_change();
  void record_state();
  void monitor_servers();
  void monitor_usage();
  void record_server_status(size_t server_index, const management::Response& response);
  void read_gateway_counters();
  DeploymentMeasurements read_server_statuses();

  SimulationPlan plan_;
  RunPlan run_plan_;
  Checker checker_;
  std::optional<LivenessCheck> liveness_;
  std::function<void(const Event&)> observe_event_;
  VirtualGroup group_;
  EventQueue& events_;
  PerLane<EventSink*> checker_sinks_;
  TimePoint origin_;
  Rotation rotation_;
  std::optional<FaultScheduler> faults_;
  std::optional<MaintenanceModel> maintenance_;
  std::optional<ChangeModel> changes_;
  std::optional<AccessModel> access_;
  std::vector<DeploymentState> states_;
  // The latest status of each server process, by server index and start count.
  std::map<std::pair<size_t, uint64_t>, management::ServerStatus> server_statuses_;
  // When each shard's latest usage arrived.
  std::map<ShardId, Duration> usage_times_;
  std::optional<uint64_t> cross_zone_bytes_;
};

}  // namespace stackbond::lab
