#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

#include "base/address.h"

namespace stackbond::supervisor {

// A ledger member uses four consecutive TCP ports. The first is that of its element of `endpoints`.
enum class Port : uint16_t { client, peer, supervisor, staging };

inline constexpr uint16_t max_client_port = UINT16_MAX - static_cast<uint16_t>(Port::staging);

// Returns nothing unless `endpoint` is an IP address with a port that leaves room for the others.
inline std::optional<std::string> find_member_address(const std::string& endpoint, Port port) {
  std::optional<SocketAddress> address = SocketAddress::parse(endpoint);
  if (!address || address->port > max_client_port) return std::nullopt;
  address->port += static_cast<uint16_t>(port);
  return address->to_string();
}

// Throws std::invalid_argument where find_member_address() returns nothing.
inline std::string get_member_address(const std::string& endpoint, Port port) {
  if (const auto address = find_member_address(endpoint, port)) return *address;
  throw std::invalid_argument(
      fmt::format("invalid ledger endpoint {}: stackbond-ledger needs IP_ADDRESS:PORT with a port up to {}", endpoint,
                  max_client_port));
}

inline std::string get_member_url(const std::string& endpoint, Port port) {
  return "https://" + get_member_address(endpoint, port);
}

}  // namespace stackbond::supervisor
