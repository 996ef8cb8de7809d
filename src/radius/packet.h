#pragma once

// RADIUS packets. FreeRADIUS's client library encodes, signs, verifies and parses them. Thread-safe.

#include <optional>
#include <string>
#include <vector>

namespace stackbond::radius {

inline constexpr size_t max_packet_size = 4096;

enum class Code : uint8_t {
  access_request = 1,
  access_accept = 2,
  access_reject = 3,
  accounting_request = 4,
  accounting_response = 5,
  access_challenge = 11,
  disconnect_request = 40,
  disconnect_ack = 41,
  disconnect_nak = 42,
  coa_request = 43,
  coa_ack = 44,
  coa_nak = 45,
};

// The name is that of FreeRADIUS's dictionary. A number, an enumerator and a time are decimal, and binary data is
// hexadecimal after "0x".
struct Attribute {
  std::string name;
  std::string value;

  friend bool operator==(const Attribute&, const Attribute&) = default;
};

// Its attributes do not include the Message-Authenticator. Every packet except those of accounting must have one.
struct Packet {
  Code code{};
  std::vector<Attribute> attributes;

  [[nodiscard]] std::optional<std::string> find_value(std::string_view name) const;
  [[nodiscard]] std::vector<std::string> list_values(std::string_view name) const;

  friend bool operator==(const Packet&, const Packet&) = default;
};

// Converts between packets and datagrams. Its functions throw std::invalid_argument, which names the cause.
class Codec {
 public:
  // Throws std::runtime_error if the dictionary is unreadable.
  explicit Codec(std::string secret);

  [[nodiscard]] std::string encode_request(const Packet& packet, uint8_t identifier) const;
  [[nodiscard]] std::string encode_response(const Packet& packet, std::string_view request_datagram) const;
  [[nodiscard]] Packet decode_request(std::string_view datagram) const;
  [[nodiscard]] Packet decode_response(std::string_view datagram, std::string_view request_datagram) const;

 private:
  std::string secret_;
};

// Returns the identifier of an unverified datagram, or nothing if it is too short.
std::optional<uint8_t> peek_identifier(std::string_view datagram);

}  // namespace stackbond::radius
