#pragma once

#include <sys/socket.h>

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/io.h"
#include "net/frame_batch.h"
#include "net/frame_socket.h"
#include "net/native_address.h"
#include "net/udp_socket.h"

namespace stackbond {

struct UdpSenderOptions {
  // A larger datagram is sent alone, and never as a frame. The kernel fragments no GSO segment, so on a socket that
  // allows fragmentation this should be the largest payload within the MTU.
  size_t max_segment_size = max_udp_payload_size;
  // For a receiver that uses open_steered_sockets(): datagrams share a GSO batch only if their 32-bit values at this
  // offset are equal.
  std::optional<size_t> selector_offset;
  // If set, the datagrams of frequently used paths leave through it. It must outlive the sender, and `path.local` of
  // every datagram must be its source address.
  FrameSocket* frame_socket = nullptr;
  // If set, it takes the frames with a single datagram in place of `frame_socket`. It must outlive the sender.
  FrameBatch* frame_batch = nullptr;
};

struct UdpSendCounters {
  uint64_t sent_datagrams = 0;
  // Each is one datagram or one GSO batch.
  uint64_t sent_messages = 0;
  // The messages that left through the frame socket or the frame batch, and those of the latter.
  uint64_t sent_frames = 0;
  uint64_t batched_frames = 0;
  uint64_t failed_datagrams = 0;
  // Those of them that exceeded the interface's MTU, which is a normal result of an MTU probe.
  uint64_t oversized_datagrams = 0;
  // Of the latest other failure.
  int last_error_number = 0;
};

// Queues datagrams and sends them with sendmmsg(). The datagrams of one path become GSO batches, even if other paths
// interleave with them, and keep their order. A datagram that the kernel rejects is dropped and counted, and affects no
// other. Never blocks.
class UdpSender final : public DatagramSender {
 public:
  // `socket` must outlive the sender.
  explicit UdpSender(const UdpSocket& socket, const UdpSenderOptions& options = {});

  // Calls flush() first if the queue is full. `path.local` matters only if the socket has per-datagram addresses.
  MutableByteView append_datagram(const DatagramPath& path, size_t size) override;
  // Sets the DSCP and the ECN field of the datagrams that are appended from now on. A frame socket ignores it.
  void set_traffic_class(uint8_t traffic_class) { traffic_class_ = traffic_class; }
  // Sets SCM_TXTIME of the datagrams that the next flush() sends, or none for 0. It requires SO_TXTIME on the socket. A
  // frame socket ignores it.
  void set_transmit_time(uint64_t time_ns) { transmit_time_ns_ = time_ns; }
  // Returns false if append_datagram() could call flush().
  [[nodiscard]] bool has_capacity(size_t size) const;

  // Sends the queue. Returns the queue indexes of the rejected datagrams, valid until the next call on this sender.
  std::span<const uint32_t> flush();
  // Sends the queue, and frees its memory until the next append_datagram().
  void release_queue();

  [[nodiscard]] const UdpSendCounters& get_counters() const { return counters_; }

 private:
  static constexpr uint32_t no_index = UINT32_MAX;
  static constexpr size_t max_control_size =
      CMSG_SPACE(sizeof(in6_pktinfo)) + 2 * CMSG_SPACE(sizeof(int)) + CMSG_SPACE(sizeof(uint64_t));

  struct Datagram {
    DatagramPath path;
    uint32_t offset = 0;
    uint32_t size = 0;
    uint8_t traffic_class = 0;
    // The next datagram of the same batch.
    uint32_t next_index = no_index;
  };

  // Datagrams of one path, traffic class and size. Only the last may be shorter.
  struct Batch {
    uint32_t first_index = 0;
    uint32_t last_index = 0;
    uint32_t datagram_count = 0;
    // The previous batch of the same path.
    uint32_t previous_index = no_index;
    bool is_frame = false;
    bool takes_frame_batch = false;
    FrameHeader frame_header;
    NativeAddress destination;
    alignas(cmsghdr) std::array<uint8_t, max_control_size> control;
  };

  void allocate_queue();
  [[nodiscard]] bool can_continue_run(const DatagramPath& path, size_t size) const;
  // Returns the entry of batch_table_ for `path`.
  uint32_t& find_batch_index(const DatagramPath& path);
  void add_to_batch(uint32_t index, uint32_t& batch_index);
  [[nodiscard]] bool can_extend(const Batch& batch, const Datagram& datagram) const;
  [[nodiscard]] uint32_t read_selector(const Datagram& datagram) const;
  void append_payload_vectors(const Batch& batch);
  msghdr build_udp_message(Batch& batch);
  void write_frame_header(Batch& batch) const;
  msghdr build_message(Batch& batch);
  // Sends the single datagrams that no message of their path precedes, if there are enough of them.
  void send_single_frames();
  void send_frame_batch(std::span<const uint32_t> batch_indexes);
  void send_messages();
  void handle_rejected_batch(const Batch& batch);
  void send_separately(const Batch& batch);
  void record_failure(uint32_t index);

  const UdpSocket& socket_;
  UdpSenderOptions options_;
  Bytes buffer_;
  size_t buffer_used_size_ = 0;
  uint8_t traffic_class_ = 0;
  uint64_t transmit_time_ns_ = 0;
  std::vector<Datagram> datagrams_;
  std::vector<Batch> batches_;
  // An open-addressing hash table from a path to the index of its latest batch.
  std::vector<uint32_t> batch_table_;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> messages_;
  // The batches of send_single_frames(), and then the batch of each message.
  std::vector<uint32_t> batch_indexes_;
  std::vector<uint32_t> failed_indexes_;
  UdpSendCounters counters_;
};

}  // namespace stackbond
