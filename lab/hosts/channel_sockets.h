#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "lab/run/generator_report.h"
#include "lab/workload/channel_addresses.h"
#include "net/event_loop.h"
#include "net/udp_receiver.h"

namespace stackbond::lab {

// Translates each public address of an emulated channel to a UDP socket of its own on the host's address.
class ChannelSockets {
 public:
  // `path.local` is the channel's emulated address.
  using Handler = std::function<void(const DatagramPath& path, ByteView datagram, TimePoint now)>;

  ChannelSockets(EventLoop& loop, const IpAddress& host_address, const ChannelAddresses& addresses,
                 Handler handle_datagram);

  // Throws std::system_error if the host has no free port or descriptor.
  void send_datagram(const DatagramPath& path, ByteView datagram);
  // Closes the sockets of addresses that their channels have stopped using.
  void close_retired_sockets(TimePoint now);
  // Returns the datagram counts.
  [[nodiscard]] ShardStatistics get_statistics() const;

 private:
  const UdpSocket& open_socket(const SocketAddress& channel_address);
  void read_socket(const UdpSocket& socket, const SocketAddress& channel_address);

  EventLoop& loop_;
  IpAddress host_address_;
  ChannelAddresses addresses_;
  Handler handle_datagram_;
  UdpReceiver receiver_;
  absl::flat_hash_map<SocketAddress, std::unique_ptr<UdpSocket>> sockets_;
  absl::flat_hash_map<std::pair<size_t, ChannelIndex>, SocketAddress> current_addresses_;
  // In the order of their closing times.
  std::deque<std::pair<TimePoint, SocketAddress>> retired_addresses_;
  ShardStatistics statistics_;
};

}  // namespace stackbond::lab
