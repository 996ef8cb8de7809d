#pragma once

#include <functional>
#include <optional>

#include "net/event_loop.h"
#include "wire/channel_transport.h"

namespace stackbond {

// Starts a non-blocking TCP connection. `source` may be a wildcard, and `interface_index` 0. Throws std::system_error.
// With `uses_min_segments`, the segments of both directions fit the minimum MTU of IPv4 too.
FileDescriptor connect_channel_socket(const IpAddress& source, unsigned interface_index, const SocketAddress& server,
                                      bool uses_min_segments = false);
// Throws std::system_error.
FileDescriptor open_channel_listener(const SocketAddress& address);

// Carries the datagrams of one channel over a TCP connection. Like a UDP socket it drops what exceeds a short queue,
// because the link repairs a loss sooner on another channel than it could wait for this one.
class DatagramStream {
 public:
  // For each of the stream's own queue and the kernel's unsent data.
  static constexpr size_t max_queue_size = size_t{32} << 10;

  // Called from the loop. Neither may destroy the stream.
  struct Handlers {
    std::function<void(ByteView)> handle_datagram;
    // The connection has failed, or the peer has closed it or sent a malformed record.
    std::function<void()> handle_closed = [] {};
  };

  // `descriptor` is from connect_channel_socket(), or was accepted by an open_channel_listener().
  DatagramStream(EventLoop& loop, FileDescriptor descriptor, Handlers handlers);
  DatagramStream(const DatagramStream&) = delete;
  DatagramStream& operator=(const DatagramStream&) = delete;
  // Resets the connection, so that the kernel keeps nothing of it.
  ~DatagramStream() { close_socket(); }

  [[nodiscard]] bool is_open() const { return descriptor_.is_open(); }
  // The caller fills the result before its next call. `size` is at most max_channel_datagram_size.
  MutableByteView append_datagram(size_t size);
  void send_datagram(ByteView datagram) { copy_bytes(datagram, append_datagram(datagram.size())); }
  // Writes what was appended. The loop writes whatever the kernel does not accept now.
  void flush();
  // Returns the number of retransmission timeouts since the peer last acknowledged new data.
  [[nodiscard]] int get_timeout_count() const;
  // Returns whether the kernel has accepted data, which it does only after the handshake.
  [[nodiscard]] bool is_connected() const { return is_open() && written_size_ > 0; }
  // Returns how many segments the peer has acknowledged so far, in any order, or nothing if it has acknowledged all.
  [[nodiscard]] std::optional<uint32_t> get_progress_count() const;

 private:
  void read_input();
  void write_output();
  void check_loss_rate() const;
  void close_socket();

  EventLoop& loop_;
  FileDescriptor descriptor_;
  Handlers handlers_;
  DatagramStreamParser parser_;
  Bytes output_;
  uint64_t written_size_ = 0;
  // The kernel did not accept all of the latest write.
  bool is_blocked_ = false;
};

}  // namespace stackbond
