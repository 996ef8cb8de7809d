#include "group/owner_placement.h"

namespace stackbond {
namespace {

Location make_location(const std::string& host, const std::string& socket_address, const std::string& zone) {
  const std::optional<SocketAddress> parsed = SocketAddress::parse(socket_address);
  if (!parsed) return {host, std::nullopt, zone};
  return {host.empty() ? parsed->address.to_string() : host, parsed->address, zone};
}

}  // namespace

Location get_location(const ledger::MemberRecord& record) {
  return make_location(record.host(), record.control_address(), record.zone());
}

Location get_location(const ledger::GatewayRecord& record) {
  return make_location(record.host(), record.trunk_address(), record.zone());
}

bool is_same_host(const Location& first, const Location& second) {
  return (!first.host.empty() && first.host == second.host) || (first.address && first.address == second.address);
}

std::map<ShardId, ShardLocations> locate_shards(const std::map<ShardId, ledger::ShardRecord>& shards,
                                                const std::map<GatewayId, ledger::GatewayRecord>& gateways) {
  std::map<uint32_t, Location> gateway_locations;
  for (const auto& [gateway_id, record] : gateways) gateway_locations[to_underlying(gateway_id)] = get_location(record);
  std::map<ShardId, ShardLocations> locations;
  for (const auto& [shard_id, position] : compute_shard_positions(shards, gateways)) {
    const ledger::ShardRecord& record = shards.at(shard_id);
    locations[shard_id] = {gateway_locations[record.holder_id()], gateway_locations[record.standby_id()], position};
  }
  return locations;
}

const ShardLocations& find_shard_locations(const std::map<ShardId, ShardLocations>& shards, ShardId shard_id) {
  static const ShardLocations unknown_locations;
  const auto entry = shards.find(shard_id);
  return entry == shards.end() ? unknown_locations : entry->second;
}

Separation get_separation(const Location& owner, const ShardLocations& shard) {
  if (is_same_host(owner, shard.holder)) return Separation::holder_host;
  return is_same_host(owner, shard.standby) ? Separation::standby_host : Separation::other_host;
}

OwnerRank rank_owner(const OwnerCandidate& candidate, const ShardLocations& shard) {
  const Separation separation = get_separation(candidate.location, shard);
  return {.is_undemoted = !candidate.is_demoted,
          .is_proven = candidate.is_proven,
          .seed = candidate.seed,
          .avoids_holder = separation != Separation::holder_host,
          .has_spare_resources = !candidate.is_busy,
          .shares_holder_zone = candidate.location.zone == shard.holder.zone,
          .avoids_standby = separation == Separation::other_host,
          .cell_proximity = -int64_t{candidate.cell_distance},
          .headroom = candidate.headroom};
}

}  // namespace stackbond
