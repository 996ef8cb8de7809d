#include "provisioning/radius_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/bounded_file.h"
#include "net/config_values.h"

namespace stackbond::radius {
namespace {

constexpr size_t max_pattern_count = 256;
constexpr size_t max_coa_client_count = 64;
// The limit of User-Password.
constexpr size_t max_text_size = 128;

std::vector<SocketAddress> read_servers(const ConfigValue& table, std::string_view key) {
  std::vector<SocketAddress> servers;
  if (const auto array = table.find(key))
    std::ranges::transform(array->to_array(0, max_server_count), std::back_inserter(servers), read_specific_address);
  return servers;
}

std::string validate_text(const ConfigValue& value, std::string text) {
  if (text.empty() || text.size() > max_text_size || !std::ranges::all_of(text, absl::ascii_isprint))
    value.throw_error(fmt::format("expected 1 to {} printable ASCII characters", max_text_size));
  return text;
}

std::string read_secret(const ConfigValue& value) {
  const std::filesystem::path path = value.to_path();
  std::string text;
  try {
    text = read_bounded_file(path, max_config_file_size);
  } catch (const std::runtime_error& error) {
    value.throw_error(error.what());
  }
  return validate_text(value, text.substr(0, text.find_first_of("\r\n")));
}

std::string quote_text(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"';
}

std::string format_addresses(const auto& addresses) {
  std::vector<std::string> texts;
  for (const auto& address : addresses) texts.push_back(quote_text(address.to_string()));
  return fmt::format("[{}]", fmt::join(texts, ", "));
}

void read_patterns(const ConfigValue& table, std::string_view key, std::vector<std::string>& patterns) {
  const std::optional<ConfigValue> array = table.find(key);
  if (!array) return;
  patterns.clear();
  for (const ConfigValue& value : array->to_array(0, max_pattern_count)) {
    const std::string& pattern = patterns.emplace_back(validate_text(value, value.to_string()));
    const std::string name = pattern.substr(0, pattern.find('='));
    if (name.empty() || name.find(' ') != std::string::npos || pattern.starts_with(name + "= "))
      value.throw_error(R"(expected "NAME" or "NAME=VALUE" without spaces around "=", such as "Filter-Id=unpaid*")");
  }
}

void read_ipv4_prefixes(const ConfigValue& table, std::string_view key, std::vector<IpPrefix>& prefixes) {
  const std::optional<ConfigValue> array = table.find(key);
  if (!array) return;
  prefixes.clear();
  for (const ConfigValue& value : array->to_array(0, max_pattern_count)) {
    if (!prefixes.emplace_back(read_route_prefix(value)).address.is_ipv4())
      value.throw_error("expected an IPv4 prefix");
  }
}

void read_service_mapping(const ConfigValue& table, GroupOptions& options) {
  read_patterns(table, "block_attributes", options.block_attributes);
  read_patterns(table, "restrict_on", options.restrict_on);
  read_patterns(table, "ignored_attributes", options.ignored_attributes);
  options.default_rates = read_default_rates(table);
  read_ipv4_prefixes(table, "block_prefixes", options.block_prefixes);
  read_ipv4_prefixes(table, "restrict_addresses", options.restrict_addresses);
}

std::string format_patterns(const char* key, std::vector<std::string> patterns) {
  std::ranges::transform(patterns, patterns.begin(), quote_text);
  return fmt::format("{} = [{}]\n", key, fmt::join(patterns, ", "));
}

// Omits the keys that have their default.
std::string format_optional_keys(const GroupOptions& options) {
  const GroupOptions defaults;
  std::string text = format_default_rates(options.default_rates);
  if (!options.password.empty()) text += fmt::format("password = {}\n", quote_text(options.password));
  if (options.requires_message_authenticator)
    text += fmt::format("require_message_authenticator = {}\n", *options.requires_message_authenticator);
  if (options.block_attributes != defaults.block_attributes)
    text += format_patterns("block_attributes", options.block_attributes);
  if (!options.ignored_attributes.empty()) text += format_patterns("ignored_attributes", options.ignored_attributes);
  if (options.block_prefixes != defaults.block_prefixes)
    text += fmt::format("block_prefixes = {}\n", format_addresses(options.block_prefixes));
  if (!options.restrict_on.empty()) text += format_patterns("restrict_on", options.restrict_on);
  if (!options.restrict_addresses.empty())
    text += fmt::format("restrict_addresses = {}\n", format_addresses(options.restrict_addresses));
  if (options.coa_requires_message_authenticator)
    text += fmt::format("coa_requires_message_authenticator = {}\n", *options.coa_requires_message_authenticator);
  return text;
}

}  // namespace

// A word that only appears within a value is not enough: "block-smtp" is a filter for subscribers who pay.
std::vector<std::string> list_default_block_attributes() {
  std::vector<std::string> patterns;
  for (const char* name : {"Filter-Id", "Framed-Pool", "Mikrotik-Address-List"}) {
    for (const char* value : {"reject", "reject_[0-9]*", "SpLBL_*", "blocked", "suspended", "delinquent", "inactive",
                              "disabled", "expired", "unpaid", "walled*garden"})
      patterns.push_back(fmt::format("{}={}", name, value));
  }
  return patterns;
}

GroupOptions read_group_options(const ConfigValue& table) {
  GroupOptions options{read_servers(table, "authorization_servers"), read_servers(table, "accounting_servers")};
  if (options.authorization_servers.empty() && options.accounting_servers.empty())
    table.throw_error("expected authorization_servers, accounting_servers or both");
  if (const auto array = table.find("coa_clients")) {
    for (const ConfigValue& value : array->to_array(0, max_coa_client_count))
      options.coa_clients.push_back(value.to_ip_address());
  } else {
    for (const auto& servers : {options.authorization_servers, options.accounting_servers})
      std::ranges::transform(servers, std::back_inserter(options.coa_clients), &SocketAddress::address);
  }
  std::ranges::sort(options.coa_clients);
  options.coa_clients.erase(std::unique(options.coa_clients.begin(), options.coa_clients.end()),
                            options.coa_clients.end());
  options.secret = read_secret(table.get("secret_file"));
  options.nas_address = table.get("nas_address").to_ip_address();
  if (const auto value = table.find("nas_identifier"))
    options.nas_identifier = validate_text(*value, value->to_string());
  if (const auto value = table.find("password")) options.password = validate_text(*value, value->to_string());
  if (const auto value = table.find("authorization_interval_s"))
    options.authorization_interval = value->to_integer(1, 86400) * 1s;
  if (const auto value = table.find("interim_interval_s")) options.interim_interval = value->to_integer(1, 86400) * 1s;
  if (const auto value = table.find("require_message_authenticator"))
    options.requires_message_authenticator = value->to_bool();
  if (const auto value = table.find("coa_requires_message_authenticator"))
    options.coa_requires_message_authenticator = value->to_bool();
  read_service_mapping(table, options);
  return options;
}

std::string format_group_options(const GroupOptions& options, std::string_view secret_file) {
  return fmt::format(R"(authorization_servers = {}
accounting_servers = {}
coa_clients = {}
secret_file = "{}"
nas_address = "{}"
nas_identifier = {}
authorization_interval_s = {}
interim_interval_s = {}
{})",
                     format_addresses(options.authorization_servers), format_addresses(options.accounting_servers),
                     format_addresses(options.coa_clients), secret_file, options.nas_address.to_string(),
                     quote_text(options.nas_identifier), options.authorization_interval / 1s,
                     options.interim_interval / 1s, format_optional_keys(options));
}

std::vector<IpAddress> list_peer_addresses(const GroupOptions& options) {
  std::vector<IpAddress> addresses = options.coa_clients;
  addresses.push_back(options.nas_address);
  for (const auto* servers : {&options.authorization_servers, &options.accounting_servers}) {
    for (const SocketAddress& server : *servers) addresses.push_back(server.address);
  }
  return addresses;
}

Config read_config(const ConfigFile& file) {
  const ConfigValue root = file.get_root();
  check_config_version(root);
  Config config{.name = read_process_name(root.get("name")),
                .options = read_group_options(root),
                .group_key_path = root.get("group_key_file").to_path(),
                .group_key = read_configured_keyring(root.get("group_key_file")),
                .ledger = read_etcd_options(root.get("ledger"))};
  if (const auto value = root.find("coa_address")) config.coa_address = read_specific_address(*value);
  if (const auto array = root.find("subscriber_prefixes"))
    std::ranges::transform(array->to_array(), std::back_inserter(config.subscriber_prefixes), read_route_prefix);
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond::radius
