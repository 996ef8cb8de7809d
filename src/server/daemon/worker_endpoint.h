#pragma once

#include <functional>

#include "net/bpf/datagram_ring.h"
#include "net/udp_drop_log.h"

namespace stackbond {

// The time in which the datagrams of a batch can have arrived.
struct ArrivalWindow {
  // Returns 0 if the arrival time is missing or impossible.
  [[nodiscard]] Duration get_queue_delay(const ReceivedDatagram& datagram) const {
    return datagram.arrival_time >= begin && datagram.arrival_time <= now ? now - datagram.arrival_time : Duration{};
  }

  TimePoint begin;
  TimePoint now;
};

// A worker's site or tunnel socket.
class WorkerEndpoint {
 public:
  using BatchHandler = std::function<void(std::span<const ReceivedDatagram>, ArrivalWindow)>;

  // `receiver` must outlive the endpoint.
  WorkerEndpoint(UdpSocket socket, const UdpSenderOptions& options, UdpReceiver& receiver, BatchHandler handle_batch);
  WorkerEndpoint(const WorkerEndpoint&) = delete;
  WorkerEndpoint& operator=(const WorkerEndpoint&) = delete;

  // Receives through a DatagramRing from now on, if the process may load one. It changes get_descriptor().
  void attach_ring();

  [[nodiscard]] const SocketAddress& get_local_address() const { return socket_.get_local_address(); }
  [[nodiscard]] int get_descriptor() const { return ring_ ? ring_->get_descriptor() : socket_.get_descriptor(); }
  [[nodiscard]] UdpSender& get_sender() { return sender_; }
  [[nodiscard]] uint32_t read_drop_count() const {
    return ring_ ? ring_->get_drop_count() : socket_.get_receive_drop_count();
  }

  // Returns whether it has left datagrams unread.
  bool read_datagrams();
  void flush(TimePoint now);

 private:
  bool read_ring();

  UdpSocket socket_;
  UdpSender sender_;
  UdpDropLog drop_log_;
  std::optional<DatagramRing> ring_;
  UdpReceiver& receiver_;
  BatchHandler handle_batch_;
  // The start of the latest read that left nothing unread.
  TimePoint empty_time_ = read_monotonic_clock();
};

}  // namespace stackbond
