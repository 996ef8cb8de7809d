#pragma once

#include <functional>

#include "base/ids.h"
#include "net/bpf/datagram_ring.h"
#include "net/event_loop.h"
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

  enum class Kind : uint8_t { site, tunnel };

  // Receives through a DatagramRing, if the process may load one. `receiver` must outlive the endpoint.
  WorkerEndpoint(Kind kind, UdpSocket socket, const UdpSenderOptions& options, UdpReceiver& receiver,
                 BatchHandler handle_batch);
  WorkerEndpoint(const WorkerEndpoint&) = delete;
  WorkerEndpoint& operator=(const WorkerEndpoint&) = delete;

  // Makes `loop` call the batch handler.
  void add_readers(EventLoop& loop);
  // With a ring, the bundle's datagrams pass those of the others until about `end_time`.
  void prioritize_bundle(BundleId bundle_id, TimePoint end_time) {
    if (has_urgent_lane()) ring_->set_urgent_key(to_underlying(bundle_id), end_time);
  }

  [[nodiscard]] const SocketAddress& get_local_address() const { return socket_.get_local_address(); }
  [[nodiscard]] UdpSender& get_sender() { return sender_; }
  [[nodiscard]] uint32_t read_drop_count() const {
    return ring_ ? ring_->get_drop_count() : socket_.get_receive_drop_count();
  }

  void read_datagrams();
  void flush(TimePoint now);

 private:
  using Lane = DatagramRing::Lane;

  [[nodiscard]] bool has_urgent_lane() const { return ring_ && kind_ == Kind::site; }
  // These two return whether they have left datagrams unread.
  bool read_lane(Lane lane);
  bool read_ring(Lane lane, TimePoint start_time);

  Kind kind_;
  UdpSocket socket_;
  UdpSender sender_;
  UdpDropLog drop_log_;
  std::optional<DatagramRing> ring_;
  UdpReceiver& receiver_;
  BatchHandler handle_batch_;
  // By lane: the start of the latest read that left nothing unread.
  std::array<TimePoint, 2> empty_times_{read_monotonic_clock(), read_monotonic_clock()};
};

}  // namespace stackbond
