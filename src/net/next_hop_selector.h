#pragma once

#include <optional>
#include <string>

#include "base/address.h"
#include "base/time.h"
#include "net/router_echo_socket.h"

namespace stackbond {

// Selects the IPv6 next hop that a host announces if BIRD may know no link-local address of one of its interfaces.
class NextHopSelector {
 public:
  // Uses the interface that has `local_address`, if any. Throws std::system_error.
  explicit NextHopSelector(const IpAddress& local_address);

  // Without a usable link-local address, returns a global one of the interface: one whose prefix the BGP routers have
  // confirmed, else `current_address`, else the newest. With a link-local address, returns a confirmed one if that
  // address has appeared during a BGP session, and otherwise nothing. It does not wait for the RTNL lock.
  std::optional<IpAddress> find_global_address(const std::optional<IpAddress>& current_address, TimePoint now);

 private:
  void update_confirmed_address(unsigned interface_index, const std::optional<IpAddress>& current_address,
                                TimePoint now);

  std::string interface_name_;
  bool has_link_local_address_ = false;
  // BIRD reads the link-local address only when a session starts.
  bool is_link_local_address_late_ = false;
  std::optional<IpAddress> confirmed_address_;
  // Opened for the first request.
  std::optional<RouterEchoSocket> echo_socket_;
  TimePoint next_request_time_ = distant_past;
};

}  // namespace stackbond
