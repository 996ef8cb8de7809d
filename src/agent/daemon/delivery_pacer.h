#pragma once

#include <functional>

#include "base/bytes.h"
#include "base/time.h"
#include "multilink/packet_pool.h"
#include "multilink/ring_buffer.h"

namespace stackbond {

// Spreads the backlog that reassembly releases after a repair. At once, it would overflow the receive buffer of a UDP
// socket, and QUIC would take that for congestion. TCP has a window for that, so it waits only behind other packets.
// All packets keep their order.
class DeliveryPacer {
 public:
  DeliveryPacer(PacketPool& pool, std::function<void(ByteView)> output) : account_(pool), output_(std::move(output)) {}

  void add_packet(ByteView packet, TimePoint now);
  // Writes the packets that are due, and returns when the next ones are.
  TimePoint poll(TimePoint now);
  // Writes all packets at once.
  void flush_backlog();

 private:
  void refill_tokens(TimePoint now);
  bool try_write_packet(ByteView packet);
  // In packets per second.
  [[nodiscard]] double get_rate() const;

  PoolAccount account_;
  std::function<void(ByteView)> output_;
  RingBuffer<PacketPtr> backlog_;
  TimePoint refill_time_;
  // In packets.
  double token_count_ = 0;
  // The recent arrivals other than TCP, each with a weight that decays.
  double recent_count_ = 0;
};

}  // namespace stackbond
