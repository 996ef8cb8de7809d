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
  // The destination. The source differs in the last bit, because some routers drop a packet with equal addresses.
  IpAddress address;
  // The first 8 bytes of the payload.
  uint64_t token = 0;
  uint32_t shard_id = 0;
  uint64_t number = 0;

  friend bool operator==(const PathProbe&, const PathProbe&) = default;
};

std::array<uint8_t, max_packet_size> encode_path_probe(const PathProbe& probe);
// Returns nothing for any other packet. Anybody can send a probe, so the caller must check the token.
std::optional<PathProbe> parse_path_probe(ByteView packet);

}  // namespace stackbond
