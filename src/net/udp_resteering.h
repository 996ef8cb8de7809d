#pragma once

#include "base/io.h"
#include "base/steering.h"
#include "net/udp_receiver.h"

namespace stackbond {

// Describes one socket of open_steered_sockets(). The kernel steers a GRO batch by its first datagram, and a network
// card merges a flow's datagrams whatever their selectors. A UdpSender keeps them apart, so few batches are mixed.
struct SteeredSocket {
  // Returns true if `datagram` belongs to another socket. It then has been sent to the shared address once more, unless
  // it came from there.
  bool try_resteer_datagram(const ReceivedDatagram& datagram, DatagramSender& sender) const {
    const auto& [path, payload, arrival_time] = datagram;
    if (payload.size() < selector_offset + sizeof(uint32_t) ||
        get_steered_index(boost::endian::load_big_u32(&payload[selector_offset]), socket_count) == index) {
      return false;
    }
    if (path.remote != path.local) sender.send_datagram({path.local, path.local}, payload);
    return true;
  }

  size_t index = 0;
  size_t socket_count = 1;
  size_t selector_offset = 0;
};

}  // namespace stackbond
