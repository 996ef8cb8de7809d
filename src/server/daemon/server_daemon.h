#pragma once

#include "server/daemon/server_config.h"

namespace stackbond {

// Runs the server until it has drained after a signal on the signalfd `termination_descriptor`. Throws
// std::runtime_error if it cannot start.
void run_server(ServerConfig config, int termination_descriptor);

}  // namespace stackbond
