#pragma once

#include <thread>
#include <vector>

#include "lab/deployment/fabric.h"
#include "lab/deployment/routing_table.h"
#include "ledger/shard_layout.h"
#include "ledger/store.h"

namespace stackbond::lab {

struct ShardChange {
  // When the watcher read the record.
  TimePoint time;
  ShardId shard_id{};
  ledger::ShardRecord record;
};

// Follows the shards' records in the ledger. Thread-safe.
class ShardWatcher {
 public:
  // `fabric` is null for a deployment on listed hosts. Both arguments must outlive the watcher.
  ShardWatcher(const DeploymentOptions& options, const Fabric* fabric);

  [[nodiscard]] std::vector<ShardChange> get_changes() const;
  // What the holders and the standbys announce, for a core that cannot read their hosts' tables.
  [[nodiscard]] const SharedRoutingTable& get_routes() const { return routes_; }

 private:
  void watch_ledger(const std::stop_token& stop_token);
  void apply_shards(const WatchUpdate& update);
  void update_routes();

  const DeploymentOptions& options_;
  // Only the thread uses these two.
  std::vector<PoolBlock> blocks_;
  std::map<ShardId, ledger::ShardRecord> records_;
  SharedRoutingTable routes_;
  mutable std::mutex mutex_;
  std::vector<ShardChange> changes_;
  std::jthread thread_;
};

}  // namespace stackbond::lab
