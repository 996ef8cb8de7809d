#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "base/config_file.h"

namespace stackbond {

// Where a channel leaves the site. At least one member is set.
struct UplinkConfig {
  std::string interface;
  std::optional<IpAddress> source_address;
};

struct AgentConfig {
  AgentOptions options;
  HostAndPort server;
  std::string device = "stackbond0";
  std::vector<IpPrefix> routes;
  // One element per channel.
  std::vector<UplinkConfig> uplinks;
};

// Throws ConfigError.
AgentConfig read_agent_config(const ConfigFile& file);

}  // namespace stackbond
