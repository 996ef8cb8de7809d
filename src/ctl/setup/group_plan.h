#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/config_file.h"

namespace stackbond {

struct HostPlan {
  uint16_t id = 0;
  std::string name;
  // On the private network.
  IpAddress address;
  // Set on servers of a group that is published under a DNS name.
  std::optional<IpAddress> public_address;
  bool is_ledger_member = false;
  bool is_server = false;
  bool is_gateway = false;
};

struct BgpPlan {
  IpAddress router_address;
  uint32_t router_as = 0;
  uint32_t host_as = 0;
};

// The input of `stackbondctl init`.
struct GroupPlan {
  // What sites dial: an IP address that every server has, or a DNS name.
  HostAndPort published_address;
  // They cover every pool and every routed prefix.
  std::vector<IpPrefix> subscriber_prefixes;
  std::optional<BgpPlan> bgp;
  std::vector<HostPlan> hosts;
  // TOML text that is copied into each server's or gateway's file.
  std::string server_settings;
  std::string gateway_settings;
};

// Throws ConfigError.
GroupPlan read_group_plan(const ConfigFile& file);

}  // namespace stackbond
