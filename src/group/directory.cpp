#include "group/directory.h"

#include <spdlog/spdlog.h>

#include "group/admission_limits.h"
#include "group/seed_bid.h"
#include "ledger/keys.h"

namespace stackbond {

Directory::Directory(ControlContext& context) : self_id_(context.self_id) {
  context.start_watch(std::string(group_prefix), [this](const WatchUpdate& update) { handle_update(update); });
  context.start_watch(std::string(pool_prefix),
                      [this](const WatchUpdate& update) { settings_.apply_update(pool_prefix, update); });
}

const Member* Directory::find_member(ServerId server_id) const {
  const auto entry = members_.find(server_id);
  return entry == members_.end() ? nullptr : &entry->second;
}

Revision Directory::get_member_revision(ServerId server_id) const {
  const Member* member = find_member(server_id);
  return member == nullptr ? 0 : member->revision;
}

bool Directory::is_active(ServerId server_id, Incarnation incarnation) const {
  const Member* member = find_member(server_id);
  return member != nullptr && member->is_active() && member->get_incarnation() == incarnation;
}

bool Directory::has_active_owner(const ledger::BundleRecord& record) const {
  return is_active(ServerId(record.owner_id()), Incarnation{record.owner_incarnation()});
}

bool Directory::is_orphan(const ledger::BundleRecord& record) const {
  if (record.is_removed()) return false;
  return record.owner_id() == 0 ? record.is_resigned() : !has_active_owner(record);
}

void Directory::handle_update(const WatchUpdate& update) {
  if (update.is_snapshot) {
    members_.clear();
    drained_ids_.clear();
    rebalance_ = {};
    outage_policy_.reset();
    shard_addresses_.clear();
    shard_records_.clear();
    gateway_records_.clear();
  }
  settings_.apply_update(group_prefix, update);
  apply_profiles(update);
  for (const KeyValue& entry : update.entries) {
    highest_revision_ = std::max(highest_revision_, entry.revision);
    apply_maintenance(entry);
    const auto id = parse_key_id(entry.key);
    if (id && entry.key.starts_with(member_prefix)) apply_member(ServerId(*id), entry);
    if (id && entry.key.starts_with(shard_prefix)) apply_shard(ShardId(*id), entry);
    if (id && entry.key.starts_with(gateway_prefix) &&
        (entry.revision == 0 || !gateway_records_[GatewayId(*id)].ParseFromString(entry.value))) {
      gateway_records_.erase(GatewayId(*id));
    }
  }
  const auto has_changed = [&](std::string_view prefix) {
    return update.is_snapshot ||
           std::ranges::any_of(update.entries, [&](const KeyValue& entry) { return entry.key.starts_with(prefix); });
  };
  if (has_changed(gateway_prefix)) update_gateway_threads();
  if (has_changed(member_prefix)) update_server_positions();
  if (has_changed(gateway_prefix) || has_changed(shard_prefix))
    shard_locations_ = locate_shards(shard_records_, gateway_records_);
  cell_ids_.clear();
  active_ids_.clear();
  std::vector<ZoneShare> bidders;
  for (const auto& [server_id, member] : members_) {
    if (member.is_active()) active_ids_.push_back(server_id);
    if (member.seed) bidders.emplace_back(member.location.zone, 1);
  }
  bidder_count_ = bidders.size();
  largest_loss_count_ = find_largest_loss(bidders);
  is_loaded_ = true;
  has_changed_ = true;
}

void Directory::update_gateway_threads() {
  gateway_threads_.clear();
  monitor_ids_.clear();
  std::vector<uint32_t> thread_counts;
  for (const auto& [gateway_id, record] : gateway_records_) {
    thread_counts.push_back(record.thread_count());
    const std::optional<SocketAddress> address = SocketAddress::parse(record.trunk_address());
    const uint32_t thread_count = address ? std::clamp(record.thread_count(), 1U, max_gateway_thread_count) : 0;
    for (uint32_t index = 0; index < thread_count; ++index)
      gateway_threads_[gateway_id].push_back(get_thread_address(*address, index));
  }
  column_count_ = count_columns(thread_counts);
}

void Directory::update_server_positions() {
  monitor_ids_.clear();
  std::map<ServerId, const ledger::MemberRecord*> records;
  for (const auto& [server_id, member] : members_) records[server_id] = &member.record;
  for (const auto& [server_id, position] : compute_server_positions(records))
    members_.at(server_id).position = position;
}

GatewayId Directory::get_standby_id(ShardId shard_id) const {
  const auto entry = shard_records_.find(shard_id);
  return entry == shard_records_.end() ? GatewayId{} : static_cast<GatewayId>(entry->second.standby_id());
}

bool Directory::is_in_cell(ServerId server_id, ShardId shard_id) const {
  const Member* member = find_member(server_id);
  const ShardLocations& shard = get_shard_locations(shard_id);
  return member != nullptr && member->seed && member->location.zone == shard.holder.zone &&
         get_cell_distance(member->position, shard.position) == 0;
}

const std::vector<ServerId>& Directory::get_cell_ids(ShardId shard_id) const {
  const auto [entry, is_new] = cell_ids_.try_emplace(shard_id);
  if (is_new) {
    std::ranges::copy_if(active_ids_, std::back_inserter(entry->second),
                         [&](ServerId server_id) { return is_in_cell(server_id, shard_id); });
  }
  return entry->second;
}

const std::vector<ServerId>& Directory::get_monitor_ids(uint32_t column_index) const {
  const auto [entry, is_new] = monitor_ids_.try_emplace(column_index);
  if (!is_new) return entry->second;
  std::map<ServerId, std::string> zones;
  for (const auto& [server_id, member] : members_) {
    if (member.is_active() || server_id == self_id_) zones[server_id] = member.location.zone;
  }
  return entry->second = select_monitors(zones, column_index, column_count_);
}

const ShardLocations& Directory::get_shard_locations(ShardId shard_id) const {
  return find_shard_locations(shard_locations_, shard_id);
}

void Directory::apply_profiles(const WatchUpdate& update) {
  const auto is_profile = [](const KeyValue& entry) { return entry.key.starts_with(profile_prefix); };
  if (!update.is_snapshot && std::ranges::none_of(update.entries, is_profile)) return;
  auto profiles = std::make_shared<ProfileTable>(update.is_snapshot ? ProfileTable() : *profiles_);
  for (const KeyValue& entry : update.entries) {
    if (is_profile(entry)) apply_profile_entry(entry, *profiles);
  }
  profiles_ = std::move(profiles);
}

void Directory::apply_maintenance(const KeyValue& entry) {
  if (entry.key == rebalance_key) {
    rebalance_.revision = entry.revision;
    if (!rebalance_.record.ParseFromString(entry.value)) rebalance_.record.Clear();
  } else if (entry.key == outage_policy_key) {
    ledger::OutagePolicyRecord record;
    outage_policy_ = {record.ParseFromString(entry.value) ? record.fallback_delay_s() : 0};
  } else if (const auto id = parse_key_id(entry.key); id && entry.key.starts_with(drained_server_prefix)) {
    drained_ids_.erase(ServerId(*id));
    if (entry.revision != 0) drained_ids_.insert(ServerId(*id));
  }
}

void Directory::apply_member(ServerId server_id, const KeyValue& entry) {
  members_.erase(server_id);
  if (entry.revision == 0) return;
  ledger::MemberRecord record;
  const bool is_parsed = record.ParseFromString(entry.value);
  const auto control_address = SocketAddress::parse(record.control_address());
  const auto tunnel_address = SocketAddress::parse(record.tunnel_address());
  if (!is_parsed || !control_address || !tunnel_address || record.worker_count() == 0) {
    spdlog::error("ignoring a malformed member record key={}", entry.key);
    return;
  }
  const auto seed = SeedBid::parse(record.seed_bid()).value_or(SeedBid()).get_value();
  Location location = get_location(record);
  members_[server_id] = {std::move(record), entry.revision, *control_address,
                         *tunnel_address,   seed,           std::move(location)};
}

void Directory::apply_shard(ShardId shard_id, const KeyValue& entry) {
  shard_addresses_.erase(shard_id);
  shard_records_.erase(shard_id);
  if (entry.revision == 0) return;
  ledger::ShardRecord record;
  const auto address =
      record.ParseFromString(entry.value) ? SocketAddress::parse(record.trunk_address()) : std::nullopt;
  if (!address) {
    spdlog::error("ignoring a malformed shard record key={}", entry.key);
    return;
  }
  shard_addresses_[shard_id] = *address;
  shard_records_[shard_id] = std::move(record);
}

}  // namespace stackbond
