#include "server/trunk_routes.h"

#include "group/directory.h"

namespace stackbond {
namespace {

std::vector<SocketAddress> list_successor_addresses(const Directory& directory, ShardId shard_id, bool is_searched) {
  const auto& gateways = directory.get_gateway_threads();
  const auto [begin, end] = is_searched ? std::pair(gateways.begin(), gateways.end())
                                        : gateways.equal_range(directory.get_standby_id(shard_id));
  std::vector<SocketAddress> addresses;
  for (auto entry = begin; entry != end; ++entry)
    addresses.push_back(entry->second[get_thread_index(shard_id, entry->second.size())]);
  return addresses;
}

}  // namespace

std::vector<TrunkRoutes> plan_trunk_routes(const Directory& directory, ServerId self_id, uint16_t worker_count,
                                           const std::set<ShardId>& searched_ids) {
  const bool is_full_mesh = directory.has_full_mesh();
  const auto is_monitor = [&](uint32_t column_index, uint16_t worker_index) {
    return is_full_mesh || (column_index % worker_count == worker_index &&
                            std::ranges::binary_search(directory.get_monitor_ids(column_index), self_id));
  };
  std::vector<TrunkRoutes> routes(worker_count, {.is_full_mesh = is_full_mesh});
  bool has_permanent_shard = false;
  for (const auto& [shard_id, address] : directory.get_shard_addresses()) {
    TrunkRoutes::Shard shard{address, list_successor_addresses(directory, shard_id, searched_ids.contains(shard_id))};
    const bool is_in_cell = directory.is_in_cell(self_id, shard_id);
    for (uint16_t index = 0; index < worker_count; ++index) {
      shard.is_permanent =
          is_in_cell || is_monitor(directory.get_shard_locations(shard_id).position.column_index, index);
      has_permanent_shard = has_permanent_shard || shard.is_permanent;
      routes[index].shards[shard_id] = shard;
    }
  }
  // One trunk shows whether the server reaches gateways at all.
  if (auto& shards = routes.front().shards; !has_permanent_shard && !shards.empty())
    std::next(shards.begin(), to_underlying(self_id) % std::ssize(shards))->second.is_permanent = true;
  for (const auto& [gateway_id, threads] : directory.get_gateway_threads()) {
    for (uint32_t thread_index = 0; thread_index < threads.size(); ++thread_index) {
      for (uint16_t index = 0; index < worker_count; ++index) {
        if (is_monitor(thread_index % directory.get_column_count(), index))
          routes[index].monitored_addresses.insert(threads[thread_index]);
      }
    }
  }
  return routes;
}

}  // namespace stackbond
