#pragma once

// A UDP packet that a gateway writes to the core, for an address that the core routes back to it.

#include <array>
#include <optional>

#include "base/address.h"
#include "base/ids.h"

namespace stackbond {

// The destination port.
inline constexpr uint16_t path_probe_port = 4707;
// Starts the payload, so that any gateway tells a probe from a subscriber's packet.
inline constexpr uint64_t path_probe_marker = 0x9d53'6270'726f'6265;
// Of the IP packet.
inline constexpr uint16_t min_path_probe_size = 80;

struct PathProbe {
  IpAddress destination;
  // Identifies the sending thread.
  uint64_t token = 0;
  uint32_t shard_id = 0;
  uint64_t number = 0;
  // It has the family of `destination`.
  SocketAddress source;
  // From min_path_probe_size to max_packet_size.
  uint16_t size = max_packet_size;

  friend bool operator==(const PathProbe&, const PathProbe&) = default;
};

// Returns the part of `buffer` that has the packet.
ByteView encode_path_probe(const PathProbe& probe, std::array<uint8_t, max_packet_size>& buffer);
// Returns nothing for any other packet. Anybody can send a probe, so the caller must check the token.
std::optional<PathProbe> parse_path_probe(ByteView packet);

}  // namespace stackbond
