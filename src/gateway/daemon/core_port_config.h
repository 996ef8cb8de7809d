#pragma once

#include <filesystem>
#include <string>
#include <variant>
#include <vector>

#include "base/address.h"

namespace stackbond {

struct IpLinkConfig {
  // One address of each router, on a directly connected Ethernet network.
  std::vector<IpAddress> routers;
};

struct TunLinkConfig {
  std::string device;
};

struct GeneveLinkConfig {
  SocketAddress local_address;
  SocketAddress remote_address;
  // The interface through which `remote_address` is reached. Empty: that of its route at the start.
  std::string device;
};

// The IPv6 addresses of this host and of a router on their link.
struct Ipv6Link {
  IpAddress local_address;
  IpAddress router_address;
};

struct CorePortConfig {
  std::variant<IpLinkConfig, TunLinkConfig, GeneveLinkConfig> link;
  // Empty, or one for each router of `link`.
  std::vector<Ipv6Link> ipv6_links;
  // No subscriber's packet is sent to these prefixes or hosts, nor to either end of the link. A host may be a name.
  std::vector<IpPrefix> private_prefixes;
  std::vector<std::string> private_hosts;
  // For each thread: 200 ms at 4 Gbit/s.
  uint32_t ring_size = 128 << 20;
  // See ledger::GatewayRecord::max_subscribers.
  uint32_t max_bundle_count = 0;
  // See BirdOptions::socket_path.
  std::filesystem::path bird_socket_path;
};

}  // namespace stackbond
