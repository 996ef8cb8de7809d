#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace stackbond {

// An IPv6 address, or an IPv4 address in its IPv4-mapped form.
struct IpAddress {
  std::array<uint8_t, 16> bytes{};

  // `value` is in host byte order.
  static IpAddress from_ipv4(uint32_t value) {
    IpAddress address;
    boost::endian::store_big_u64(&address.bytes[8], uint64_t{0xffff} << 32 | value);
    return address;
  }
  // `bytes` has 4 or 16 bytes; any other size gives the unspecified address.
  static IpAddress from_bytes(ByteView bytes);
  static std::optional<IpAddress> parse(std::string_view text);

  [[nodiscard]] bool is_loopback() const;
  [[nodiscard]] bool is_ipv4() const { return get_word(0) == 0 && get_word(1) >> 32 == 0xffff; }
  [[nodiscard]] uint32_t to_ipv4() const { return boost::endian::load_big_u32(&bytes[12]); }
  // Returns 4 bytes for IPv4 and 16 for IPv6.
  [[nodiscard]] ByteView get_bytes() const { return ByteView(bytes).last(is_ipv4() ? 4 : 16); }
  [[nodiscard]] std::string to_string() const;

  // Returns the upper (0) or the lower (1) half as a number.
  [[nodiscard]] uint64_t get_word(size_t index) const { return boost::endian::load_big_u64(&bytes[8 * index]); }

  friend auto operator<=>(const IpAddress&, const IpAddress&) = default;
  // The default calls memcmp(), which costs several times as much.
  friend bool operator==(const IpAddress& first, const IpAddress& second) {
    return first.get_word(0) == second.get_word(0) && first.get_word(1) == second.get_word(1);
  }
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const IpAddress& address) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), address.get_word(0), address.get_word(1));
  }
};

struct IpPrefix {
  IpAddress address;
  // Counted within the address family: at most 32 for IPv4.
  uint8_t length = 0;

  // Parses "ADDRESS/LENGTH".
  static std::optional<IpPrefix> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  friend bool operator==(const IpPrefix&, const IpPrefix&) = default;
};

struct SocketAddress {
  IpAddress address;
  uint16_t port = 0;

  // Parses "192.0.2.1:4700" or "[2001:db8::1]:4700".
  static std::optional<SocketAddress> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;

  friend auto operator<=>(const SocketAddress&, const SocketAddress&) = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const SocketAddress& value) {  // NOLINT(readability-identifier-naming)
    return Hash::combine(std::move(hash), value.address, value.port);
  }
};

// An IP address or a DNS name, with a port.
struct HostAndPort {
  std::string host;
  uint16_t port = 0;

  // Parses "NAME:PORT" or a socket address. The port must be above 0.
  static std::optional<HostAndPort> parse(std::string_view text);
  [[nodiscard]] std::string to_string() const;
};

inline constexpr size_t ipv4_and_udp_header_size = 28;
inline constexpr size_t ipv6_and_udp_header_size = 48;

// Returns the largest UDP payload that fits in `mtu` bytes in the family of `address`.
inline size_t get_udp_payload_size(const IpAddress& address, size_t mtu) {
  return mtu - (address.is_ipv4() ? ipv4_and_udp_header_size : ipv6_and_udp_header_size);
}

// Both ends of a UDP flow.
struct DatagramPath {
  SocketAddress local;
  SocketAddress remote;

  friend bool operator==(const DatagramPath&, const DatagramPath&) = default;
};

// What the ledger binds to a subscriber. 0 means that the family has no binding.
struct SubscriberAddresses {
  // In host byte order.
  uint32_t ipv4_address = 0;
  // The upper 64 bits of the subscriber's IPv6 /64 prefix.
  uint64_t ipv6_prefix = 0;

  // Returns the address PREFIX::1, which the agent assigns to its TUN device.
  [[nodiscard]] IpAddress get_ipv6_address() const;

  friend bool operator==(const SubscriberAddresses&, const SubscriberAddresses&) = default;
};

}  // namespace stackbond
