#pragma once

#include "base/address.h"

namespace stackbond {

// Returns the source address of an IP packet, unless it is unspecified or link-local. A router sends such packets on
// any interface by itself, such as multicast listener reports and router solicitations, and nobody may forward them.
inline std::optional<IpAddress> read_routable_source(ByteView packet) {
  if (packet.size() >= 20 && packet[0] >> 4 == 4) {
    const uint32_t source = boost::endian::load_big_u32(&packet[12]);
    if (source != 0 && source >> 16 != 0xa9fe) return IpAddress::from_ipv4(source);
  } else if (packet.size() >= 40 && packet[0] >> 4 == 6) {
    const uint64_t prefix = boost::endian::load_big_u64(&packet[8]);
    if (prefix != 0 && prefix >> 54 != 0xfe80 >> 6) return IpAddress::from_bytes(packet.subspan(8, 16));
  }
  return std::nullopt;
}

}  // namespace stackbond
