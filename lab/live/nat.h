#pragma once

// Address and port translation of IPv4 packets.

#include <cstdint>
#include <optional>

#include "base/bytes.h"

namespace stackbond::lab {

enum class PacketEnd { source, destination };

// Returns the address in host byte order, or nothing if `packet` does not start with a complete IPv4 header.
std::optional<uint32_t> read_ipv4_address(ByteView packet, PacketEnd end);

// Replaces the address of `end`, combines its TCP or UDP port with `port_mask` by XOR, and updates the checksums.
// Requires that read_ipv4_address() accepts `packet`.
void translate_packet(MutableByteView packet, PacketEnd end, uint32_t address, uint16_t port_mask);

}  // namespace stackbond::lab
