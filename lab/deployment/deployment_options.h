#pragma once

#include <filesystem>
#include <string>

#include "base/address.h"
#include "lab/deployment/address_plan.h"
#include "lab/scenario/scenario.h"

namespace stackbond::lab {

// The addresses of a deployment on existing hosts, which replace those of address_plan.h.
struct ListedHosts {
  std::vector<IpAddress> ledger_members;
  std::vector<IpAddress> servers;
  std::vector<IpAddress> gateways;
  // One for each gateway, or one for all.
  std::vector<IpAddress> cores;
  // The interface by which each gateway reaches the core. Empty: that of its route.
  std::string core_device;
};

struct DeploymentOptions {
  ServerSettings servers;
  // Applies where `servers` has no gateway count.
  size_t default_gateway_count = min_default_gateway_count;
  CorePortKind core_port = CorePortKind::geneve;
  // True: channel_prefix is local in the sites' namespace, so a socket there can send from any of its addresses with
  // IP_PKTINFO, and a CoreRing gets the packets for the core. False: that namespace forwards, the caller
  // routes channel_prefix to a device, and the core's kernel answers.
  bool has_local_channel_addresses = true;
  // Receives keys, configuration files and logs. Empty: a file system in memory that ends with this process.
  std::filesystem::path directory;
  // Namespaces are named PREFIX-server-0 and so on. Empty: they have no names, and nothing outlives this process even
  // if it is killed.
  std::string namespace_prefix;
  // Only configuration.h reads it.
  std::optional<ListedHosts> listed_hosts;

  [[nodiscard]] size_t get_gateway_count() const { return servers.gateway_count.value_or(default_gateway_count); }
  // The servers of a zone that is cut off still reach the sites, so the sites' router must obey their announcements.
  [[nodiscard]] bool follows_server_routes() const { return servers.zones.count > 1 && !listed_hosts; }
  [[nodiscard]] HostLayout get_layout() const { return {servers.count, get_gateway_count(), servers.zones.count}; }
};

}  // namespace stackbond::lab
