#pragma once

// The shared settings beyond those of config_settings.h. Each function throws ConfigError.

#include <string>

#include "base/config_settings.h"
#include "crypto/group_keyring.h"

namespace stackbond {

// Reads the key file whose path is `value`.
Key read_configured_key(const ConfigValue& value);
GroupKeyring read_configured_keyring(const ConfigValue& value);

// Rejects a wildcard address and port 0, which no peer could be told to use.
SocketAddress read_specific_address(const ConfigValue& value);

// Reads the name of a server or a gateway.
std::string read_process_name(const ConfigValue& value);
// Reads the key `host` of `root`, whose default is the kernel's host name.
std::string read_host_setting(const ConfigValue& root);
// Reads the key `zone` of `root`. Returns an empty string without it.
std::string read_zone_setting(const ConfigValue& root);

}  // namespace stackbond
