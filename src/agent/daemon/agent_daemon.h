#pragma once

#include "agent/daemon/agent_config.h"

namespace stackbond {

// Runs the agent until `termination_descriptor` is readable. Throws std::runtime_error if it cannot start.
void run_agent(const AgentConfig& config, int termination_descriptor);

}  // namespace stackbond
