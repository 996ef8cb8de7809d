#include "base/config_settings.h"

#include <fmt/format.h>

namespace stackbond {

void check_config_version(const ConfigValue& root) {
  const ConfigValue value = root.get("version");
  const int64_t version = value.to_integer(0, 1000);
  if (version != 1) value.throw_error(fmt::format("this release reads version 1, got {}", version));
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
  if (name.empty() || name.size() > max_interface_name_size || name.find_first_of("/:% \t\n") != std::string::npos) {
    value.throw_error(fmt::format("expected 1 to {} characters other than '/', ':', '%' and white space, got '{}'",
                                  max_interface_name_size, name));
  }
  return name;
}

}  // namespace stackbond
