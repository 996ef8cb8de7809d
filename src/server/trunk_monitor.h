#pragma once

#include <boost/container/flat_map.hpp>
#include <set>

#include "group/messenger.h"
#include "group/partition_cache.h"
#include "server/health_monitor.h"
#include "server/ownership.h"

namespace stackbond {

// Reports this server's bundles as stalled while their trunk makes no progress and the peers' trunks do, or while its
// tunnels lose datagrams. Their sites cannot report that, because the worker still answers their keepalives.
class TrunkMonitor {
 public:
  TrunkMonitor(ControlContext& context, const Directory& directory, const PartitionCache& cache, Messenger& messenger,
               const Ownership& ownership, std::function<void(ServerId)> send_heartbeat)
      : context_(context),
        directory_(directory),
        cache_(cache),
        messenger_(messenger),
        ownership_(ownership),
        send_heartbeat_(std::move(send_heartbeat)) {}

  // Call it with each status report of a worker.
  void handle_status(const HealthMonitor& health, bool is_congested);
  void handle_peer_heartbeat(const control::HeartbeatResponse& response);
  // The first report of a bundle goes to one coordinator, and its repeats go to both, also through other servers.
  void send_report(BundleId bundle_id, Epoch epoch, bool is_repeat);
  // Returns whether the trunk has worked for the whole stall timeout. That is longer than the spread of the
  // times at which the servers reconnect to a gateway that has returned.
  [[nodiscard]] bool is_steady(ShardId shard_id) const;

 private:
  struct Trunk {
    // Grows while the trunk is late or down and shrinks more slowly otherwise, so that a trunk with only brief
    // progress counts as stalled too.
    Duration stalled_time{};
    TimePoint last_failure_time = distant_past;
    // When a peer last reported the gateway as steady.
    TimePoint peer_report_time = distant_past;
  };

  void query_monitors(const std::set<uint32_t>& column_indexes);
  void send_reports(const ShardSet& stalled_ids);

  ControlContext& context_;
  const Directory& directory_;
  const PartitionCache& cache_;
  Messenger& messenger_;
  const Ownership& ownership_;
  std::function<void(ServerId)> send_heartbeat_;
  // Without the unattached shards.
  boost::container::flat_map<ShardId, Trunk> trunks_;
  TimePoint last_status_time_ = distant_past;
  TimePoint last_query_time_ = distant_past;
  size_t query_count_ = 0;
  TimePoint last_report_time_ = distant_past;
  TimePoint peer_overload_time_ = distant_past;
};

}  // namespace stackbond
