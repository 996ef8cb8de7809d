#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/config_file.h"
#include "operations/zone_risks.h"
#include "provisioning/radius_config.h"

namespace stackbond {

// Both ends of the BGP session between a host and a router, which are on one Ethernet network.
struct RouterLink {
  // Into BgpPlan::routers.
  size_t router_index = 0;
  IpAddress host_address;
  IpAddress router_address;
  // The next hops of the session's IPv6 routes. Without one, BIRD takes the link's address when the session starts.
  std::optional<IpAddress> host_ipv6_address;
  std::optional<IpAddress> router_ipv6_address;
};

struct HostPlan {
  uint16_t id = 0;
  std::string name;
  // On the private network.
  IpAddress address;
  std::optional<IpAddress> ipv6_address;
  // Empty if the plan has no zones.
  std::string zone;
  // The addresses at which sites reach this host. Empty unless it is a server.
  std::vector<IpAddress> published_addresses;
  // One for each router of its zone. Empty unless the host is a server or a gateway.
  std::vector<RouterLink> links;
  bool is_ledger_member = false;
  bool is_server = false;
  bool is_gateway = false;
  bool is_radius_client = false;

  // Returns null if the host has no session with that router.
  [[nodiscard]] const RouterLink* find_link(size_t router_index) const;
};

struct RouterAddresses {
  IpAddress address;
  std::optional<IpAddress> ipv6_address;
};

// Both ends of a router's BGP session with the provider's core, which are on one Ethernet network.
struct CoreSession {
  RouterAddresses router;
  RouterAddresses core;
};

// The inherited addresses are those on the private network of its hosts. The first is also its BGP identifier.
struct RouterPlan : RouterAddresses {
  // Returns its end of the session with `peer`.
  [[nodiscard]] const RouterAddresses& get_session_addresses(const RouterPlan& peer) const {
    return zone != peer.zone && backbone ? *backbone : *this;
  }

  // Empty if it serves all hosts.
  std::string zone;
  // On the network that joins the routers of different zones.
  std::optional<RouterAddresses> backbone;
  // Without it, the router passes on the default route that its kernel has.
  std::optional<CoreSession> core_session;
};

struct BgpPlan {
  static constexpr uint32_t bfd_multiplier = 4;

  std::vector<RouterPlan> routers;
  uint32_t router_as = 0;
  uint32_t host_as = 0;
  // 0 unless the routers have a core_session.
  uint32_t core_as = 0;
  // 0: the routers run no BFD.
  uint32_t bfd_interval_ms = 50;
  uint32_t hold_time_s = 9;
  // The key of the TCP MD5 signatures (RFC 2385). Empty: none.
  std::string password;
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
  // All that a restricted subscriber may reach.
  std::vector<IpPrefix> restricted_prefixes;
  std::optional<BgpPlan> bgp;
  // The gateways' interface toward the router, if the core port is Geneve.
  std::optional<std::string> geneve_device;
  std::optional<radius::GroupOptions> radius;
  std::vector<HostPlan> hosts;
  // The traffic of both directions that the thread counts are chosen for.
  std::optional<double> peak_gbps;
  // TOML text that is copied into each server's or gateway's file.
  std::string server_settings;
  std::string gateway_settings;
};

// Throws ConfigError.
GroupPlan read_group_plan(const ConfigFile& file);

// Returns nothing for a plan without zones.
std::optional<ZoneInventory> count_zone_hosts(const GroupPlan& plan);

// Returns the addresses of the hosts and the routers, on the private network and on their links.
std::set<IpAddress> list_private_addresses(const GroupPlan& plan);

// Returns the keys that the plan lacks for the next hops of its IPv6 routes, as a text for the operator. Empty if it
// lacks none or has no such route.
std::string format_missing_ipv6_keys(const GroupPlan& plan);

}  // namespace stackbond
