#include "ctl/cli/group_view.h"

#include <fmt/core.h>

#include <future>

#include "ctl/cli/provisioning_commands.h"
#include "ledger/bundle_state.h"
#include "ledger/keys.h"

namespace stackbond::ctl {
namespace {

template <typename Id, typename Record>
void add_record(const KeyValue& entry, std::string_view prefix, std::map<Id, Record>& records) {
  const auto id = parse_key_id(entry.key);
  if (id && entry.key.starts_with(prefix)) records[static_cast<Id>(*id)] = parse_ledger_record<Record>(entry);
}

}  // namespace

void check_responder(const QueryTarget& target, const management::Response& response) {
  const uint32_t responder_id = response.gateway().gateway_id();
  if (target.gateway_id != GatewayId{} && responder_id != 0 && responder_id != to_underlying(target.gateway_id))
    throw std::runtime_error(fmt::format("the gateway with id {} has its address", responder_id));
}

std::vector<OptionalResponse> query_concurrently(
    const std::vector<QueryTarget>& targets,
    const std::function<management::Response(const SocketAddress&)>& query_address,
    std::vector<std::string>& warnings) {
  std::vector<std::future<management::Response>> futures;
  futures.reserve(targets.size());
  for (const QueryTarget& target : targets) {
    futures.push_back(std::async(std::launch::async, [&] { return query_address(parse_target_address(target)); }));
  }
  std::vector<OptionalResponse> responses(targets.size());
  for (size_t index = 0; index < targets.size(); ++index) {
    try {
      management::Response response = futures[index].get();
      check_responder(targets[index], response);
      responses[index] = std::move(response);
    } catch (const std::runtime_error& error) {
      warnings.push_back(fmt::format("{} is unreachable: {}", targets[index].name, error.what()));
    }
  }
  return responses;
}

GroupView::GroupView(LedgerClient& client) {
  for (const KeyValue& entry : client.read_prefix(std::string(group_prefix))) {
    add_record(entry, member_prefix, members);
    add_record(entry, gateway_prefix, gateways);
    add_record(entry, shard_prefix, shards);
    if (entry.key.starts_with(drained_gateway_prefix))
      drained_gateway_ids.insert(static_cast<GatewayId>(parse_key_id(entry.key).value_or(0)));
  }
}

const ledger::MemberRecord* GroupView::find_owner(const ledger::BundleRecord& record) const {
  const auto entry = members.find(static_cast<ServerId>(record.owner_id()));
  if (entry == members.end()) return nullptr;
  const ledger::MemberRecord& member = entry->second;
  return !member.is_evicted() && member.incarnation() == record.owner_incarnation() ? &member : nullptr;
}

std::string GroupView::get_bundle_state(const ledger::BundleRecord& record) const {
  const BundleState state = classify_bundle(record, find_owner(record) != nullptr);
  if (state == BundleState::active && unreachable_ids.contains(static_cast<ServerId>(record.owner_id())))
    return "unknown";
  return std::string(get_name(state));
}

void GroupView::mark_unreachable_servers(const Json& servers) {
  for (const Json& server : servers) {
    if (server["state"] == "unreachable") unreachable_ids.insert(server["id"].get<ServerId>());
  }
}

Json GroupView::get_server_name(uint32_t server_id) const {
  if (server_id == 0) return nullptr;
  const auto member = members.find(static_cast<ServerId>(server_id));
  return member != members.end() ? member->second.name() : std::to_string(server_id);
}

std::vector<QueryTarget> GroupView::list_server_targets() const {
  std::vector<QueryTarget> targets;
  for (const auto& [id, member] : members) {
    if (!member.is_evicted()) targets.push_back({member.name(), member.control_address()});
  }
  return targets;
}

std::vector<QueryTarget> GroupView::list_gateway_targets() const {
  std::vector<QueryTarget> targets;
  for (const auto& [id, gateway] : gateways) targets.push_back({gateway.name(), gateway.trunk_address(), id});
  return targets;
}

const ledger::ShardRecord* GroupView::find_shard(const ledger::BundleRecord& record) const {
  const auto shard = shards.find(static_cast<ShardId>(record.gateway_id()));
  return shard != shards.end() ? &shard->second : nullptr;
}

std::optional<QueryTarget> GroupView::find_gateway_target(const ledger::BundleRecord& record) const {
  const ledger::ShardRecord* shard = find_shard(record);
  const auto gateway = gateways.find(static_cast<GatewayId>(shard == nullptr ? 0 : shard->holder_id()));
  if (gateway == gateways.end()) return std::nullopt;
  return QueryTarget{gateway->second.name(), gateway->second.trunk_address()};
}

Json GroupView::describe_bundle(const Subscriber& subscriber) const {
  const ledger::MemberRecord* owner = find_owner(subscriber.record);
  Json json = describe_subscriber(subscriber);
  json["routed_prefixes"] = subscriber.record.routed_prefixes();
  json["state"] = get_bundle_state(subscriber.record);
  json["owner"] = owner != nullptr ? Json(owner->name()) : Json();
  json["epoch"] = subscriber.record.epoch();
  return json;
}

SocketAddress parse_target_address(const QueryTarget& target) {
  const std::optional<SocketAddress> address = SocketAddress::parse(target.address);
  if (!address) throw std::runtime_error(fmt::format(R"(invalid address "{}" in the ledger)", target.address));
  return *address;
}

std::vector<OptionalResponse> run_exchanges(const Context& context, const std::vector<QueryTarget>& targets,
                                            const Exchange& exchange, std::vector<std::string>& warnings) {
  const auto query_address = [&](const SocketAddress& address) {
    ManagementConnection connection(address, context.group_key, context.query_timeout);
    return exchange(connection);
  };
  return query_concurrently(targets, query_address, warnings);
}

Exchange make_exchange(management::Request request) {
  return [request = std::move(request)](ManagementConnection& connection) { return connection.send_request(request); };
}

std::vector<OptionalResponse> query_targets(const Context& context, const std::vector<QueryTarget>& targets,
                                            const std::vector<BundleId>& bundle_ids,
                                            std::vector<std::string>& warnings) {
  const auto query_address = [&](const SocketAddress& address) {
    return query_management(address, context.group_key, bundle_ids, context.query_timeout);
  };
  return query_concurrently(targets, query_address, warnings);
}

}  // namespace stackbond::ctl
