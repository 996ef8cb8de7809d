#include "group/cells.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <vector>

#include "group/seed_bid.h"

namespace stackbond {
namespace {

// Consecutive identifiers often share a rack or run the gateways, and multiples of the golden ratio separate them most.
uint32_t get_ring_order(ServerId server_id) { return to_underlying(server_id) * 0x9e37'79b9U; }

// Divides `whole` among the keys of `weights`, in their order.
template <typename Key>
std::map<Key, Arc> divide_arc(const Arc& whole, const std::map<Key, double>& weights) {
  double total_weight = 0;
  for (const auto& [key, weight] : weights) total_weight += weight;
  std::map<Key, Arc> arcs;
  double start = whole.center - whole.length / 2;
  for (const auto& [key, weight] : weights) {
    const double length = whole.length * weight / total_weight;
    arcs[key] = {start + length / 2, length};
    start += length;
  }
  return arcs;
}

}  // namespace

std::map<ServerId, ServerPosition> compute_server_positions(
    const std::map<ServerId, const ledger::MemberRecord*>& members) {
  using RingKey = std::pair<std::string_view, std::optional<uint32_t>>;
  std::map<RingKey, std::map<std::pair<uint32_t, ServerId>, double>> rings;
  for (const auto& [server_id, record] : members) {
    const auto seed = SeedBid::parse(record->seed_bid()).value_or(SeedBid()).get_value();
    rings[{record->zone(), seed}][{get_ring_order(server_id), server_id}] = std::max(record->max_bundles(), 1U);
  }
  std::map<ServerId, ServerPosition> positions;
  uint32_t ring_index = 0;
  for (const auto& [ring_key, capacities] : rings) {
    for (const auto& [key, arc] : divide_arc({}, capacities))
      positions[key.second] = {arc, ring_index, static_cast<uint32_t>(capacities.size())};
    ++ring_index;
  }
  return positions;
}

std::map<ShardId, ShardPosition> compute_shard_positions(const std::map<ShardId, ledger::ShardRecord>& shards,
                                                         const std::map<GatewayId, ledger::GatewayRecord>& gateways) {
  uint32_t column_count = 0;
  for (const auto& [gateway_id, record] : gateways)
    column_count = std::gcd(column_count, std::max(record.thread_count(), 1U));
  const auto get_column_index = [&](ShardId shard_id) { return to_underlying(shard_id) % std::max(column_count, 1U); };
  // Each zone's ring serves the shards that are held there.
  const auto get_column_key = [&](ShardId shard_id, const ledger::ShardRecord& record) {
    const auto holder = gateways.find(static_cast<GatewayId>(record.holder_id()));
    return std::pair(get_column_index(shard_id),
                     holder == gateways.end() ? std::string_view() : std::string_view(holder->second.zone()));
  };
  using ThreadKey = std::pair<uint32_t, std::string_view>;
  const auto get_thread_key = [](const ledger::ShardRecord& record) {
    return ThreadKey(record.holder_id(), record.trunk_address());
  };
  std::map<uint32_t, double> column_weights;
  std::map<std::pair<uint32_t, std::string_view>, std::map<ThreadKey, double>> thread_weights;
  for (const auto& [shard_id, record] : shards) {
    ++column_weights[get_column_index(shard_id)];
    ++thread_weights[get_column_key(shard_id, record)][get_thread_key(record)];
  }
  const std::map<uint32_t, Arc> columns = divide_arc({}, column_weights);
  std::map<std::pair<uint32_t, std::string_view>, std::map<ThreadKey, Arc>> threads;
  for (const auto& [key, weights] : thread_weights) threads[key] = divide_arc(columns.at(key.first), weights);
  std::map<ShardId, ShardPosition> positions;
  for (const auto& [shard_id, record] : shards) {
    const uint32_t column_index = get_column_index(shard_id);
    positions[shard_id] = {column_index, columns.at(column_index),
                           threads.at(get_column_key(shard_id, record)).at(get_thread_key(record))};
  }
  return positions;
}

// A server belongs to each cell that covers a quarter of its arc, so neighbouring cells can even out their loads.
uint32_t get_cell_distance(const ServerPosition& server, const ShardPosition& shard) {
  if (!server.has_several_cells()) return 0;
  const double ring_size = server.ring_size;
  const Arc& arc = shard.column.length * ring_size < 2 * min_cell_size ? shard.column : shard.thread;
  const double radius = std::max(arc.length, (min_cell_size - 0.5) / ring_size) / 2 + server.arc.length / 4;
  const double gap = std::abs(std::remainder(server.arc.center - arc.center, 1.0)) - radius;
  return gap <= 0 ? 0 : static_cast<uint32_t>(std::ceil(gap * ring_size));
}

}  // namespace stackbond
