#pragma once

#include <filesystem>
#include <string>

#include "lab/scenario/scenario.h"

namespace stackbond::lab {

enum class CorePortKind { geneve, tun };

struct DeploymentOptions {
  ServerSettings servers;
  // Applies where `servers` has no gateway count.
  size_t default_gateway_count = 1;
  CorePortKind core_port = CorePortKind::geneve;
  // True: channel_prefix is local in the sites' namespace, so a socket there can send from any of its addresses with
  // IP_PKTINFO. False: that namespace forwards, and the caller routes channel_prefix to a device.
  bool has_local_channel_addresses = true;
  // Receives keys, configuration files and logs. Empty: a file system in memory that ends with this process.
  std::filesystem::path directory;
  // Namespaces are named PREFIX-server-0 and so on. Empty: they have no names, and nothing outlives this process even
  // if it is killed.
  std::string namespace_prefix;

  [[nodiscard]] size_t get_gateway_count() const { return servers.gateway_count.value_or(default_gateway_count); }
};

}  // namespace stackbond::lab
