#pragma once

// What a router on the LAN sends for a prefix (RFC 8415).

#include "agent/prefix_delegator.h"

namespace stackbond::dhcp {

enum MessageType : uint8_t { solicit = 1, request = 3, renew = 5, release = 8 };

inline constexpr DelegatedPrefix site_prefix{0x2001'0db8'0000'0100, 56};
inline constexpr IpAddress router_address{{0xfe, 0x80, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 2}};
inline const Bytes server_id{0, 3, 1};

// Both lifetimes are 0.
inline Bytes make_prefix_option(const IpPrefix& prefix) {
  Bytes option{0, 26, 0, 25, 0, 0, 0, 0, 0, 0, 0, 0, prefix.length};
  std::ranges::copy(prefix.address.bytes, std::back_inserter(option));
  return option;
}

inline Bytes make_message(MessageType type, uint8_t client, const IpPrefix& prefix) {
  Bytes message{type, 1, 2, 3, 0, 1, 0, 3, 0, 3, client};
  const auto append_bytes = [&](const Bytes& bytes) { std::ranges::copy(bytes, std::back_inserter(message)); };
  if (type != solicit) {
    append_bytes({0, 2, 0, 3});
    append_bytes(server_id);
  }
  append_bytes({0, 25, 0, 41, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0});
  append_bytes(make_prefix_option(prefix));
  return message;
}

}  // namespace stackbond::dhcp
