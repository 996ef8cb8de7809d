#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/address.h"
#include "base/ids.h"

namespace stackbond {

class Directory;

// The trunks that one worker needs.
struct TrunkRoutes {
  struct Shard {
    SocketAddress holder_address;
    // The threads that may hold it next. A worker that uses the shard keeps trunks to them, which a takeover then
    // needs.
    std::vector<SocketAddress> successor_addresses;
    // The worker uses it even without a bundle.
    bool is_permanent = true;
  };

  std::map<ShardId, Shard> shards;
  // The gateway threads that judge their health by this worker's trunk, also while they hold no shard.
  std::set<SocketAddress> monitored_addresses;
  // Every worker of the group monitors every thread.
  bool is_full_mesh = true;
};

// Returns the routes of each worker. For `searched_ids`, every gateway counts as a successor.
std::vector<TrunkRoutes> plan_trunk_routes(const Directory& directory, ServerId self_id, uint16_t worker_count,
                                           const std::set<ShardId>& searched_ids);

}  // namespace stackbond
