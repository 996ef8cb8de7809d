#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/config_file.h"
#include "provisioning/radius_config.h"

namespace stackbond {

// Both ends of the BGP session between a host and a router, which are on one Ethernet network.
struct RouterLink {
  IpAddress host_address;
  IpAddress router_address;
};

struct HostPlan {
  uint16_t id = 0;
  std::string name;
  // On the private network.
  IpAddress address;
  // The addresses at which sites reach this host. Empty unless it is a server.
  std::vector<IpAddress> published_addresses;
  // One for each element of BgpPlan::router_addresses. Empty unless the host is a server or a gateway.
  std::vector<RouterLink> links;
  bool is_ledger_member = false;
  bool is_server = false;
  bool is_gateway = false;
  bool is_radius_client = false;
};

struct BgpPlan {
  // One for each router. It is also the router's identifier.
  std::vector<IpAddress> router_addresses;
  uint32_t router_as = 0;
  uint32_t host_as = 0;
};

// The input of `stackbondctl init`.
struct GroupPlan {
  // What sites dial: an IP address that every server has, or a DNS name.
  HostAndPort published_address;
  // The addresses that every server has.
  std::vector<IpAddress> anycast_addresses;
  // They cover every pool and every routed prefix.
  std::vector<IpPrefix> subscriber_prefixes;
  // No subscriber may reach them. Unless empty, they cover every host and every router.
  std::vector<IpPrefix> private_prefixes;
  std::optional<BgpPlan> bgp;
  // The gateways' interface toward the router, if the core port is Geneve.
  std::optional<std::string> geneve_device;
  std::optional<radius::GroupOptions> radius;
  std::vector<HostPlan> hosts;
  // TOML text that is copied into each server's or gateway's file.
  std::string server_settings;
  std::string gateway_settings;
};

// Throws ConfigError.
GroupPlan read_group_plan(const ConfigFile& file);

}  // namespace stackbond
