#pragma once

#include "net/bpf/ring_reader.h"
#include "net/udp_receiver.h"

struct datagram_ring_bpf;

namespace stackbond {

// Receives the datagrams of a UDP socket without a system call. A BPF program copies each one into a ring and frees it,
// on the CPU that has it in its cache (journal/server_io.md). Empty datagrams are dropped.
class DatagramRing {
 public:
  // `ring_size` is a power of two of at least 128 KiB. Throws std::system_error, also without CAP_BPF.
  DatagramRing(const UdpSocket& socket, uint32_t ring_size);

  // Readable from the arrival of a datagram until an empty batch is released.
  [[nodiscard]] int get_descriptor() const;
  // Returns the next datagrams, which are valid until release_batch().
  std::span<const ReceivedDatagram> read_batch();
  // Returns true if the ring had more than this batch.
  bool release_batch();
  // Returns how many datagrams or GRO batches were dropped because the ring was full.
  [[nodiscard]] uint32_t get_drop_count() const;

 private:
  std::unique_ptr<datagram_ring_bpf, void (*)(datagram_ring_bpf*)> object_;
  RingReader reader_;
  SocketAddress local_address_;
  std::vector<ReceivedDatagram> datagrams_;
  bool has_more_ = false;
};

}  // namespace stackbond
