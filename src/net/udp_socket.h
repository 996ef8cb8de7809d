#pragma once

#include <cstdint>
#include <vector>

#include "base/address.h"
#include "net/file_descriptor.h"

namespace stackbond {

// The largest UDP payload over IPv4.
inline constexpr size_t max_udp_payload_size = 65507;

struct UdpOptions {
  // Its family is the socket's family. IpAddress::from_ipv4(0) and IpAddress{} are the wildcards; port 0 picks a port.
  SocketAddress local_address;
  // Binds the socket to an interface. 0 means any interface.
  unsigned interface_index = 0;
  // For a wildcard socket: use IP_PKTINFO to report each received datagram's destination address, and to send each
  // datagram from the local address of its path.
  bool has_per_datagram_address = false;
  // If true, a datagram above the path MTU is fragmented. If false, every datagram has DF set, ICMP does not lower the
  // path MTU, and a datagram above the interface MTU is a send error.
  bool is_fragmentation_allowed = false;
  bool is_gro_enabled = true;
  bool is_port_shared = false;
  // For each direction. Without CAP_NET_ADMIN, net.core.rmem_max and net.core.wmem_max limit it.
  int buffer_size = 8 << 20;
};

// A bound, unconnected, non-blocking UDP socket. UdpReceiver and UdpSender move its datagrams.
class UdpSocket {
 public:
  // Throws std::system_error.
  explicit UdpSocket(const UdpOptions& options);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  FileDescriptor release_descriptor() && { return std::move(descriptor_); }
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }
  [[nodiscard]] bool has_per_datagram_address() const { return has_per_datagram_address_; }
  [[nodiscard]] bool is_fragmentation_allowed() const { return is_fragmentation_allowed_; }
  // Makes a UdpReceiver set ReceivedDatagram::arrival_time. The kernel then reads its clock for every packet of the
  // host.
  void enable_arrival_times() const;
  // Returns the number of datagrams that the kernel dropped because the receive buffer was full.
  [[nodiscard]] uint32_t get_receive_drop_count() const;

 private:
  FileDescriptor descriptor_;
  SocketAddress local_address_;
  bool has_per_datagram_address_;
  bool is_fragmentation_allowed_;
};

// Opens `socket_count` sockets on one address. The kernel delivers each datagram to the socket whose index is
// get_steered_index() of the masked big-endian 32-bit value at `selector_offset` of the payload, and a shorter datagram
// to socket 0. It steers a GSO or GRO batch as a whole, by its first datagram.
std::vector<UdpSocket> open_steered_sockets(UdpOptions options, size_t socket_count, size_t selector_offset,
                                            uint32_t selector_mask = UINT32_MAX);

}  // namespace stackbond
