#pragma once

// Settings that several configuration files have, and that need no I/O. Each function throws ConfigError.

#include "base/config_file.h"
#include "base/time.h"

namespace stackbond {

// The kernel's IFNAMSIZ, without the terminator.
inline constexpr size_t max_interface_name_size = 15;

// Requires `version = 1`.
void check_config_version(const ConfigValue& root);

// Rejects address bits beyond the prefix length.
IpPrefix read_route_prefix(const ConfigValue& value);

Duration read_gap_timeout(const ConfigValue& value);
Duration read_batch_delay(const ConfigValue& value);

std::string read_interface_name(const ConfigValue& value);

}  // namespace stackbond
