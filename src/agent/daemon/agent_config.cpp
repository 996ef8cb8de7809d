#include "agent/daemon/agent_config.h"

#include "net/config_values.h"

namespace stackbond {
namespace {

Key read_public_key(const ConfigValue& value) {
  const auto key = decode_key(value.to_string());
  if (!key) value.throw_error("expected a 32-byte key in base64");
  return *key;
}

UplinkConfig read_uplink(const ConfigValue& table, const AgentConfig& config) {
  UplinkConfig uplink;
  if (const auto value = table.find("interface")) {
    uplink.interface = read_interface_name(*value);
    if (uplink.interface == config.device) value->throw_error(config.device + " is the agent's own device");
    if (uplink.interface == config.lan_interface) value->throw_error(uplink.interface + " is also lan_interface");
  }
  if (const auto value = table.find("source_address")) {
    uplink.source_address = value->to_ip_address();
    const auto server_address = IpAddress::parse(config.server.host);
    if (server_address && server_address->is_ipv4() != uplink.source_address->is_ipv4()) {
      value->throw_error("expected the address family of server, got " + uplink.source_address->to_string());
    }
  }
  if (uplink.interface.empty() && !uplink.source_address) table.throw_error("missing key interface or source_address");
  if (const auto value = table.find("gateway")) {
    uplink.gateway = value->to_ip_address();
    if (uplink.interface.empty() || !config.has_policy_routing)
      value->throw_error("needs interface and policy_routing");
  }
  return uplink;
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
  if (const auto value = root.find("lan_interface")) {
    config.lan_interface = read_interface_name(*value);
    if (config.lan_interface == config.device) value->throw_error(config.device + " is the agent's own device");
  }
  // systemd sets the variable. Elsewhere, as on OpenWrt, /var may not outlast a reboot.
  const char* const state_directory = std::getenv("STATE_DIRECTORY");
  config.state_path =
      (state_directory != nullptr ? state_directory : file.get_path().parent_path()) / (config.device + ".state");
  if (const auto value = root.find("policy_routing")) config.has_policy_routing = value->to_bool();
  if (const auto value = root.find("first_routing_table"))
    config.first_routing_table = value->to_integer<uint32_t>(256, 32'000);
  if (const auto value = root.find("queue_discipline")) {
    options.link.queue_discipline = value->to_choice<QueueDiscipline>({"fair", "fifo"});
  }
  if (const auto value = root.find("scheduling")) {
    options.link.scheduling = value->to_choice<Scheduling>({"late_binding", "earliest_arrival"});
  }
  if (const auto value = root.find("duplicate_sparse_flows")) options.link.duplicates_sparse_flows = value->to_bool();
  if (const auto value = root.find("batch_delay_ms")) options.link.batch_delay = read_batch_delay(*value);
  if (const auto value = root.find("gap_timeout_ms")) options.link.gap_timeout = read_gap_timeout(*value);
  if (const auto routes = root.find("routes")) {
    for (const ConfigValue& value : routes->to_array()) config.routes.push_back(read_route_prefix(value));
  }
  for (const ConfigValue& table : root.get("channels").to_array(1, max_channel_count)) {
    config.uplinks.push_back(read_uplink(table, config));
    const auto policy = table.find("policy");
    options.channel_policies.push_back(policy ? policy->to_choice<ChannelPolicy>({"normal", "metered", "backup"})
                                              : ChannelPolicy::normal);
  }
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond
