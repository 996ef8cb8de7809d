#include "ctl/cli/provisioning_commands.h"

#include <fmt/core.h>

namespace stackbond::ctl {
namespace {

Report make_key_report(const Key& private_key) {
  const std::string public_key = encode_key(KeyPair::from_private_key(private_key).public_key);
  return {{{"public_key", public_key}}, public_key + '\n'};
}

}  // namespace

Pool parse_pool(const std::string& ipv4_prefix, const std::string& ipv6_prefix, GatewayId gateway_id) {
  return {parse_prefix(ipv4_prefix), ipv6_prefix.empty() ? std::nullopt : std::optional(parse_prefix(ipv6_prefix)),
          gateway_id};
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
          {"gateway_id", is_bound ? Json(record.gateway_id()) : Json()}};
}

Report run_key_generate(const std::filesystem::path& path) {
  const Key key = SystemRandom().generate_array<sizeof(Key)>();
  write_key_file(path, key);
  return make_key_report(key);
}

Report run_key_public(const std::filesystem::path& path) { return make_key_report(read_key_file(path)); }

Report run_pool_add(LedgerClient& client, const Pool& pool) {
  add_pool(client, pool);
  return run_pool_list(client);
}

Report run_pool_list(LedgerClient& client) {
  Json rows = Json::array();
  for (const auto& [pool, bound_count, capacity] : list_pools(client)) {
    rows.push_back({{"ipv4_prefix", pool.ipv4_prefix.to_string()},
                    {"ipv6_prefix", pool.ipv6_prefix ? Json(pool.ipv6_prefix->to_string()) : Json()},
                    {"gateway_id", to_underlying(pool.gateway_id)},
                    {"bound", bound_count},
                    {"capacity", capacity}});
  }
  return {{{"pools", rows}}, format_table(rows, {"ipv4_prefix", "ipv6_prefix", "gateway_id", "bound", "capacity"})};
}

Report run_server_remove(LedgerClient& client, const std::string& name) {
  remove_server(client, name);
  return {{{"removed", name}}, fmt::format("removed {}\n", name)};
}

}  // namespace stackbond::ctl
