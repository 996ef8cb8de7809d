#pragma once

#include <limits>

#include "base/time.h"

namespace stackbond {

// How the state of the channels affects the treatment of the flows.
struct FlowLimits {
  // In bytes per second. A faster flow is a transfer.
  float max_real_time_rate = std::numeric_limits<float>::max();
  // The dominant channel is known to be wider than the fastest one, so a flow that may be a VPN starts on it too.
  bool times_unknown_flows = false;
  // The dominant channel uses late binding, so each new connection is held for this long instead of starting on it.
  Duration handshake_delay{};
};

}  // namespace stackbond
