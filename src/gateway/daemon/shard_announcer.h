#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"
#include "ledger/store.h"
#include "net/route_announcer.h"

namespace stackbond {

// Announces the pools of the shards that a gateway serves.
class ShardAnnouncer {
 public:
  // The store must run no callback after the destruction of this object.
  ShardAnnouncer(RouteAnnouncer& routes, Store& store);

  // Returns the deadline of the next call.
  TimePoint update(const std::vector<GatewayId>& shard_ids, TimePoint now);

 private:
  void apply_pools(const WatchUpdate& update);

  RouteAnnouncer& routes_;
  // A pool is never removed or changed.
  std::vector<std::pair<IpPrefix, GatewayId>> pools_;
  // The shards that `prefixes_` was computed for.
  std::optional<std::vector<GatewayId>> shard_ids_;
  std::vector<IpPrefix> prefixes_;
};

}  // namespace stackbond
