#pragma once

// The outputs of sans-I/O components. Daemons implement them with sockets and the simulator with queues. An
// implementation never calls back into the component from one of these functions.
//
// Every component has handle_*() functions for its inputs and `TimePoint poll(TimePoint now)`, which runs expired
// timers, emits pending output and returns the next deadline. The caller calls poll() after each batch of inputs and
// at that deadline, and then transmits what was appended.

#include <cstddef>
#include <cstdint>

#include "base/address.h"
#include "base/bytes.h"

namespace stackbond {

class DatagramSender {
 public:
  virtual ~DatagramSender() = default;
  // Queues a UDP datagram of `size` bytes. The caller fills the result before its next call on this sender.
  virtual MutableByteView append_datagram(const DatagramPath& path, size_t size) = 0;

  void send_datagram(const DatagramPath& path, ByteView datagram) {
    copy_bytes(datagram, append_datagram(path, datagram.size()));
  }
};

// Identifies a TCP connection. Never 0 and never reused.
enum class StreamId : uint64_t {};

// A component learns of an accepted connection from its first handle_stream_data(), and of a failed or closed
// connection from handle_stream_closed(). Neither is called after close_stream().
class StreamTransport {
 public:
  virtual ~StreamTransport() = default;
  // Starts connecting. Data may be appended at once.
  virtual StreamId connect_stream(const SocketAddress& remote) = 0;
  // Queues `size` bytes. The caller fills the result before its next call on this transport.
  virtual MutableByteView append_stream_data(StreamId stream_id, size_t size) = 0;
  // Returns the number of queued bytes that the kernel has not accepted yet.
  [[nodiscard]] virtual size_t get_backlog_size(StreamId stream_id) const = 0;
  // Returns how many segments TCP has retransmitted, which tells a lossy path from a slow reader.
  [[nodiscard]] virtual uint64_t get_retransmission_count(StreamId /*stream_id*/) const { return 0; }
  // Returns how many of the process's descriptors the listener may spend on peers that have not authenticated.
  [[nodiscard]] virtual size_t get_descriptor_share() const { return SIZE_MAX; }
  virtual void close_stream(StreamId stream_id) = 0;
};

}  // namespace stackbond
