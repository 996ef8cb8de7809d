#pragma once

#include "net/file_descriptor.h"
#include "radius/coa_server.h"

namespace stackbond::radius {

// Returns false after `timeout`.
bool wait_until_readable(int descriptor, Duration timeout);

// A non-blocking UDP socket. Its functions throw std::system_error.
class DatagramSocket {
 public:
  explicit DatagramSocket(const SocketAddress& local_address);
  // The socket receives only from `peer`, and reports the ICMP errors of its datagrams.
  static DatagramSocket connect_to_peer(const SocketAddress& peer);

  void send_datagram(const SocketAddress& destination, std::string_view bytes) const;
  [[nodiscard]] std::optional<ReceivedDatagram> receive_datagram() const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace stackbond::radius
