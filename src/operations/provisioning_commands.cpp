#include "operations/provisioning_commands.h"

#include <fmt/core.h>

namespace stackbond::ctl {
namespace {

Report make_key_report(const Key& private_key) {
  const std::string public_key = encode_key(KeyPair::from_private_key(private_key).public_key);
  return {{{"public_key", public_key}}, public_key + '\n'};
}

}  // namespace

Pool parse_pool(const std::string& ipv4_prefix, const std::string& ipv6_prefix, GatewayId gateway_id,
                uint32_t shard_count) {
  Pool pool{parse_prefix(ipv4_prefix), ipv6_prefix.empty() ? std::nullopt : std::optional(parse_prefix(ipv6_prefix)),
            gateway_id, shard_count};
  if (gateway_id == GatewayId{} && shard_count == 0) pool.shard_count = choose_shard_count(pool);
  return pool;
}

Json describe_subscriber(const Subscriber& subscriber) {
  const ledger::BundleRecord& record = subscriber.record;
  const bool is_bound = record.ipv4_address() != 0;
  IpPrefix ipv6_prefix{.length = 64};
  boost::endian::store_big_u64(ipv6_prefix.address.bytes.data(), record.ipv6_prefix());
  return {{"name", record.name()},
          {"id", to_underlying(subscriber.id)},
          {"address", is_bound ? Json(IpAddress::from_ipv4(record.ipv4_address()).to_string()) : Json()},
          {"ipv6_prefix", record.ipv6_prefix() != 0 ? Json(ipv6_prefix.to_string()) : Json()},
          {"shard_id", is_bound ? Json(record.gateway_id()) : Json()},
          {"gateway_id", is_bound ? Json(record.gateway_id()) : Json()}};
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

Report run_pool_remove(LedgerClient& client, const std::string& ipv4_prefix) {
  remove_pool(client, parse_prefix(ipv4_prefix));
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
                    {"capacity", capacity}});
  }
  return {{{"pools", rows}},
          format_table(rows, {"ipv4_prefix", "ipv6_prefix", "shards", "gateway_id", "bound", "capacity"})};
}

Report run_server_remove(LedgerClient& client, const std::string& name) {
  remove_server(client, name);
  return {{{"removed", name}}, fmt::format("removed {}\n", name)};
}

}  // namespace stackbond::ctl
