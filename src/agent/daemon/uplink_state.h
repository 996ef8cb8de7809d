#pragma once

#include <string>
#include <vector>

#include "agent/daemon/agent_config.h"

namespace stackbond {

// What the kernel currently offers to one channel.
struct UplinkState {
  // 0 if the channel is not bound to an interface.
  unsigned interface_index = 0;
  // The usable source addresses. Empty if the uplink is unavailable.
  std::vector<IpAddress> addresses;
  // Set if `addresses` is empty.
  std::string unavailability_cause;
};

UplinkState read_uplink_state(const UplinkConfig& config);

}  // namespace stackbond
