#pragma once

// System calls that UDP and TCP sockets share. Each throws std::system_error.

#include <string_view>

#include "base/address.h"
#include "net/file_descriptor.h"

namespace stackbond {

// Opens a non-blocking socket of `type` for the family of `address`. An IPv6 socket carries no IPv4 traffic.
FileDescriptor open_socket(const IpAddress& address, int type);

void set_socket_option(int descriptor, int level, int option, int value, std::string_view option_name);

// Without CAP_NET_ADMIN, net.core.rmem_max and net.core.wmem_max limit `size`.
void set_buffer_sizes(int descriptor, int size);

// Returns the bound address, which has the chosen port if that of `address` is 0.
SocketAddress bind_socket(int descriptor, const SocketAddress& address);

// Returns nothing if `descriptor` is no socket.
std::optional<SocketAddress> find_local_socket_address(int descriptor);
// Returns the soft RLIMIT_NOFILE.
size_t get_descriptor_limit();

}  // namespace stackbond
