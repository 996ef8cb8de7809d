#include "agent/site_config.h"

#include <fmt/core.h>

#include <cmath>
#include <set>

#include "base/config_settings.h"
#include "base/utf8.h"

namespace stackbond {
namespace {

constexpr double bytes_per_gb = 1e9;
constexpr double min_quota_gb = 0.001;
constexpr double max_quota_gb = 1e6;

// The keys of agent.toml that no profile may have, and why.
constexpr std::array<std::pair<const char*, const char*>, 7> local_keys{{
    {"subscriber_id", "it identifies one site"},
    {"private_key_file", "it names a secret of the router"},
    {"group_public_key", "it decides which group the router trusts"},
    {"server", "it decides which group the router trusts"},
    {"device", "the router's firewall depends on it"},
    {"policy_routing", "the router's other routing rules depend on it"},
    {"first_routing_table", "the router's other routing rules depend on it"},
}};

void reject_local_key(const ConfigValue& table, const char* key, const char* cause) {
  if (const auto value = table.find(key))
    value->throw_error(fmt::format("only agent.toml may set it, because {}", cause));
}

uint64_t read_gigabytes(const ConfigValue& value, double min_gb) {
  return static_cast<uint64_t>(std::llround(value.to_number(min_gb, max_quota_gb) * bytes_per_gb));
}

void read_quota_keys(const ConfigValue& table, UplinkConfig& uplink) {
  QuotaConfig& quota = uplink.quota;
  if (const auto value = table.find("quota_gb")) {
    if (uplink.interface.empty()) value->throw_error("needs interface, whose bytes it counts");
    if (value->is_string() && value->to_string() == "unlimited") {
      quota = {};
    } else {
      quota.quota_bytes = read_gigabytes(*value, min_quota_gb);
    }
  }
  if (const auto value = table.find("quota_reserve_gb")) quota.reserve_bytes = read_gigabytes(*value, 0);
  if (const auto value = table.find("quota_reset_day")) quota.reset_day = value->to_integer<unsigned>(1, 31);
  if (const auto value = table.find("over_quota")) {
    const auto names = get_enumerator_names(OverQuotaAction{});
    quota.action = value->to_choice<OverQuotaAction>({names.begin(), names.end()});
  }
  for (const char* key : {"quota_reserve_gb", "quota_reset_day", "over_quota"}) {
    const auto value = table.find(key);
    if (value && (quota.quota_bytes == 0 || !table.find("quota_gb"))) value->throw_error("needs a number in quota_gb");
  }
  if (quota.reserve_bytes > quota.quota_bytes) table.throw_error("quota_reserve_gb exceeds quota_gb");
}

std::string read_carrier(const ConfigValue& value) {
  std::string carrier = value.to_string();
  if (to_printable_utf8(carrier, max_carrier_size) != carrier)
    value.throw_error(fmt::format("expected at most {} bytes without control characters", max_carrier_size));
  return carrier;
}

// Returns whether `config` has had a channel with that interface.
bool apply_profile_channel(const ConfigValue& table, AgentConfig& config) {
  reject_local_key(table, "source_address", "it is an address of one router");
  const std::string interface = read_interface_name(table.get("interface"));
  const bool is_known = std::ranges::count(config.uplinks, interface, &UplinkConfig::interface) > 0;
  if (!is_known) append_channel(table, config);
  for (size_t index = 0; index < config.uplinks.size(); ++index) {
    if (config.uplinks[index].interface == interface) read_channel_keys(table, index, config);
  }
  return is_known;
}

}  // namespace

void read_site_keys(const ConfigValue& root, AgentConfig& config) {
  if (const auto value = root.find("lan_interface")) {
    config.lan_interface = read_interface_name(*value);
    if (config.lan_interface == config.device) value->throw_error(config.device + " is the agent's own device");
    if (std::ranges::count(config.uplinks, config.lan_interface, &UplinkConfig::interface) > 0)
      value->throw_error(config.lan_interface + " is also an uplink");
  }
  if (const auto value = root.find("lan_delegation_length")) {
    const bool is_off = value->is_string() && value->to_string() == "off";
    config.lan_delegation_length = is_off ? 0 : value->to_integer<uint8_t>(min_delegated_length + 1, 64);
  }
  LinkOptions& link = config.options.link;
  if (const auto value = root.find("queue_discipline"))
    link.queue_discipline = value->to_choice<QueueDiscipline>({"fair", "fifo"});
  if (const auto value = root.find("batch_delay_ms")) link.batch_delay = read_batch_delay(*value);
  if (const auto value = root.find("gap_timeout_ms")) link.gap_timeout = read_gap_timeout(*value);
  if (const auto routes = root.find("routes")) {
    config.routes.clear();
    for (const ConfigValue& value : routes->to_array()) config.routes.push_back(read_route_prefix(value));
  }
}

void append_channel(const ConfigValue& table, AgentConfig& config) {
  if (config.uplinks.size() == max_channel_count)
    table.throw_error(fmt::format("the router has {} channels already", max_channel_count));
  UplinkConfig& uplink = config.uplinks.emplace_back();
  config.options.channel_policies.push_back(ChannelPolicy::normal);
  const auto value = table.find("interface");
  if (!value) return;
  uplink.interface = read_interface_name(*value);
  if (uplink.interface == config.device) value->throw_error(config.device + " is the agent's own device");
  if (uplink.interface == config.lan_interface) value->throw_error(uplink.interface + " is also lan_interface");
}

void read_channel_keys(const ConfigValue& table, size_t index, AgentConfig& config) {
  UplinkConfig& uplink = config.uplinks.at(index);
  if (const auto value = table.find("gateway")) {
    uplink.gateway = value->to_ip_address();
    if (uplink.interface.empty() || !config.has_policy_routing)
      value->throw_error("needs interface and policy_routing");
  }
  if (const auto value = table.find("policy"))
    config.options.channel_policies.at(index) = value->to_choice<ChannelPolicy>({"normal", "metered", "backup"});
  if (const auto value = table.find("enabled"))
    uplink.closure = value->to_bool() ? ChannelFailure::none : ChannelFailure::disabled;
  if (const auto value = table.find("kind")) {
    const std::vector<std::string_view> kinds{"dsl",      "cable",     "fiber",         "fixed_wireless",
                                              "cellular", "low_orbit", "geostationary", "other"};
    uplink.kind = kinds[value->to_choice(kinds)];
  }
  if (const auto value = table.find("carrier")) uplink.carrier = read_carrier(*value);
  read_quota_keys(table, uplink);
}

void check_channels(const ConfigValue& root, const AgentConfig& config, bool has_all_channels) {
  if (has_all_channels && std::ranges::none_of(config.uplinks, &UplinkConfig::is_enabled))
    root.throw_error("no channel is enabled");
  if (config.options.link.queue_discipline == QueueDiscipline::fifo &&
      std::ranges::any_of(config.uplinks, &UplinkConfig::has_quota))
    root.throw_error(R"(quota_gb needs queue_discipline = "fair", which tells calls from transfers)");
}

ProfiledConfig apply_profile(const AgentConfig& local_config, const std::string& origin, std::string_view text) {
  const ConfigFile file(origin, text);
  const ConfigValue root = file.get_root();
  if (root.find("version")) check_config_version(root);
  for (const auto& [key, cause] : local_keys) reject_local_key(root, key, cause);
  ProfiledConfig result{local_config};
  read_site_keys(root, result.config);
  if (const auto channels = root.find("channels")) {
    std::set<std::string> interfaces;
    size_t known_count = 0;
    for (const ConfigValue& table : channels->to_array(0, max_channel_count)) {
      known_count += apply_profile_channel(table, result.config);
      const ConfigValue interface = table.get("interface");
      if (!interfaces.insert(interface.to_string()).second) interface.throw_error("an earlier channel has it too");
    }
    result.has_only_added_channels = !interfaces.empty() && known_count == 0;
  }
  // The group checks a profile without any router's channels.
  check_channels(root, result.config, /*has_all_channels=*/!local_config.uplinks.empty());
  file.reject_unknown_keys();
  return result;
}

}  // namespace stackbond
