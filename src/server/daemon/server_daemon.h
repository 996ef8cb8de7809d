#pragma once

#include "server/daemon/server_config.h"

namespace stackbond {

// Runs the server until `termination_descriptor` is readable. Throws std::runtime_error if it cannot start.
void run_server(ServerConfig config, int termination_descriptor);

}  // namespace stackbond
