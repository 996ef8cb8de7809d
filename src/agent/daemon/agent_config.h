#pragma once

#include "agent/site_config.h"

namespace stackbond {

// Throws ConfigError.
AgentConfig read_agent_config(const ConfigFile& file);

}  // namespace stackbond
