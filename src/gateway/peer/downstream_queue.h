#pragma once

#include "gateway/counters/shard_counters.h"
#include "gateway/peer/flow_sequencer.h"

namespace stackbond {

// A shard's downstream packets in their final order, until this gateway can hand them to their owners or forward them
// to the holder. Every packet that it drops is counted.
class DownstreamQueue final : public FlowSequencer::Output {
 public:
  DownstreamQueue(ShardContext& context, ShardCounters& counters)
      : context_(context), counters_(counters), queue_(context.peer_memory) {}

  // While it is bypassed, packets go straight to their owners. That requires empty().
  void set_bypassed(bool is_bypassed) { is_bypassed_ = is_bypassed; }
  void accept_packet(const TimedPacket& packet) override;
  void drop_packet(const TimedPacket& packet) override;

  // Hands packets to their owners. It leaves `count` fewer than the previous call did, so that the queue empties at
  // any arrival rate.
  void release_packets(size_t count);
  void drop_packets_before(TimePoint time);
  // Also drops those that are added later, such as the ones that still wait in the FlowSequencer.
  void reject_packets_before(TimePoint time);
  // Only bounds the queue. The packets of different flows are not in the order of their times, so older ones can stay.
  void drop_expired_packets(Duration max_age);
  // Removes the first `count` packets. `handle_packet` may add packets, and must count those that it drops.
  template <typename Handler>
  void take_packets(size_t count, const Handler& handle_packet) {
    for (; count > 0; --count, queue_.remove_first_packet()) handle_packet(TimedPacket(queue_.get_first_packet()));
    unreleased_count_ = SIZE_MAX;
  }

  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] size_t size() const { return queue_.size(); }
  [[nodiscard]] TimePoint get_min_packet_time() const { return min_packet_time_; }
  [[nodiscard]] TimePoint get_earliest_time() const { return queue_.get_earliest_time(); }

 private:
  ShardContext& context_;
  ShardCounters& counters_;
  PacketQueue queue_;
  bool is_bypassed_ = false;
  TimePoint min_packet_time_ = distant_past;
  // The size after the latest release, if that left any packet.
  size_t unreleased_count_ = SIZE_MAX;
};

}  // namespace stackbond
