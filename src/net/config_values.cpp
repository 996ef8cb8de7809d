#include "net/config_values.h"

#include <fmt/format.h>
#include <sys/utsname.h>

#include "base/bounded_file.h"

namespace stackbond {
namespace {

template <typename Reader>
auto read_configured_file(const ConfigValue& value, Reader read_file) {
  const std::filesystem::path path = value.to_path();
  try {
    return read_file(path);
  } catch (const std::runtime_error& error) {
    if (is_transient_read_error(error)) throw;
    value.throw_error(error.what());
  }
}

}  // namespace

Key read_configured_key(const ConfigValue& value) { return read_configured_file(value, read_key_file); }

GroupKeyring read_configured_keyring(const ConfigValue& value) {
  return GroupKeyring(read_configured_file(value, read_group_key_file));
}

SocketAddress read_specific_address(const ConfigValue& value) {
  const SocketAddress result = value.to_socket_address();
  if (result.port == 0 || result.address == IpAddress{} || result.address == IpAddress::from_ipv4(0)) {
    value.throw_error("expected a specific address and a port above 0, got " + result.to_string());
  }
  return result;
}

std::string read_process_name(const ConfigValue& value) {
  constexpr size_t max_size = 64;
  std::string name = value.to_string();
  if (name.empty() || name.size() > max_size) {
    value.throw_error(fmt::format("expected 1 to {} characters, got {}", max_size, name.size()));
  }
  return name;
}

std::string read_host_setting(const ConfigValue& root) {
  if (const std::optional<ConfigValue> host = root.find("host")) return read_process_name(*host);
  utsname names{};
  uname(&names);
  return names.nodename;
}

std::string read_zone_setting(const ConfigValue& root) {
  const std::optional<ConfigValue> zone = root.find("zone");
  return zone ? read_process_name(*zone) : "";
}

}  // namespace stackbond
