#pragma once

#include <string>
#include <vector>

#include "base/address.h"
#include "base/ids.h"
#include "crypto/group_keyring.h"
#include "group/seed_bid.h"
#include "multilink/link_options.h"

namespace stackbond {

struct ServerOptions {
  ServerId server_id{};
  std::string name;
  // Both are as in ledger::GatewayRecord.
  std::string host;
  std::string zone;
  GroupKeyring group_key;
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
  // Send frequent flows as Ethernet frames, past the kernel's IP stack.
  bool is_packet_socket_enabled = true;

  // A restricted subscriber exchanges packets only with these.
  std::vector<IpPrefix> restricted_prefixes;

  uint16_t worker_count = 1;
  SeedBid seed_bid;
  uint32_t max_bundles = 4096;
  uint32_t max_channels = 65536;
  // 0 closes the TCP ports of published_addresses.
  uint32_t max_tcp_channels = 16384;
  // Divided evenly among the workers.
  size_t max_buffer_bytes = size_t{512} << 20;
  // Ownership ends when every channel of a bundle has been silent for this long.
  Duration idle_timeout = 60s;
  // After SIGTERM the server hands over its bundles and channels for at most this long.
  Duration drain_timeout = 30s;
  // A bundle gets new traffic keys after this many datagrams, counting both directions. It is half of the AES-GCM limit
  // for datagrams of up to 2,048 bytes (RFC 9001, appendix B.1.1).
  uint64_t max_term_datagram_count = uint64_t{1} << 27;
  // The gap timeout covers two repairs on a geostationary channel, which can be all that a server's failure leaves a
  // site.
  LinkOptions link{.gap_timeout = 2s};
};

}  // namespace stackbond
