#pragma once

#include "supervisor/daemon/supervisor_config.h"

namespace stackbond::supervisor {

// Runs one ledger member until `termination_descriptor` is readable. Throws std::runtime_error if it cannot start, or
// if its disk fails.
void run_supervisor(const SupervisorConfig& config, int termination_descriptor);

}  // namespace stackbond::supervisor
