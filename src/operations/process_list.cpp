#include "operations/process_list.h"

#include <fmt/core.h>

#include "gateway/gateway_counter.h"
#include "operations/path_health.h"
#include "operations/routing_health.h"
#include "wire/readiness.h"

namespace stackbond::ctl {
namespace {

// Returns `status` with every value replaced by null if there was no response.
Json mask_unknown_values(Json status, const OptionalResponse& response) {
  if (!response) std::fill(status.begin(), status.end(), nullptr);
  return status;
}

// Takes the first of `errors` if the process has not answered.
Json find_cause(const Json& row, std::optional<std::string_view> unreadiness_cause,
                std::span<const std::string>& errors) {
  if (row["state"] == "unreachable") return std::exchange(errors, errors.subspan(1)).front();
  if (row["state"] != "not_ready") return nullptr;
  return fmt::format("{} {}", format_value(row["name"]), unreadiness_cause.value_or("is not ready"));
}

const char* get_server_state(const ledger::MemberRecord& member, const OptionalResponse& response) {
  if (member.is_evicted()) return member.has_left() ? "stopped" : "evicted";
  if (!response) return "unreachable";
  const management::ServerStatus& status = response->server();
  if (status.is_draining() && !status.is_slow()) return status.bundle_count() > 0 ? "draining" : "drained";
  return status.is_ready() ? "ready" : "not_ready";
}

Json describe_server(ServerId id, const ledger::MemberRecord& member, const OptionalResponse& response,
                     std::span<const std::string>& errors) {
  const management::ServerStatus status = response ? response->server() : management::ServerStatus();
  Json json{{"name", member.name()},
            {"id", to_underlying(id)},
            {"state", get_server_state(member, response)},
            {"control_address", member.control_address()},
            // A reload changes these two at the server only.
            {"seed_bid", response ? status.seed_bid() : member.seed_bid()},
            {"max_bundles", response ? status.max_bundles() : member.max_bundles()}};
  json["cause"] = find_cause(json, find_unreadiness_cause(status), errors);
  json.update(mask_unknown_values({{"version", status.version()},
                                   {"bundles", status.bundle_count()},
                                   {"disconnected_bundles", status.silent_bundle_count()},
                                   {"colocated_bundles", status.colocated_bundle_count()},
                                   {"max_new_bundles", status.max_new_bundles()},
                                   {"utilization_percent", 100 * status.utilization()},
                                   {"is_overloaded", status.is_overloaded()},
                                   {"has_lossy_site", status.has_lossy_site()},
                                   {"channels", status.channel_count()},
                                   {"max_channels", status.max_channels()},
                                   {"has_quorum", status.has_quorum()},
                                   {"unreachable_shards", status.unreachable_shard_ids()},
                                   {"buffer_bytes", status.buffer_bytes()},
                                   {"peak_buffer_bytes", status.peak_buffer_bytes()},
                                   {"max_buffer_bytes", status.max_buffer_bytes()},
                                   {"routing", describe_routing(status.routing())},
                                   {"counters", to_sorted_json(status.counters())},
                                   {"dropped_datagrams", to_sorted_json(status.dropped_datagrams())},
                                   {"refusals", to_sorted_json(status.refusals())}},
                                  response));
  return json;
}

const char* get_gateway_state(const OptionalResponse& response) {
  if (!response) return "unreachable";
  const management::GatewayStatus& status = response->gateway();
  if (status.is_draining() && !status.is_slow()) return status.is_drained() ? "drained" : "draining";
  return find_unreadiness_cause(status) ? "not_ready" : "ready";
}

Json describe_gateway(GatewayId id, const GroupView& group, const OptionalResponse& response,
                      std::span<const std::string>& errors) {
  const management::GatewayStatus status = response ? response->gateway() : management::GatewayStatus();
  Json shard_ids = Json::array();
  Json same_host_shard_ids = Json::array();
  Json cut_off_shard_ids = Json::array();
  Json ipv4_only_shard_ids = Json::array();
  for (const management::ShardStatus& shard : status.shards()) {
    shard_ids.push_back(shard.shard_id());
    if (shard.is_standby_on_same_host()) same_host_shard_ids.push_back(shard.shard_id());
    if (shard.is_core_path_down()) cut_off_shard_ids.push_back(shard.shard_id());
    if (shard.lacks_ipv6()) ipv4_only_shard_ids.push_back(shard.shard_id());
  }
  Json standby_shard_ids = Json::array();
  for (const auto& [shard_id, shard] : group.shards) {
    if (shard.standby_id() == to_underlying(id)) standby_shard_ids.push_back(to_underlying(shard_id));
  }
  const ledger::GatewayRecord& gateway = group.gateways.at(id);
  Json json{{"name", gateway.name()},
            {"id", to_underlying(id)},
            {"state", get_gateway_state(response)},
            {"is_in_maintenance", group.drained_gateway_ids.contains(id)},
            {"trunk_address", gateway.trunk_address()}};
  json["cause"] = find_cause(json, find_unreadiness_cause(status), errors);
  json.update(mask_unknown_values({{"version", status.version()},
                                   {"shards", std::move(shard_ids)},
                                   {"standby_for", std::move(standby_shard_ids)},
                                   {"shards_with_standby_on_same_host", std::move(same_host_shard_ids)},
                                   {"shards_without_core_path", std::move(cut_off_shard_ids)},
                                   {"shards_without_ipv6", std::move(ipv4_only_shard_ids)},
                                   {"core_paths", describe_core_paths(status)},
                                   {"utilization_percent", 100 * status.busy_share()},
                                   {"is_overloaded", status.is_overloaded()},
                                   {"trunks", status.trunk_count()},
                                   {"reaches_servers", !status.lacks_trunks()},
                                   {"bundles", status.bundle_count()},
                                   {"routing", describe_routing(status.routing())},
                                   {"counters", to_sorted_json(status.counters())}},
                                  response));
  return json;
}

}  // namespace

Json describe_servers(const GroupView& group, const std::vector<OptionalResponse>& responses,
                      std::span<const std::string> errors) {
  auto response = responses.begin();
  Json rows = Json::array();
  for (const auto& [id, member] : group.members) {
    rows.push_back(describe_server(id, member, member.is_evicted() ? std::nullopt : *response++, errors));
  }
  return rows;
}

Json describe_gateways(const GroupView& group, const std::vector<OptionalResponse>& responses,
                       std::span<const std::string> errors) {
  Json rows = Json::array();
  for (const auto& [id, gateway] : group.gateways)
    rows.push_back(describe_gateway(id, group, responses[rows.size()], errors));
  return rows;
}

Json count_gateway_drops(const Json& counters) {
  const auto get_count = [&](GatewayCounter counter) {
    return counters.value(std::string(get_name(counter)), uint64_t{0});
  };
  return {{"flood", get_count(GatewayCounter::flood_dropped_packets)},
          {"unassigned_address", get_count(GatewayCounter::unknown_destination_packets)},
          {"overload",
           get_count(GatewayCounter::core_port_dropped_packets) + get_count(GatewayCounter::trunk_dropped_packets)},
          {"private_destination", get_count(GatewayCounter::private_destination_packets)}};
}

}  // namespace stackbond::ctl
