#include "ledger/etcd/etcd_options.h"

#include <fmt/core.h>

#include <fstream>
#include <regex>

#include "base/config_file.h"

namespace stackbond {
namespace {

std::string read_endpoint(const ConfigValue& value) {
  static const std::regex name_and_port("[A-Za-z][A-Za-z0-9.-]{0,252}:([0-9]{1,5})");
  std::string endpoint = value.to_string();
  std::smatch match;
  const bool is_name = std::regex_match(endpoint, match, name_and_port) && std::stoi(match[1]) <= 65535;
  if (!is_name && !SocketAddress::parse(endpoint)) {
    value.throw_error(fmt::format(R"(expected "HOST:PORT", such as "10.0.0.1:2379", but found "{}")", endpoint));
  }
  return endpoint;
}

std::filesystem::path read_optional_path(const ConfigValue& table, std::string_view key) {
  const std::optional<ConfigValue> value = table.find(key);
  if (!value) return {};
  std::filesystem::path path = value->to_path();
  if (std::ifstream(path).peek() == EOF) value->throw_error(fmt::format("{} is unreadable or empty", path.string()));
  return path;
}

}  // namespace

EtcdOptions read_etcd_options(const ConfigValue& table) {
  EtcdOptions options;
  for (const ConfigValue& value : table.get("endpoints").to_array(1, 16)) {
    options.endpoints.push_back(read_endpoint(value));
  }
  options.ca_file = read_optional_path(table, "ca_file");
  options.certificate_file = read_optional_path(table, "certificate_file");
  options.key_file = read_optional_path(table, "key_file");
  if (options.certificate_file.empty() != options.key_file.empty()) {
    table.throw_error("certificate_file and key_file must be given together");
  }
  if (!options.key_file.empty() && options.ca_file.empty()) table.throw_error("certificate_file requires ca_file");
  return options;
}

}  // namespace stackbond
