#pragma once

#include <vector>

#include "base/time.h"
#include "server/server_options.h"
#include "server/worker_messages.h"
#include "wire/control.pb.h"

namespace stackbond {

// What the workers' status reports say about this server.
class HealthMonitor {
 public:
  explicit HealthMonitor(const ServerOptions& options)
      : options_(options), workers_(options.worker_count), loss_(options.server_id) {}

  void handle_worker_status(uint16_t worker_index, WorkerStatus status, TimePoint now);
  void handle_peer_heartbeat(ServerId sender, const control::HeartbeatResponse& response, TimePoint now);
  void fill_heartbeat(control::HeartbeatResponse& response) const;

  // Returns whether every worker has made progress recently.
  [[nodiscard]] bool is_healthy(TimePoint now) const;
  // Returns the shards that no worker is attached to.
  [[nodiscard]] const ShardSet& get_unattached_shards() const { return unattached_shards_; }
  // Returns those and the reachable ones, or none if the latter are missing.
  [[nodiscard]] const ShardSet& get_usable_shards() const { return usable_shards_; }
  // Returns the shards whose holders every attached worker reaches.
  [[nodiscard]] const ShardSet& get_reachable_shards() const { return reachable_shards_; }
  // Returns those of them for which no worker's holder lacks its lease.
  [[nodiscard]] ShardSet list_working_shards(bool includes_late_trunks) const;
  // Returns the number of reachable shards whose holders have their leases.
  [[nodiscard]] size_t count_leased_shards() const;
  // Returns the highest CPU or buffer utilization of any worker, from 0 to 1.
  [[nodiscard]] double get_utilization() const;
  // Returns whether a worker has recently been short of CPU time.
  [[nodiscard]] bool is_overloaded(TimePoint now) const;
  [[nodiscard]] bool has_tunnel_loss() const {
    return workers_.front().status.has_tunnel_loss || loss_.has_tunnel_loss();
  }
  // Returns the highest late share of any worker, and whether this server or a peer is overloaded.
  [[nodiscard]] ThreadLoad get_worst_load(TimePoint now) const;
  // Returns when a worker last reported a new datagram from a site.
  [[nodiscard]] TimePoint get_last_ingress_time() const { return last_ingress_time_; }
  [[nodiscard]] size_t get_channel_count() const;
  // Returns the number of datagrams that this server has received from sites or relayed to them.
  [[nodiscard]] uint64_t get_ingress_datagram_count() const;
  void fill_status(management::ServerStatus& status) const;

 private:
  struct WorkerState {
    WorkerStatus status;
    TimePoint report_time = distant_past;
  };

  void classify_shards();

  const ServerOptions& options_;
  std::vector<WorkerState> workers_;
  ShardSet reachable_shards_;
  ShardSet unattached_shards_;
  ShardSet usable_shards_;
  ArrivalLoss arrival_loss_;
  LossAttribution loss_;
  // When a peer last reported an overload.
  TimePoint peer_overload_time_ = distant_past;
  TimePoint last_ingress_time_ = distant_past;
  TimePoint last_overload_time_ = distant_past;
};

}  // namespace stackbond
