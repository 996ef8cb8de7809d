#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "crypto/keys.h"
#include "group/seed_bid.h"
#include "multilink/link_options.h"

namespace stackbond {

struct ServerOptions {
  ServerId server_id{};
  std::string name;
  Key group_key{};
  // The Noise static key, which every server of the group has.
  KeyPair identity;

  // Where sites reach this server. No address is a wildcard.
  std::vector<SocketAddress> published_addresses;
  // UDP for the control thread's messages, TCP for management queries.
  SocketAddress control_address;
  // UDP, shared by the workers.
  SocketAddress tunnel_address;
  // The MTU between servers. Small datagrams share a tunnel datagram up to this size.
  size_t fabric_mtu = 1500;
  // Send from this server to a site whenever the address that the site dialed is in published_addresses.
  bool is_direct_return_enabled = true;

  uint16_t worker_count = 1;
  SeedBid seed_bid;
  uint32_t max_bundles = 4096;
  uint32_t max_channels = 65536;
  // Divided evenly among the workers.
  size_t max_buffer_bytes = size_t{512} << 20;
  // Ownership ends when every channel of a bundle has been silent for this long.
  Duration idle_timeout = 60s;
  LinkOptions link;
};

}  // namespace stackbond
