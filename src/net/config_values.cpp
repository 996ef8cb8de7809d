#include "net/config_values.h"

#include <fmt/format.h>
#include <net/if.h>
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

void check_config_version(const ConfigValue& root) {
  const ConfigValue value = root.get("version");
  const int64_t version = value.to_integer(0, 1000);
  if (version != 1) value.throw_error(fmt::format("this release reads version 1, got {}", version));
}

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

Duration read_batch_delay(const ConfigValue& value) { return value.to_integer(0, 50) * 1ms; }

IpPrefix read_route_prefix(const ConfigValue& value) {
  const IpPrefix prefix = value.to_ip_prefix();
  const ByteView bytes = prefix.address.get_bytes();
  for (size_t bit = prefix.length; bit < bytes.size() * 8; ++bit) {
    if ((bytes[bit / 8] & (0x80U >> bit % 8)) != 0) {
      value.throw_error(prefix.to_string() + " has address bits set beyond its prefix length");
    }
  }
  return prefix;
}

Duration read_gap_timeout(const ConfigValue& value) { return value.to_integer(10, 10'000) * 1ms; }

std::string read_interface_name(const ConfigValue& value) {
  std::string name = value.to_string();
  if (name.empty() || name.size() >= IFNAMSIZ || name.find_first_of("/:% \t\n") != std::string::npos) {
    value.throw_error(fmt::format("expected 1 to {} characters other than '/', ':', '%' and white space, got '{}'",
                                  IFNAMSIZ - 1, name));
  }
  return name;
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
