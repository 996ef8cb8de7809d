#include "ledger/etcd/etcd_options.h"

#include <fmt/core.h>

#include "base/bounded_file.h"
#include "base/config_file.h"

namespace stackbond {
namespace {

std::filesystem::path read_optional_path(const ConfigValue& table, std::string_view key) {
  const std::optional<ConfigValue> value = table.find(key);
  if (!value) return {};
  std::filesystem::path path = value->to_path();
  try {
    if (!read_bounded_file(path, max_config_file_size).empty()) return path;
  } catch (const std::runtime_error& error) {
    value->throw_error(error.what());
  }
  value->throw_error(fmt::format("{} is empty", path.string()));
}

}  // namespace

EtcdOptions read_etcd_options(const ConfigValue& table) {
  EtcdOptions options;
  for (const ConfigValue& value : table.get("endpoints").to_array(1, 16)) {
    options.endpoints.push_back(value.to_host_and_port().to_string());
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

std::optional<std::string> find_ledger_security_warning(const EtcdOptions& options) {
  const auto is_loopback = [](const std::string& endpoint) {
    const std::optional<SocketAddress> address = SocketAddress::parse(endpoint);
    return address ? address->address.is_loopback() : endpoint.starts_with("localhost:");
  };
  if (!options.certificate_file.empty() || std::ranges::all_of(options.endpoints, is_loopback)) return std::nullopt;
  return "[ledger] has no certificate_file, so whoever reaches the ledger's endpoints can read and change it";
}

}  // namespace stackbond
