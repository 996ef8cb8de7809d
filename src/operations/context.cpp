#include "operations/context.h"

#include "base/config_file.h"
#include "net/config_values.h"
#include "provisioning/group_prefixes.h"

namespace stackbond::ctl {
namespace {

std::vector<IpPrefix> read_optional_prefixes(const ConfigValue& root, const char* key) {
  constexpr size_t max_prefix_count = 65536;
  std::vector<IpPrefix> prefixes;
  if (const auto array = root.find(key)) {
    for (const ConfigValue& value : array->to_array(0, max_prefix_count)) prefixes.push_back(read_route_prefix(value));
  }
  return prefixes;
}

}  // namespace

Config read_config(const std::filesystem::path& path) {
  const ConfigFile file(path);
  const ConfigValue root = file.get_root();
  const ConfigValue version = root.get("version");
  if (version.to_integer() != 1) version.throw_error("expected 1");
  Config config{.ledger = read_etcd_options(root.get("ledger"))};
  if (const auto name = root.find("network_namespace")) config.network_namespace = name->to_string();
  if (const auto url = root.find("prometheus_url")) {
    try {
      config.prometheus = PrometheusClient(url->to_string());
    } catch (const std::invalid_argument& error) {
      url->throw_error(error.what());
    }
  }
  config.group_prefixes = read_optional_prefixes(root, "group_prefixes");
  config.subscriber_prefixes = read_optional_prefixes(root, "subscriber_prefixes");
  config.default_rates = read_default_rates(root);
  if (const auto agent = root.find("agent")) {
    config.agent_server = agent->get("server").to_host_and_port();
    const ConfigValue public_key = agent->get("group_public_key");
    config.group_public_key = decode_key(public_key.to_string());
    if (!config.group_public_key) public_key.throw_error("expected a 32-byte key in base64");
  }
  const ConfigValue key_file = root.get("group_key_file");
  config.group_key_path = key_file.to_path();
  file.reject_unknown_keys();
  try {
    config.group_key = GroupKeyring(read_group_key_file(config.group_key_path));
  } catch (const std::runtime_error& error) {
    key_file.throw_error(error.what());
  }
  return config;
}

Context::Context(const Config& config, Duration ledger_timeout, Duration process_timeout)
    : QueryOptions{config.group_key, process_timeout},
      create_copy([=] {
        Config copy = config;
        copy.ledger.gathers_transactions = false;
        return std::make_unique<Context>(copy, ledger_timeout, process_timeout);
      }),
      group_key_path(config.group_key_path),
      agent_server(config.agent_server),
      group_public_key(config.group_public_key),
      prometheus(config.prometheus),
      ledger_options(config.ledger),
      store(config.ledger),
      ledger(store, ledger_timeout) {
  ledger.default_rates = config.default_rates;
  ledger.subscriber_prefixes = config.subscriber_prefixes;
  ledger.group_prefixes = config.group_prefixes;
  for (const std::string& endpoint : config.ledger.endpoints) add_endpoint_prefix(endpoint, ledger.group_prefixes);
  if (agent_server) add_endpoint_prefix(agent_server->to_string(), ledger.group_prefixes);
}

}  // namespace stackbond::ctl
