#pragma once

// What a channel needs to run over TCP where UDP is blocked. See docs/protocol.md.

#include <array>
#include <functional>
#include <optional>

#include "base/address.h"
#include "wire/channel_header.h"

namespace stackbond {

STACKBOND_NAMED_ENUM(ChannelTransport, udp, tcp);

// Within the group, the path of a TCP connection has the local port 0. No server publishes that port, so an owner
// always replies through the ingress server.
inline DatagramPath make_tcp_path(const IpAddress& local, const SocketAddress& remote) { return {{local, 0}, remote}; }

inline ChannelTransport get_transport(const DatagramPath& path) {
  return path.local.port == 0 ? ChannelTransport::tcp : ChannelTransport::udp;
}

// Any server answers a ping with a pong of the same size, whatever the state of the bundle. The token is random, so a
// sender off the path cannot forge the pong.
using PingDatagram = std::array<uint8_t, channel_header_size + sizeof(uint64_t)>;

PingDatagram make_ping(BundleId bundle_id, uint64_t token);
// Returns nothing unless `datagram` is a ping.
std::optional<PingDatagram> make_pong(ByteView datagram);

// In a TCP stream, each datagram follows its size.
inline constexpr size_t stream_length_size = sizeof(uint16_t);
// The start of a stream up to the bundle of its first datagram.
inline constexpr size_t stream_selector_size = stream_length_size + worker_selector_offset + sizeof(BundleId);

// Returns nothing if `start` cannot be the first stream_selector_size bytes of a stream.
std::optional<BundleId> parse_stream_selector(ByteView start);

// Splits a TCP stream into datagrams. It keeps at most one incomplete datagram.
class DatagramStreamParser {
 public:
  // Calls `handle_datagram` for each datagram that `data` completes. Returns false at a size that no channel datagram
  // has. The stream must then be closed.
  bool parse_data(ByteView data, const std::function<void(ByteView)>& handle_datagram);

 private:
  // Starts with the length field.
  Bytes incomplete_record_;
};

}  // namespace stackbond
