#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>

#include "base/address.h"
#include "lab/deployment/network_namespace.h"

struct mnl_socket;
struct nlmsghdr;

namespace stackbond::lab {

using MacAddress = std::array<uint8_t, 6>;

// The two rtnetlink requests that are too frequent or too urgent for starting `ip`. IPv4 only. Not thread-safe.
class RouteSocket {
 public:
  RouteSocket(const NetworkNamespace& network_namespace, const char* device_name);

  // Creates or replaces a permanent neighbour entry on the device.
  void set_neighbour(const IpAddress& address, const MacAddress& mac_address);
  // Returns the next hop of a UDP flow, or nothing if its route has none.
  std::optional<IpAddress> find_next_hop(const SocketAddress& source, const SocketAddress& destination);

 private:
  nlmsghdr* start_request(uint16_t type, uint16_t flags);
  // Sends the request in `buffer_` and returns the one reply. Throws std::system_error if it is an error.
  const nlmsghdr* exchange_request();

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  unsigned device_index_ = 0;
  alignas(8) std::array<char, 1024> buffer_{};
};

}  // namespace stackbond::lab
