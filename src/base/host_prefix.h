#pragma once

#include "base/address.h"

namespace stackbond {

// Returns the prefix that contains only `address`.
inline IpPrefix make_host_prefix(const IpAddress& address) {
  return {address, static_cast<uint8_t>(8 * address.get_bytes().size())};
}

// `first_subnet` has the upper 64 bits of the address.
inline IpPrefix make_ipv6_prefix(uint64_t first_subnet, uint8_t length) {
  IpPrefix prefix{.length = length};
  boost::endian::store_big_u64(prefix.address.bytes.data(), first_subnet);
  return prefix;
}

}  // namespace stackbond
