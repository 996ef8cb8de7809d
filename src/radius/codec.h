#pragma once

#include "base/random.h"
#include "radius/packet.h"

namespace stackbond::radius {

// Converts between packets and datagrams (RFC 2865, 2866, 3579 and 5176). It verifies each authenticator that a
// datagram has. Its functions throw std::invalid_argument, which names the cause. Thread-safe.
class Codec {
 public:
  explicit Codec(std::string secret) : secret_(std::move(secret)) {}

  [[nodiscard]] std::string encode_request(const Packet& packet, uint8_t identifier, RandomSource& random) const;
  [[nodiscard]] std::string encode_response(const Packet& packet, std::string_view request_datagram) const;
  [[nodiscard]] Packet decode_request(std::string_view datagram) const;
  [[nodiscard]] Packet decode_response(std::string_view datagram, std::string_view request_datagram) const;

 private:
  std::string secret_;
};

// These read the header of an unverified datagram, and return nothing if it is too short.
std::optional<uint8_t> peek_identifier(std::string_view datagram);
std::string_view peek_authenticator(std::string_view datagram);

}  // namespace stackbond::radius
