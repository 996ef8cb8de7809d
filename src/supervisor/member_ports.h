#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

#include "base/address.h"

namespace stackbond::supervisor {

// A ledger member uses four consecutive TCP ports. The first is that of its element of `endpoints`.
enum class Port : uint16_t { client, peer, supervisor, staging };

// Throws std::invalid_argument unless `endpoint` is an IP address with a port that leaves room for the others.
inline std::string get_member_address(const std::string& endpoint, Port port) {
  constexpr uint16_t max_client_port = UINT16_MAX - static_cast<uint16_t>(Port::staging);
  std::optional<SocketAddress> address = SocketAddress::parse(endpoint);
  if (!address || address->port > max_client_port) {
    throw std::invalid_argument(
        fmt::format("invalid ledger endpoint {}: stackbond-ledger needs IP_ADDRESS:PORT with a port up to {}", endpoint,
                    max_client_port));
  }
  address->port += static_cast<uint16_t>(port);
  return address->to_string();
}

inline std::string get_member_url(const std::string& endpoint, Port port) {
  return "https://" + get_member_address(endpoint, port);
}

}  // namespace stackbond::supervisor
