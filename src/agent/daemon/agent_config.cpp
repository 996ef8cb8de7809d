#include "agent/daemon/agent_config.h"

#include "net/config_values.h"

namespace stackbond {
namespace {

Key read_public_key(const ConfigValue& value) {
  const auto key = decode_key(value.to_string());
  if (!key) value.throw_error("expected a 32-byte key in base64");
  return *key;
}

void read_channel(const ConfigValue& table, AgentConfig& config) {
  append_channel(table, config);
  UplinkConfig& uplink = config.uplinks.back();
  if (const auto value = table.find("source_address")) {
    uplink.source_address = value->to_ip_address();
    const auto server_address = IpAddress::parse(config.server.host);
    if (server_address && server_address->is_ipv4() != uplink.source_address->is_ipv4()) {
      value->throw_error("expected the address family of server, got " + uplink.source_address->to_string());
    }
  }
  if (uplink.interface.empty() && !uplink.source_address) table.throw_error("missing key interface or source_address");
  read_channel_keys(table, config.uplinks.size() - 1, config);
}

}  // namespace

AgentConfig read_agent_config(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  AgentConfig config;
  AgentOptions& options = config.options;
  options.bundle_id = BundleId{root.get("subscriber_id").to_integer<uint32_t>(1)};
  options.keys = KeyPair::from_private_key(read_configured_key(root.get("private_key_file")));
  config.private_key_path = root.get("private_key_file").to_path();
  options.group_public_key = read_public_key(root.get("group_public_key"));
  config.server = root.get("server").to_host_and_port();
  if (const auto value = root.find("device")) config.device = read_interface_name(*value);
  // systemd sets the variable. Elsewhere, as on OpenWrt, /var may not outlast a reboot.
  const char* const state_directory = std::getenv("STATE_DIRECTORY");
  config.state_path =
      (state_directory != nullptr ? state_directory : file.get_path().parent_path()) / (config.device + ".state");
  if (const auto value = root.find("policy_routing")) config.has_policy_routing = value->to_bool();
  if (const auto value = root.find("first_routing_table"))
    config.first_routing_table = value->to_integer<uint32_t>(256, 32'000);
  // These two keys have no effect.
  if (const auto value = root.find("scheduling"))
    std::ignore = value->to_choice<int>({"late_binding", "earliest_arrival"});
  if (const auto value = root.find("duplicate_sparse_flows")) std::ignore = value->to_bool();
  read_site_keys(root, config);
  const ConfigValue channels = root.get("channels");
  for (const ConfigValue& table : channels.to_array(1, max_channel_count)) read_channel(table, config);
  check_channels(root, config);
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond
