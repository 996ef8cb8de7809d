#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "lab/deployment/deployment_options.h"
#include "lab/deployment/fault_effects.h"
#include "lab/deployment/route_socket.h"
#include "lab/deployment/zone_link.h"

namespace stackbond::lab {

inline constexpr const char* core_device_name = "sbcore0";

// Totals of all ZoneLinks.
struct ZoneTraffic {
  uint64_t byte_count = 0;
  uint64_t overflow_count = 0;
};

// The namespaces of a deployment and the network between them. Each has a macvlan interface on one parent device, so a
// packet crosses the fabric in one hop, or between zones through a ZoneLink. Thread-safe.
class Fabric {
 public:
  explicit Fabric(const DeploymentOptions& options);

  [[nodiscard]] const NetworkNamespace& get_namespace(FabricHost host) const { return *namespaces_.at(host); }

  // Silently drops the packets of exactly these pairs.
  void set_blocked_pairs(const HostPairs& pairs);
  void set_zone_round_trip(Duration round_trip);
  [[nodiscard]] ZoneTraffic get_zone_traffic() const;
  // Sets or removes a route of the core's kernel. Only one thread may call it.
  void set_core_route(const IpPrefix& prefix, std::optional<size_t> gateway_index);
  // Sets the next hops of the published address. `is_in_rotation` has one element per server. Does nothing with DNS.
  void set_rotation(const std::vector<bool>& is_in_rotation) const;
  // Returns the server that datagrams from `source` to `published_address` reach, or nothing if none is in rotation.
  [[nodiscard]] std::optional<size_t> find_entry_server(const SocketAddress& source,
                                                        const SocketAddress& published_address) const;

 private:
  void create_links(const std::vector<FabricHost>& hosts);
  void configure_servers() const;
  void configure_sites() const;
  void configure_core() const;
  [[nodiscard]] MacAddress get_next_hop(FabricHost sender, FabricHost receiver) const;
  void set_neighbour(FabricHost host, FabricHost peer, const MacAddress& mac_address);
  void configure_tun_gateway(size_t gateway_index) const;

  DeploymentOptions options_;
  std::map<FabricHost, std::unique_ptr<NetworkNamespace>> namespaces_;
  // By the receiver's zone.
  std::map<size_t, ZoneLink> zone_links_;
  std::mutex mutex_;
  std::map<FabricHost, RouteSocket> route_sockets_;
  HostPairs blocked_pairs_;
  std::optional<RouteSocket> core_routes_;
};

}  // namespace stackbond::lab
