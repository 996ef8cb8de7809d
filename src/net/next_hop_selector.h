#pragma once

#include <optional>
#include <string>

#include "base/address.h"

namespace stackbond {

// Selects the IPv6 next hop that a host announces if one of its interfaces has no link-local address.
class NextHopSelector {
 public:
  // Uses the interface that has `local_address`, if any. Throws std::system_error.
  explicit NextHopSelector(const IpAddress& local_address);

  // Returns a global address of the interface, or nothing if it has a usable link-local one. It does not wait for the
  // RTNL lock. It prefers `current_address` while the host has it, because the routers may not reach a newer one.
  [[nodiscard]] std::optional<IpAddress> find_global_address(const std::optional<IpAddress>& current_address) const;

 private:
  std::string interface_name_;
};

}  // namespace stackbond
