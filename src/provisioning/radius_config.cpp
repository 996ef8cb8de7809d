#include "provisioning/radius_config.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/bounded_file.h"
#include "net/config_values.h"

namespace stackbond::radius {
namespace {

constexpr size_t max_server_count = 8;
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

}  // namespace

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
                     options.interim_interval / 1s,
                     options.password.empty() ? "" : "password = " + quote_text(options.password) + '\n');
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
  file.reject_unknown_keys();
  return config;
}

}  // namespace stackbond::radius
