#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include "base/address.h"

namespace stackbond {

inline int get_address_family(const IpAddress& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

// A socket address in the form that system calls take.
union NativeAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;

  [[nodiscard]] socklen_t get_size() const { return generic.sa_family == AF_INET ? sizeof ipv4 : sizeof ipv6; }
};

inline NativeAddress to_native_address(const SocketAddress& address) {
  NativeAddress result{};
  if (address.address.is_ipv4()) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port), .sin_addr{htonl(address.address.to_ipv4())}};
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.address.bytes.data(), sizeof(in6_addr));
  }
  return result;
}

// `address` is the start of a sockaddr_in or a sockaddr_in6.
inline SocketAddress from_native_address(const sockaddr* address) {
  if (address->sa_family == AF_INET) {
    sockaddr_in ipv4{};
    std::memcpy(&ipv4, address, sizeof ipv4);
    return {IpAddress::from_ipv4(ntohl(ipv4.sin_addr.s_addr)), ntohs(ipv4.sin_port)};
  }
  sockaddr_in6 ipv6{};
  std::memcpy(&ipv6, address, sizeof ipv6);
  return {IpAddress::from_bytes(ipv6.sin6_addr.s6_addr), ntohs(ipv6.sin6_port)};
}

}  // namespace stackbond
