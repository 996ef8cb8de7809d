#pragma once

#include <vector>

#include "gateway/daemon/core_interface.h"
#include "gateway/daemon/ring_receiver.h"
#include "net/udp_endpoint.h"

namespace stackbond {

// Exchanges packets with one Geneve peer. Upstream packets carry their bundle, epoch and sequence number.
class GenevePort final : public CoreInterface {
 public:
  // Accepts datagrams from any port of the IP address of `remote_address`, because a Geneve sender varies its source
  // port. Throws std::system_error.
  GenevePort(const SocketAddress& local_address, const SocketAddress& remote_address);

  // Receives through a RingReceiver from now on. Call it before any other function. Throws std::system_error, and the
  // port then keeps reading its socket.
  void open_receive_ring(uint32_t ring_size);

  void write_packets(std::span<CorePacket> packets, const WriteOptions& options) override;
  [[nodiscard]] int get_descriptor() const override {
    return ring_ ? ring_->get_descriptor() : endpoint_.get_socket().get_descriptor();
  }
  bool read_packets(size_t max_count, const BatchHandler& handle_batch) override;
  uint64_t take_drop_count() override;

  [[nodiscard]] const SocketAddress& get_local_address() const { return path_.local; }

 private:
  void sort_into_runs(std::span<const CorePacket> packets);
  void flush_queued_packets();
  void handle_datagrams(std::span<const ReceivedDatagram> datagrams, const BatchHandler& handle_batch);
  void count_rejected_datagram(const SocketAddress& source);

  UdpEndpoint endpoint_;
  // A message can be a GRO batch of 64 KiB, and all of one call should fit into the L2 cache.
  UdpReceiver receiver_{16};
  std::optional<RingReceiver> ring_;
  std::vector<ByteView> received_packets_;
  DatagramPath path_;
  // Each element is a run index and a packet index.
  std::vector<std::pair<uint32_t, uint32_t>> send_order_;
  std::vector<size_t> run_sizes_;
  std::vector<CorePacket*> queued_packets_;
  uint64_t rejected_datagram_count_ = 0;
  uint32_t socket_drop_count_ = 0;
  uint64_t ring_drop_count_ = 0;
};

}  // namespace stackbond
