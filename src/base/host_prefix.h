#pragma once

#include "base/address.h"

namespace stackbond {

// Returns the prefix that contains only `address`.
inline IpPrefix make_host_prefix(const IpAddress& address) {
  return {address, static_cast<uint8_t>(8 * address.get_bytes().size())};
}

}  // namespace stackbond
