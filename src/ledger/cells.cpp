#include "ledger/cells.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string_view>
#include <vector>

namespace stackbond {
namespace {

using RingOrder = std::pair<uint32_t, ServerId>;

// Consecutive identifiers often share a rack or run the gateways, and multiples of the golden ratio separate them most.
RingOrder get_ring_order(ServerId server_id) { return {to_underlying(server_id) * 0x9e37'79b9U, server_id}; }

double measure_ring_distance(double first, double second) { return std::abs(std::remainder(first - second, 1.0)); }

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

std::vector<ServerId> select_nearest_servers(const std::map<ServerId, std::string>& zones, double center,
                                             size_t max_count) {
  std::map<std::string_view, std::map<RingOrder, double>> rings;
  for (const auto& [server_id, zone] : zones) rings[zone][get_ring_order(server_id)] = 1;
  std::vector<std::pair<double, ServerId>> distances;
  for (const auto& [zone, weights] : rings) {
    for (const auto& [order, arc] : divide_arc({}, weights))
      distances.emplace_back(measure_ring_distance(arc.center, center), order.second);
  }
  std::ranges::sort(distances);
  distances.resize(std::min(distances.size(), max_count));
  std::vector<ServerId> server_ids;
  for (const auto& [distance, server_id] : distances) server_ids.push_back(server_id);
  std::ranges::sort(server_ids);
  return server_ids;
}

// The quarter keeps the two servers of a zone that are on either side from having the same distance.
double get_column_center(uint32_t column_index, uint32_t column_count, size_t server_count) {
  return (column_index + 0.5) / column_count + 0.25 / static_cast<double>(server_count + 1);
}

}  // namespace

uint32_t count_columns(const std::vector<uint32_t>& thread_counts) {
  uint32_t count = 0;
  for (const uint32_t thread_count : thread_counts) count = std::gcd(count, std::max(thread_count, 1U));
  return std::max(count, 1U);
}

std::map<ServerId, ServerPosition> compute_server_positions(
    const std::map<ServerId, const ledger::MemberRecord*>& members) {
  using RingKey = std::pair<std::string_view, std::string_view>;
  std::map<RingKey, std::map<RingOrder, double>> rings;
  for (const auto& [server_id, record] : members) {
    rings[{record->zone(), record->seed_bid()}][get_ring_order(server_id)] = std::max(record->max_bundles(), 1U);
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
  std::vector<uint32_t> thread_counts;
  for (const auto& [gateway_id, record] : gateways) thread_counts.push_back(record.thread_count());
  const uint32_t column_count = count_columns(thread_counts);
  const auto get_column_index = [&](ShardId shard_id) { return to_underlying(shard_id) % column_count; };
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
  const double gap = measure_ring_distance(server.arc.center, arc.center) - radius;
  return gap <= 0 ? 0 : static_cast<uint32_t>(std::ceil(gap * ring_size));
}

// The monitors are near the column's cells, whose trunks exist anyway.
std::vector<ServerId> select_monitors(const std::map<ServerId, std::string>& zones, uint32_t column_index,
                                      uint32_t column_count) {
  return select_nearest_servers(zones, get_column_center(column_index, column_count, zones.size()), max_monitor_count);
}

// The witnesses are half a column away, so that few servers of a large group have both tasks.
std::vector<ServerId> select_witnesses(const std::map<ServerId, std::string>& zones, uint32_t column_index,
                                       uint32_t column_count) {
  const double center = get_column_center(column_index, column_count, zones.size()) + 0.5 / column_count;
  return select_nearest_servers(zones, center, max_witness_count);
}

}  // namespace stackbond
