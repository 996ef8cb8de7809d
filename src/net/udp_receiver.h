#pragma once

#include <sys/socket.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"
#include "net/native_address.h"
#include "net/udp_socket.h"

namespace stackbond {

struct ReceivedDatagram {
  DatagramPath path;
  ByteView payload;
  // When the kernel received it, from a DatagramRing or with enable_arrival_times(). A step of the wall clock or
  // a time namespace can falsify it.
  TimePoint arrival_time = no_deadline;
};

// Appends the datagrams of a GRO batch to `datagrams`. A `segment_size` of 0 means a single datagram.
void split_segments(const ReceivedDatagram& batch, size_t segment_size, std::vector<ReceivedDatagram>& datagrams);

// The buffers for recvmmsg(). One instance serves all sockets of a thread.
class UdpReceiver {
 public:
  // A message is one datagram or one GRO batch. Each takes 64 KiB of address space.
  explicit UdpReceiver(size_t max_message_count = 64);

  // Reads one batch without blocking and splits GRO batches. The result is valid until the next call.
  std::span<const ReceivedDatagram> receive_batch(const UdpSocket& socket);
  // True if the last batch used every buffer, so that the socket probably has more.
  [[nodiscard]] bool is_batch_full() const { return message_count_ == messages_.size(); }

  // Calls `handle_batch(std::span<const ReceivedDatagram>, TimePoint now)` until the socket is empty or about
  // `max_count` datagrams have been read. Returns true if it stopped at `max_count`.
  template <typename Handler>
  bool receive_batches(const UdpSocket& socket, size_t max_count, Handler handle_batch) {
    for (size_t count = 0; count < max_count;) {
      const std::span<const ReceivedDatagram> datagrams = receive_batch(socket);
      count += datagrams.size();
      handle_batch(datagrams, read_monotonic_clock());
      if (!is_batch_full()) return false;
    }
    return true;
  }

 private:
  struct Slot {
    NativeAddress source;
    iovec buffer;
    alignas(cmsghdr) std::array<uint8_t, CMSG_SPACE(sizeof(in6_pktinfo)) + CMSG_SPACE(sizeof(int)) +
                                             CMSG_SPACE(sizeof(timespec))> control;
  };

  void reset_message(size_t index);
  TimePoint convert_timestamp(const timespec& timestamp);
  void split_message(size_t index, const SocketAddress& local_address);

  std::unique_ptr<uint8_t[]> buffers_;  // NOLINT(modernize-avoid-c-arrays): uninitialized, so that pages stay untouched
  std::vector<Slot> slots_;
  std::vector<mmsghdr> messages_;
  size_t message_count_ = 0;
  // The monotonic clock minus the wall clock, once a message of the batch has needed it.
  std::optional<Duration> clock_offset_;
  std::vector<ReceivedDatagram> datagrams_;
};

}  // namespace stackbond
