#pragma once

#include "gateway/daemon/gateway_config.h"

namespace stackbond {

// Runs the gateway until `termination_descriptor` is readable. Throws std::runtime_error if it cannot start.
void run_gateway(const GatewayConfig& config, int termination_descriptor);

}  // namespace stackbond
