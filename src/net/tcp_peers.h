#pragma once

#include <vector>

#include "base/address.h"

namespace stackbond {

inline constexpr uint16_t bgp_port = 179;

// Returns the remote address of each established IPv4 TCP connection of the network namespace that has `port` at either
// end and has received data. The kernel of a frozen peer still accepts connections, but sends no data on them.
// The result is empty if the kernel has no socket diagnostics.
std::vector<IpAddress> list_tcp_peers(uint16_t port);

}  // namespace stackbond
