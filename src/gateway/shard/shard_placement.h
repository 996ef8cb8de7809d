#pragma once

// Which gateways should hold each shard and stand by for it. Every gateway computes the same result from the ledger.
// The result only guides offers and handovers, so safety does not depend on it.

#include <map>
#include <string>
#include <vector>

#include "base/ids.h"

namespace stackbond {

struct GatewayDescription {
  // Gateways with the same value fail together.
  std::string host;
  uint32_t thread_count = 1;
  std::string zone;

  friend bool operator==(const GatewayDescription&, const GatewayDescription&) = default;
};

// Returns 0 for gateways in different zones, 1 for those on different hosts, and otherwise 2.
inline int get_proximity(const GatewayDescription& first, const GatewayDescription& second) {
  return first.host == second.host ? 2 : first.zone == second.zone ? 1 : 0;
}

// All gateways, in the order of preference for one shard.
using GatewayRanking = std::vector<GatewayId>;

// `home_ids` maps each shard to the gateway that must rank first, or to 0. The first ranks spread the shards evenly
// over the threads. The second ranks spread each gateway's shards evenly over the gateways of other zones, or else
// of other hosts.
std::map<ShardId, GatewayRanking> rank_gateways(const std::map<ShardId, GatewayId>& home_ids,
                                                const std::map<GatewayId, GatewayDescription>& gateways);

}  // namespace stackbond
