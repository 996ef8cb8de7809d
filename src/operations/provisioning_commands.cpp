#include "operations/provisioning_commands.h"

#include <fmt/ranges.h>

#include "ledger/keys.h"

namespace stackbond::ctl {
namespace {

Report make_key_report(const Key& private_key) {
  const std::string public_key = encode_key(KeyPair::from_private_key(private_key).public_key);
  return {{{"public_key", public_key}}, public_key + '\n'};
}

}  // namespace

Json describe_subscriber(const Subscriber& subscriber) {
  const ledger::BundleRecord& record = subscriber.record;
  const bool is_bound = record.ipv4_address() != 0;
  return {{"name", record.name()},
          {"id", to_underlying(subscriber.id)},
          {"address", is_bound ? Json(IpAddress::from_ipv4(record.ipv4_address()).to_string()) : Json()},
          {"ipv6_prefix", record.ipv6_prefix() != 0 ? Json(get_ipv6_prefix(record).to_string()) : Json()},
          {"shard_id", is_bound ? Json(record.gateway_id()) : Json()},
          {"gateway_id", is_bound ? Json(record.gateway_id()) : Json()}};
}

Json describe_profile(const SiteProfile& profile) {
  return {{"name", profile.name}, {"version", profile.version}, {"text", profile.text}};
}

Json describe_audit_record(const provisioning::AuditRecord& record) {
  const bool has_subscriber = record.subscriber_id() != 0;
  return {{"time", format_wall_time(to_wall_time(record.time()))},
          {"actor", record.actor()},
          {"action", record.action()},
          {"name", has_subscriber ? Json(record.subscriber_name()) : Json()},
          {"id", has_subscriber ? Json(record.subscriber_id()) : Json()},
          {"details", fmt::format("{}", fmt::join(record.details(), " "))}};
}

Report run_key_generate(const std::filesystem::path& path) {
  const Key key = SystemRandom().generate_array<sizeof(Key)>();
  write_key_file(path, key);
  return make_key_report(key);
}

Report run_key_public(const std::filesystem::path& path) { return make_key_report(read_key_file(path)); }

void warn_of_unknown_gateways(LedgerClient& client, const std::map<GatewayId, ledger::GatewayRecord>& gateways,
                              std::vector<std::string>& warnings) {
  // A new group gets its pools before its gateways start.
  if (gateways.empty()) return;
  for (const Pool& pool : read_pools(client)) {
    if (pool.gateway_id == GatewayId{} || gateways.contains(pool.gateway_id)) continue;
    warnings.push_back(fmt::format("no gateway has the id {}, so another gateway serves the pool {}",
                                   to_underlying(pool.gateway_id), pool.ipv4_prefix.to_string()));
  }
}

Report run_pool_add(Context& context, const Pool& pool) {
  add_pool(context.ledger, pool);
  Report report = run_pool_list(context.ledger);
  warn_of_unknown_gateways(context.ledger, context.ledger.list_gateways(), report.warnings);
  return report;
}

Report run_pool_change(LedgerClient& client, const std::string& selector, const PoolChange& change) {
  for (const Pool& pool : select_pools(client, selector)) change_pool(client, pool.ipv4_prefix, change);
  return run_pool_list(client);
}

Report run_pool_remove(LedgerClient& client, const std::string& selector) {
  const std::vector<Pool> pools = select_pools(client, selector);
  if (pools.size() > 1)
    throw std::runtime_error(fmt::format("{} pools are named {}: give the prefix of one", pools.size(), selector));
  remove_pool(client, pools.front().ipv4_prefix);
  return run_pool_list(client);
}

Report run_pool_list(LedgerClient& client) {
  Json rows = Json::array();
  for (const auto& [pool, bound_count, capacity] : list_pools(client)) {
    rows.push_back({{"ipv4_prefix", pool.ipv4_prefix.to_string()},
                    {"ipv6_prefix", pool.ipv6_prefix ? Json(pool.ipv6_prefix->to_string()) : Json()},
                    {"shards", std::max<uint32_t>(pool.shard_count, 1)},
                    {"gateway_id", pool.gateway_id != GatewayId{} ? Json(to_underlying(pool.gateway_id)) : Json()},
                    {"bound", bound_count},
                    {"capacity", capacity},
                    {"name", to_nullable(pool.settings.name)},
                    {"ipv6_length", pool.ipv6_prefix ? Json(pool.ipv6_length) : Json()},
                    {"state", pool.settings.is_disabled ? "disabled"
                              : pool.settings.is_manual ? "manual"
                                                        : "automatic"}});
  }
  return {{{"pools", rows}},
          format_table(rows, {"ipv4_prefix", "ipv6_prefix", "shards", "gateway_id", "bound", "capacity", "name",
                              "ipv6_length", "state"})};
}

Report run_server_remove(LedgerClient& client, const std::string& name) {
  remove_server(client, name);
  return {{{"removed", name}}, fmt::format("removed {}\n", name)};
}

}  // namespace stackbond::ctl
