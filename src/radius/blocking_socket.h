#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "net/file_descriptor.h"

namespace stackbond::radius {

// Returns false after `timeout`.
bool wait_until_readable(int descriptor, Duration timeout);
bool wait_until_any_readable(const std::vector<int>& descriptors, Duration timeout);

// A UDP socket for a thread without an event loop. Its functions throw std::system_error.
class BlockingSocket {
 public:
  struct Datagram {
    SocketAddress source;
    std::string bytes;
    // When the kernel received it.
    std::chrono::sys_time<std::chrono::microseconds> arrival_time;
  };

  explicit BlockingSocket(const SocketAddress& local_address);
  // The socket receives only from `peer`, and reports the ICMP errors of its datagrams.
  static BlockingSocket connect_to_peer(const SocketAddress& peer);

  void send_datagram(const SocketAddress& destination, std::string_view bytes) const;
  [[nodiscard]] std::optional<Datagram> receive_datagram(Duration timeout) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  [[nodiscard]] const SocketAddress& get_local_address() const { return local_address_; }

 private:
  FileDescriptor descriptor_;
  SocketAddress local_address_;
};

}  // namespace stackbond::radius
