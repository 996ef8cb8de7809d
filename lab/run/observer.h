#pragma once

#include <map>
#include <thread>

#include "lab/checker/report.h"
#include "lab/deployment/deployment.h"

namespace stackbond::lab {

// Adds the keys "gateway_counters" and "lost_packets_by_reason" from each gateway's answer to a query for all bundles.
void add_gateway_figures(std::span<const management::Response> responses, Report& report);
// Returns the number of packets that a gateway has read from the core.
std::optional<uint64_t> find_core_packet_count(const management::GatewayStatus& status);

// Reads what an operator can read: the status of the servers during a run, and all counters and records after it.
class Observer {
 public:
  // Starts to poll the servers. `sink` is used only by the other functions, on their caller's thread.
  Observer(const RunPlan& plan, const Deployment& deployment, TimePoint start_time, EventSink& sink);

  // Call it after the drain, while the generator still runs.
  void read_gateways();
  // Reads them again, and returns whether any bundle's counters have changed.
  bool reread_gateways();
  // Call it as soon as the generator has stopped, before the servers release the silent bundles.
  void read_servers();
  // Call it last. Records all that was read, the ledger and the applied faults.
  void record_observations();

  [[nodiscard]] DeploymentMeasurements get_measurements() const;
  // Returns the number of packets that each gateway has read from the core, unless a restart has reset it.
  [[nodiscard]] std::vector<std::optional<uint64_t>> get_core_packet_counts() const;
  // Adds the keys "faults" and "gateway_counters", and the failures.
  void add_to_report(Report& report) const;

 private:
  struct TimedResponse {
    size_t index = 0;
    Duration time{};
    management::Response response;
  };

  void poll_servers(const std::stop_token& stop_token);
  // Returns nothing if the server does not answer.
  const management::Response* query_server(size_t index, std::span<const BundleId> bundle_ids, Duration timeout);
  [[nodiscard]] bool has_gateway_fault(size_t index) const;
  void record_faults();

  const RunPlan& plan_;
  const Deployment& deployment_;
  TimePoint start_time_;
  EventSink& sink_;
  std::vector<BundleId> bundle_ids_;
  std::vector<TimedResponse> gateway_responses_;
  std::vector<TimedResponse> server_responses_;
  // The position in server_responses_ of the latest answer of each server process.
  std::map<pid_t, size_t> latest_positions_;
  std::vector<size_t> bundle_counts_;
  std::vector<std::string> failures_;
  std::jthread polling_thread_;
};

}  // namespace stackbond::lab
