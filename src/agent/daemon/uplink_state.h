#pragma once

#include <string>
#include <vector>

#include "agent/daemon/agent_config.h"
#include "net/udp_socket.h"
#include "wire/channel_report.h"

namespace stackbond {

// Why a channel does not work, for the owner and in words.
struct UplinkFailure {
  ChannelFailure kind = ChannelFailure::none;
  std::string message;
};

// What the kernel currently offers to one channel.
struct UplinkState {
  // 0 if the channel is not bound to an interface.
  unsigned interface_index = 0;
  // The usable source addresses. Empty if the uplink is unavailable.
  std::vector<IpAddress> addresses;
  // Set if `addresses` is empty.
  UplinkFailure failure;
};

UplinkState read_uplink_state(const UplinkConfig& config);

// Returns the address of `state` from which to dial the IPv6 address `server`, or nothing if the uplink has no route
// to it. The kernel's own choice may be another uplink's address, as when this uplink's address is deprecated.
std::optional<IpAddress> find_ipv6_source(const UplinkState& state, const SocketAddress& server);

// Returns the address to which a socket for `server` is bound. It may be the wildcard.
IpAddress select_source_address(const UplinkConfig& config, const UplinkState& state, const SocketAddress& server);

}  // namespace stackbond
