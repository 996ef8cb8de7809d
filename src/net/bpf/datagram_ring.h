#pragma once

#include "net/bpf/ring_reader.h"
#include "net/udp_receiver.h"

struct datagram_ring_bpf;

namespace stackbond {

// Receives the datagrams of a UDP socket without a system call. A BPF program copies each one into a ring and frees it,
// on the CPU that has it in its cache (journal/server_io.md). Empty datagrams are dropped. Those with an urgent key
// have a ring of their own, so that they wait behind no others.
class DatagramRing {
 public:
  enum class Lane : uint8_t { normal, urgent };

  static constexpr uint32_t min_ring_size = 128 << 10;

  // Each size is a power of two of at least min_ring_size. Throws std::system_error, also without CAP_BPF.
  DatagramRing(const UdpSocket& socket, uint32_t ring_size, uint32_t urgent_ring_size = min_ring_size);

  // Readable from the arrival of a datagram until an empty batch is released.
  [[nodiscard]] int get_descriptor(Lane lane = Lane::normal) const;
  // Returns the next datagrams, which are valid until release_batch().
  std::span<const ReceivedDatagram> read_batch(Lane lane = Lane::normal);
  // Returns true if the ring had more than this batch.
  bool release_batch();
  // Makes the datagrams with `key` at urgent_key_offset urgent, until set_time() passes `end_time` by up to a second.
  // Keys that differ by a multiple of urgent_key_count are the same.
  void set_urgent_key(uint32_t key, TimePoint end_time);
  void set_time(TimePoint now);
  // Returns how many datagrams or GRO batches were dropped because the ring was full.
  [[nodiscard]] uint32_t get_drop_count() const;

 private:
  std::unique_ptr<datagram_ring_bpf, void (*)(datagram_ring_bpf*)> object_;
  std::array<RingReader, 2> readers_;
  // Of the latest read_batch().
  Lane lane_ = Lane::normal;
  SocketAddress local_address_;
  std::vector<ReceivedDatagram> datagrams_;
  bool has_more_ = false;
};

}  // namespace stackbond
