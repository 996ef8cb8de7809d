#include "provisioning/group_records.h"

#include "ledger/keys.h"

namespace stackbond {
namespace {

template <typename Id, typename Record>
void add_group_record(const KeyValue& entry, std::string_view prefix, std::map<Id, Record>& records) {
  const auto id = parse_key_id(entry.key);
  if (id && entry.key.starts_with(prefix)) records[static_cast<Id>(*id)] = parse_ledger_record<Record>(entry);
}

}  // namespace

GroupRecords::GroupRecords(LedgerClient& client) {
  for (const KeyValue& entry : client.read_prefix(std::string(group_prefix))) {
    add_group_record(entry, member_prefix, members);
    add_group_record(entry, gateway_prefix, gateways);
    add_group_record(entry, shard_prefix, shards);
    if (entry.key.starts_with(profile_prefix)) apply_profile_entry(entry, profiles);
    if (entry.key.starts_with(drained_gateway_prefix))
      drained_gateway_ids.insert(static_cast<GatewayId>(parse_key_id(entry.key).value_or(0)));
  }
}

const ledger::MemberRecord* GroupRecords::find_owner(const ledger::BundleRecord& record) const {
  const auto entry = members.find(static_cast<ServerId>(record.owner_id()));
  if (entry == members.end()) return nullptr;
  const ledger::MemberRecord& member = entry->second;
  return !member.is_evicted() && member.incarnation() == record.owner_incarnation() ? &member : nullptr;
}

std::vector<QueryTarget> GroupRecords::list_server_targets() const {
  std::vector<QueryTarget> targets;
  for (const auto& [id, member] : members) {
    if (!member.is_evicted()) targets.push_back({member.name(), member.control_address()});
  }
  return targets;
}

std::vector<QueryTarget> GroupRecords::list_gateway_targets() const {
  std::vector<QueryTarget> targets;
  for (const auto& [id, gateway] : gateways) targets.push_back({gateway.name(), gateway.trunk_address(), id});
  return targets;
}

const ledger::ShardRecord* GroupRecords::find_shard(const ledger::BundleRecord& record) const {
  const auto shard = shards.find(static_cast<ShardId>(record.gateway_id()));
  return shard != shards.end() ? &shard->second : nullptr;
}

std::optional<QueryTarget> GroupRecords::find_gateway_target(const ledger::BundleRecord& record) const {
  const ledger::ShardRecord* shard = find_shard(record);
  const auto gateway = gateways.find(static_cast<GatewayId>(shard == nullptr ? 0 : shard->holder_id()));
  if (gateway == gateways.end()) return std::nullopt;
  return QueryTarget{gateway->second.name(), gateway->second.trunk_address()};
}

}  // namespace stackbond
