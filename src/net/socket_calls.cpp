#include "net/socket_calls.h"

#include <fmt/format.h>
#include <sys/resource.h>

#include "net/native_address.h"

namespace stackbond {

FileDescriptor open_socket(const IpAddress& address, int type) {
  FileDescriptor result(check_system_call(socket(get_address_family(address), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                                          "cannot open a socket"));
  if (!address.is_ipv4()) set_socket_option(result.get(), IPPROTO_IPV6, IPV6_V6ONLY, 1, "IPV6_V6ONLY");
  return result;
}

void set_socket_option(int descriptor, int level, int option, int value, std::string_view option_name) {
  if (setsockopt(descriptor, level, option, &value, sizeof value) < 0) {
    throw_system_error(fmt::format("cannot set the socket option {} to {}", option_name, value));
  }
}

void set_buffer_sizes(int descriptor, int size) {
  if (setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &size, sizeof size) < 0) {
    set_socket_option(descriptor, SOL_SOCKET, SO_RCVBUF, size, "SO_RCVBUF");
  }
  if (setsockopt(descriptor, SOL_SOCKET, SO_SNDBUFFORCE, &size, sizeof size) < 0) {
    set_socket_option(descriptor, SOL_SOCKET, SO_SNDBUF, size, "SO_SNDBUF");
  }
}

SocketAddress bind_socket(int descriptor, const SocketAddress& address) {
  NativeAddress native = to_native_address(address);
  socklen_t size = native.get_size();
  const std::string action = "cannot bind " + address.to_string();
  check_system_call(bind(descriptor, &native.generic, size), action);
  check_system_call(getsockname(descriptor, &native.generic, &size), action);
  return from_native_address(&native.generic);
}

std::optional<SocketAddress> find_local_socket_address(int descriptor) {
  NativeAddress native{};
  socklen_t size = sizeof native;
  if (getsockname(descriptor, &native.generic, &size) != 0) return std::nullopt;
  return from_native_address(&native.generic);
}

size_t get_descriptor_limit() {
  rlimit limit{};
  check_system_call(getrlimit(RLIMIT_NOFILE, &limit), "cannot read RLIMIT_NOFILE");
  return limit.rlim_cur;
}

}  // namespace stackbond
