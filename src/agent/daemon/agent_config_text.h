#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "crypto/keys.h"

namespace stackbond {

struct AgentConfigValues {
  BundleId subscriber_id{};
  Key group_public_key{};
  HostAndPort server;
  std::string private_key_file = "/etc/stackbond/site.key";
  // The destinations that the site sends through the bundle.
  std::vector<IpPrefix> routes;
  // One uplink interface per channel.
  std::vector<std::string> interfaces;
};

// Returns the text of an agent.toml. It holds no secret.
std::string format_agent_config(const AgentConfigValues& values);

// Returns `text` as a TOML string in one line.
std::string quote_toml_string(const std::string& text);

}  // namespace stackbond
