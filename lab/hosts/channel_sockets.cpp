#include "lab/hosts/channel_sockets.h"

#include "agent/agent.h"
#include "net/native_address.h"

namespace stackbond::lab {
namespace {

// About 300 ms of a channel at 25 Mbit/s.
constexpr int channel_buffer_size = 1 << 20;
// A search changes its port many times. Beyond this mean, the oldest ports close early, as in a full NAT.
constexpr size_t max_retired_sockets_per_channel = 3;

}  // namespace

ChannelSockets::ChannelSockets(EventLoop& loop, const IpAddress& host_address, const ChannelAddresses& addresses,
                               Handler handle_datagram)
    : loop_(loop), host_address_(host_address), addresses_(addresses), handle_datagram_(std::move(handle_datagram)) {}

void ChannelSockets::send_datagram(const DatagramPath& path, ByteView datagram) {
  const auto entry = sockets_.find(path.local);
  const UdpSocket& socket = entry != sockets_.end() ? *entry->second : open_socket(path.local);
  const NativeAddress destination = to_native_address(path.remote);
  ++statistics_.sent_datagram_count;
  if (sendto(socket.get_descriptor(), datagram.data(), datagram.size(), 0, &destination.generic,
             destination.get_size()) < 0) {
    ++statistics_.lost_datagram_count;
  }
}

const UdpSocket& ChannelSockets::open_socket(const SocketAddress& channel_address) {
  const UdpOptions options{.local_address = {host_address_}, .buffer_size = channel_buffer_size};
  const UdpSocket& socket = *(sockets_[channel_address] = std::make_unique<UdpSocket>(options));
  loop_.add_descriptor(socket.get_descriptor(),
                       [this, &socket, channel_address] { read_socket(socket, channel_address); });
  const ChannelId id = addresses_.find_channel(channel_address.address);
  const auto [current, is_first] = current_addresses_.try_emplace({id.site_index, id.channel}, channel_address);
  if (!is_first) {
    retired_addresses_.emplace_back(read_monotonic_clock() + retired_port_lifetime,
                                    std::exchange(current->second, channel_address));
  }
  return socket;
}

void ChannelSockets::read_socket(const UdpSocket& socket, const SocketAddress& channel_address) {
  const TimePoint now = read_monotonic_clock();
  for (const ReceivedDatagram& datagram : receiver_.receive_batch(socket)) {
    ++statistics_.received_datagram_count;
    handle_datagram_({channel_address, datagram.path.remote}, datagram.payload, now);
  }
}

void ChannelSockets::close_retired_sockets(TimePoint now) {
  const size_t max_count = max_retired_sockets_per_channel * current_addresses_.size();
  for (; retired_addresses_.size() > max_count ||
         (!retired_addresses_.empty() && retired_addresses_.front().first <= now);
       retired_addresses_.pop_front()) {
    const auto entry = sockets_.extract(retired_addresses_.front().second);
    statistics_.lost_datagram_count += entry.mapped()->get_receive_drop_count();
    loop_.remove_descriptor(entry.mapped()->get_descriptor());
  }
}

ShardStatistics ChannelSockets::get_statistics() const {
  ShardStatistics statistics = statistics_;
  for (const auto& [address, socket] : sockets_) statistics.lost_datagram_count += socket->get_receive_drop_count();
  return statistics;
}

}  // namespace stackbond::lab
