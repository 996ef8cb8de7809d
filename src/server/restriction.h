#pragma once

// What a restricted subscriber may reach, such as a payment portal and a resolver.

#include <span>
#include <vector>

#include "base/address.h"
#include "base/config_file.h"

namespace stackbond {

// Throws ConfigError.
std::vector<IpPrefix> read_restricted_prefixes(const ConfigValue& array);

// Returns whether the address of the far end of the IP packet is in one of `prefixes`.
bool has_remote_address_in(std::span<const IpPrefix> prefixes, ByteView packet, bool is_upstream);

}  // namespace stackbond
