#pragma once

#include <optional>
#include <string>
#include <vector>

#include "agent/agent.h"
#include "base/config_file.h"

namespace stackbond {

// Where a channel leaves the site. At least one of the first two members is set.
struct UplinkConfig {
  std::string interface;
  std::optional<IpAddress> source_address;
  // Replaces the next hop of the interface's default route.
  std::optional<IpAddress> gateway;
};

struct AgentConfig {
  AgentOptions options;
  std::filesystem::path private_key_path;
  // Holds the OutageRecord.
  std::filesystem::path state_path;
  HostAndPort server;
  std::string device = "stackbond0";
  std::vector<IpPrefix> routes;
  // Gets the subscriber's IPv6 prefix. May be empty.
  std::string lan_interface;
  bool has_policy_routing = true;
  // Channel N has the routing table and the rule priority first_routing_table + N. The number after those of all
  // possible channels is that of set_forwarding_blocked().
  uint32_t first_routing_table = 4700;
  // One element per channel.
  std::vector<UplinkConfig> uplinks;
};

// Throws ConfigError.
AgentConfig read_agent_config(const ConfigFile& file);

}  // namespace stackbond
