#include "gateway/shard/shard_directory.h"

#include <spdlog/spdlog.h>

#include "ledger/cells.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

GatewayDescription parse_gateway_description(const std::string& value) {
  ledger::GatewayRecord record;
  if (!record.ParseFromString(value)) return {};
  const SocketAddress trunk_address = SocketAddress::parse(record.trunk_address()).value_or(SocketAddress());
  return {record.host().empty() ? trunk_address.address.to_string() : record.host(),
          std::max(record.thread_count(), 1U), record.zone()};
}

}  // namespace

ShardDirectory::ShardDirectory(Store& store, GatewayId self_id, uint32_t thread_index, uint32_t thread_count)
    : self_id_(self_id), thread_index_(thread_index), thread_count_(thread_count) {
  store.start_watch(std::string(group_prefix), [this](const WatchUpdate& update) { apply_group_update(update); });
  store.start_watch(std::string(pool_prefix), [this](const WatchUpdate& update) { apply_pool_update(update); });
}

void ShardDirectory::apply_group_update(const WatchUpdate& update) {
  const std::map<GatewayId, GatewayDescription> previous_gateways = gateways_;
  const size_t previous_shard_count = shards_.size();
  if (update.is_snapshot) {
    gateways_.clear();
    servers_.clear();
    member_revisions_.clear();
    highest_revision_ = 0;
    is_drained_ = false;
  }
  for (const KeyValue& entry : update.entries) {
    highest_revision_ = std::max(highest_revision_, entry.revision);
    if (entry.key == make_drain_key(self_id_)) is_drained_ = entry.revision != 0;
    const auto id = static_cast<uint16_t>(parse_key_id(entry.key).value_or(0));
    if (id == 0) continue;
    if (entry.key.starts_with(shard_prefix) && entry.revision != 0) apply_shard(ShardId{id}, entry);
    if (entry.key.starts_with(member_prefix)) apply_member(static_cast<ServerId>(id), entry);
    if (!entry.key.starts_with(gateway_prefix)) continue;
    gateways_.erase(GatewayId{id});
    if (entry.revision != 0) gateways_[GatewayId{id}] = parse_gateway_description(entry.value);
  }
  settings_.apply_update(group_prefix, update);
  has_group_ = true;
  const auto is_member = [](const KeyValue& entry) { return entry.key.starts_with(member_prefix); };
  if (update.is_snapshot || gateways_ != previous_gateways || std::ranges::any_of(update.entries, is_member))
    select_witness_ids();
  update_witness_addresses();
  if (gateways_ != previous_gateways || shards_.size() != previous_shard_count) update_placement();
}

void ShardDirectory::apply_member(ServerId server_id, const KeyValue& entry) {
  member_revisions_[server_id] = entry.revision;
  servers_.erase(server_id);
  ledger::MemberRecord record;
  if (!record.ParseFromString(entry.value) || record.has_left()) return;
  const std::optional<SocketAddress> address = SocketAddress::parse(record.control_address());
  if (address) servers_[server_id] = {*address, record.zone(), record.is_evicted(), record.worker_count() > 0};
}

void ShardDirectory::apply_shard(ShardId shard_id, const KeyValue& entry) {
  shards_[shard_id].record = entry;
  ledger::ShardRecord record;
  if (get_thread_index(shard_id, thread_count_) != thread_index_ || !record.ParseFromString(entry.value)) return;
  std::set<ServerId>& server_ids = recorded_witness_ids_[shard_id] = {};
  for (const uint32_t id : record.witness_ids()) server_ids.insert(static_cast<ServerId>(id));
  for (const ledger::ShardLease& lease : record.earlier_leases()) {
    for (const uint32_t id : lease.witness_ids()) server_ids.insert(static_cast<ServerId>(id));
  }
}

void ShardDirectory::select_witness_ids() {
  std::vector<uint32_t> thread_counts{thread_count_};
  for (const auto& [gateway_id, gateway] : gateways_) thread_counts.push_back(gateway.thread_count);
  const uint32_t column_count = count_columns(thread_counts);
  std::map<ServerId, std::string> zones;
  for (const auto& [server_id, server] : servers_) zones[server_id] = server.zone;
  member_witness_ids_ = witness_ids_ = select_witnesses(zones, thread_index_ % column_count, column_count);
  std::erase_if(member_witness_ids_, [this](ServerId id) { return servers_.at(id).is_evicted; });
}

void ShardDirectory::update_witness_addresses() {
  witness_addresses_.clear();
  const auto add_witness = [this](ServerId id) {
    if (const auto server = servers_.find(id); server != servers_.end())
      witness_addresses_[id] = server->second.control_address;
  };
  std::ranges::for_each(witness_ids_, add_witness);
  for (const auto& [shard_id, server_ids] : recorded_witness_ids_) std::ranges::for_each(server_ids, add_witness);
}

void ShardDirectory::apply_pool_update(const WatchUpdate& update) {
  for (const KeyValue& entry : update.entries) {
    ledger::PoolRecord pool;
    if (pool.ParseFromString(entry.value) && (pool.is_removed() || !list_pool_blocks(pool).empty())) {
      pools_[parse_key_id(entry.key).value_or(0)] = std::move(pool);
    } else {
      spdlog::error("ignoring a malformed pool record: key={}", entry.key);
    }
  }
  settings_.apply_update(pool_prefix, update);
  has_pools_ = true;
  update_placement();
}

void ShardDirectory::update_placement() {
  std::map<ShardId, GatewayId> home_ids;
  for (auto& [shard_id, shard] : shards_) {
    shard.blocks.clear();
    home_ids[shard_id] = {};
  }
  for (const auto& [index, pool] : pools_) {
    for (const PoolBlock& block : list_pool_blocks(pool)) {
      shards_[block.shard_id].blocks.push_back(block);
      GatewayId& home_id = home_ids[block.shard_id];
      if (pool.gateway_id() != 0) home_id = static_cast<GatewayId>(pool.gateway_id());
    }
  }
  for (auto& [shard_id, ranking] : rank_gateways(home_ids, gateways_)) {
    shards_[shard_id].home_id = home_ids[shard_id];
    shards_[shard_id].ranking = std::move(ranking);
  }
  ++version_;
}

bool ShardDirectory::has_membership_ended(ServerId server_id, Revision revision) const {
  const auto entry = member_revisions_.find(server_id);
  return revision <= highest_revision_ && revision != (entry == member_revisions_.end() ? 0 : entry->second);
}

bool ShardDirectory::share_host(GatewayId first_id, GatewayId second_id) const {
  return is_registered(first_id) && is_registered(second_id) &&
         gateways_.at(first_id).host == gateways_.at(second_id).host;
}

size_t ShardDirectory::get_rank(ShardId shard_id, GatewayId gateway_id) const {
  const GatewayRanking& ranking = shards_.at(shard_id).ranking;
  return static_cast<size_t>(std::ranges::find(ranking, gateway_id) - ranking.begin());
}

size_t ShardDirectory::get_standby_rank(ShardId shard_id, GatewayId holder_id, GatewayId gateway_id) const {
  const GatewayRanking& ranking = shards_.at(shard_id).ranking;
  if (!is_registered(gateway_id)) return ranking.size();
  const auto get_order = [&](size_t rank) {
    const int proximity =
        is_registered(holder_id) ? get_proximity(gateways_.at(holder_id), gateways_.at(ranking[rank])) : 0;
    return std::pair(proximity, rank);
  };
  const std::pair own_order = get_order(get_rank(shard_id, gateway_id));
  size_t better_count = 0;
  for (size_t rank = 0; rank < ranking.size(); ++rank) {
    if (ranking[rank] != holder_id && get_order(rank) < own_order) ++better_count;
  }
  return better_count;
}

}  // namespace stackbond
