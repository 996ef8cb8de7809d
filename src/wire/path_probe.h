#pragma once

// A full-size UDP packet that a gateway writes to the core, for an address that the core routes back to it.

#include <array>
#include <optional>

#include "base/address.h"
#include "base/ids.h"

namespace stackbond {

// Both UDP ports.
inline constexpr uint16_t path_probe_port = 4707;

struct PathProbe {
  // The destination.
  IpAddress address;
  // The first 8 bytes of the payload.
  uint64_t token = 0;
  uint32_t shard_id = 0;
  uint64_t number = 0;
  // By default it differs from `address` in the last bit, because some routers drop a packet with equal addresses.
  // parse_path_probe() leaves it empty.
  std::optional<IpAddress> source;

  friend bool operator==(const PathProbe&, const PathProbe&) = default;
};

std::array<uint8_t, max_packet_size> encode_path_probe(const PathProbe& probe);
// Returns nothing for any other packet. Anybody can send a probe, so the caller must check the token.
std::optional<PathProbe> parse_path_probe(ByteView packet);
// Returns nothing unless `packet` is an ICMP message that quotes an IPv4 probe.
std::optional<uint64_t> read_quoted_probe_token(ByteView packet);

}  // namespace stackbond
