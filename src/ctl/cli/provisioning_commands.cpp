#include "ctl/cli/provisioning_commands.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <fstream>

#include "crypto/primitives.h"

namespace stackbond::ctl {
namespace {

IpPrefix parse_prefix(const std::string& text) {
  const std::optional<IpPrefix> prefix = IpPrefix::parse(text);
  if (!prefix)
    throw std::invalid_argument(fmt::format(R"(invalid prefix "{}": expected ADDRESS/LENGTH)", absl::CHexEscape(text)));
  return *prefix;
}

Report make_key_report(const Key& private_key) {
  const std::string public_key = encode_key(KeyPair::from_private_key(private_key).public_key);
  return {{{"public_key", public_key}}, public_key + '\n'};
}

Report make_subscriber_report(const std::vector<Subscriber>& subscribers) {
  Json rows = Json::array();
  for (const Subscriber& subscriber : subscribers) {
    Json& row = rows.emplace_back(describe_subscriber(subscriber));
    row["public_key"] = absl::Base64Escape(subscriber.record.public_key());
    row["removed"] = subscriber.record.is_removed();
  }
  std::string text = format_table(rows, {"name", "id", "address", "ipv6_prefix", "gateway_id", "removed"});
  return {{{"subscribers", std::move(rows)}}, std::move(text)};
}

}  // namespace

Pool parse_pool(const std::string& ipv4_prefix, const std::string& ipv6_prefix, GatewayId gateway_id) {
  return {parse_prefix(ipv4_prefix), ipv6_prefix.empty() ? std::nullopt : std::optional(parse_prefix(ipv6_prefix)),
          gateway_id};
}

NewSubscriber parse_subscriber(const std::string& name, const std::string& public_key) {
  validate_subscriber_name(name);
  const std::optional<Key> key = decode_key(public_key);
  if (!key || !compute_shared_secret(Key{}, *key)) {
    throw std::invalid_argument(
        fmt::format("invalid public key of subscriber {}: expected an X25519 key in base64", name));
  }
  return {name, *key};
}

std::vector<NewSubscriber> read_subscriber_file(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::vector<NewSubscriber> subscribers;
  std::string line;
  for (size_t line_number = 1; std::getline(file, line); ++line_number) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" \t\r"), absl::SkipEmpty());
    if (fields.empty() || fields.front().starts_with('#')) continue;
    try {
      if (fields.size() != 2) throw std::invalid_argument("expected NAME PUBLIC_KEY");
      subscribers.push_back(parse_subscriber(fields[0], fields[1]));
    } catch (const std::invalid_argument& error) {
      throw std::invalid_argument(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
  }
  if (!file.eof()) throw std::invalid_argument(fmt::format("cannot read {}", path.string()));
  return subscribers;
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

Report run_subscriber_add(LedgerClient& client, const std::vector<NewSubscriber>& subscribers) {
  const std::vector<Subscriber> added = add_subscribers(client, subscribers);
  Report report = make_subscriber_report(added);
  const auto unbound_count =
      std::ranges::count_if(added, [](const Subscriber& subscriber) { return subscriber.record.ipv4_address() == 0; });
  if (unbound_count > 0) {
    report.warnings.push_back(fmt::format(
        "no pool has a free address: {} of {} subscribers are stored without one, and their joins are refused with "
        "no_address; add a pool and repeat this command",
        unbound_count, added.size()));
  }
  return report;
}

Report run_subscriber_remove(LedgerClient& client, const std::string& name) {
  return make_subscriber_report({remove_subscriber(client, name)});
}

Report run_subscriber_list(LedgerClient& client, bool includes_removed) {
  std::vector<Subscriber> subscribers;
  for (auto& [id, record] : client.list_bundles()) {
    if (includes_removed || !record.is_removed()) subscribers.push_back({id, std::move(record)});
  }
  return make_subscriber_report(subscribers);
}

Report run_server_remove(LedgerClient& client, const std::string& name) {
  remove_server(client, name);
  return {{{"removed", name}}, fmt::format("removed {}\n", name)};
}

}  // namespace stackbond::ctl
