#include "gateway/shard/shard_placement.h"

#include <algorithm>
#include <tuple>

#include "base/random.h"
#include "ledger/shard_layout.h"

namespace stackbond {
namespace {

// How many shards each gateway and each of its threads has.
class ShardCounts {
 public:
  explicit ShardCounts(const std::map<GatewayId, GatewayDescription>& gateways) : gateways_(gateways) {}

  void add_shard(GatewayId gateway_id, ShardId shard_id) {
    ++gateway_counts_[gateway_id];
    ++thread_counts_[get_thread(gateway_id, shard_id)];
  }

  // Returns the count of the thread that would run `shard_id`.
  uint32_t get_thread_count(GatewayId gateway_id, ShardId shard_id) {
    return thread_counts_[get_thread(gateway_id, shard_id)];
  }

  // Returns the gateway's shards per thread after it has taken one more.
  double get_next_load(GatewayId gateway_id) {
    return (gateway_counts_[gateway_id] + 1.0) / gateways_.at(gateway_id).thread_count;
  }

 private:
  [[nodiscard]] std::pair<GatewayId, uint32_t> get_thread(GatewayId gateway_id, ShardId shard_id) const {
    return {gateway_id, get_thread_index(shard_id, gateways_.at(gateway_id).thread_count)};
  }

  const std::map<GatewayId, GatewayDescription>& gateways_;
  std::map<GatewayId, uint32_t> gateway_counts_;
  std::map<std::pair<GatewayId, uint32_t>, uint32_t> thread_counts_;
};

// Breaks ties in the same way whichever gateways exist, so that a new gateway moves fewer shards.
uint64_t hash_assignment(ShardId shard_id, GatewayId gateway_id) {
  return mix_bits(uint64_t{to_underlying(shard_id)} << 16 | to_underlying(gateway_id));
}

}  // namespace

std::map<ShardId, GatewayRanking> rank_gateways(const std::map<ShardId, GatewayId>& home_ids,
                                                const std::map<GatewayId, GatewayDescription>& gateways) {
  GatewayRanking gateway_ids;
  for (const auto& [gateway_id, gateway] : gateways) gateway_ids.push_back(gateway_id);
  std::map<ShardId, GatewayRanking> rankings;
  ShardCounts held(gateways);
  for (const auto& [shard_id, home_id] : home_ids) {
    rankings[shard_id] = gateway_ids;
    if (gateways.contains(home_id)) held.add_shard(home_id, shard_id);
  }
  if (gateways.empty()) return rankings;

  for (auto& entry : rankings) {
    const ShardId shard_id = entry.first;
    const GatewayId home_id = home_ids.at(shard_id);
    const auto holder = std::ranges::min_element(entry.second, {}, [&](GatewayId id) {
      return std::tuple(id != home_id, held.get_thread_count(id, shard_id), held.get_next_load(id),
                        hash_assignment(shard_id, id));
    });
    if (*holder != home_id) held.add_shard(*holder, shard_id);
    std::iter_swap(entry.second.begin(), holder);
  }

  // What each gateway takes over when a host fails, and when a declared zone does.
  std::map<std::string, ShardCounts> moved_by_host;
  std::map<std::string, ShardCounts> moved_by_zone;
  for (auto& entry : rankings) {
    const ShardId shard_id = entry.first;
    GatewayRanking& ranking = entry.second;
    const GatewayDescription& holder = gateways.at(ranking.front());
    ShardCounts& moved = moved_by_host.try_emplace(holder.host, gateways).first->second;
    ShardCounts& zone_moved = moved_by_zone.try_emplace(holder.zone, gateways).first->second;
    std::ranges::sort(ranking.begin() + 1, ranking.end(), {}, [&](GatewayId id) {
      return std::tuple(get_proximity(gateways.at(id), holder), moved.get_next_load(id),
                        holder.zone.empty() ? 0 : zone_moved.get_next_load(id),
                        held.get_thread_count(id, shard_id) + moved.get_thread_count(id, shard_id),
                        held.get_next_load(id), hash_assignment(shard_id, id));
    });
    if (ranking.size() == 1) continue;
    moved.add_shard(ranking[1], shard_id);
    zone_moved.add_shard(ranking[1], shard_id);
  }
  return rankings;
}

}  // namespace stackbond
