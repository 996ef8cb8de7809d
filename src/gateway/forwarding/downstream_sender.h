#pragma once

#include <functional>

#include "gateway/forwarding/gateway_trunk.h"
#include "gateway/gateway_counter.h"
#include "multilink/flow_classifier.h"

namespace stackbond {

// Hands the downstream packets of one thread to their trunks, and counts each one that it cannot hand over. A trunk
// whose window is full is shared fairly among its bundles, and the heaviest of them lose packets on arrival. Calls
// pass the queues, up to a rate per bundle.
class DownstreamSender {
 public:
  // Longer than an owner waits for its site and for its successor together.
  static constexpr Duration hold_timeout = 4s;
  static constexpr size_t max_held_bytes = size_t{32} << 20;
  // Over all queues of the thread.
  static constexpr size_t max_total_cost = size_t{256} << 20;

  explicit DownstreamSender(Counters<GatewayCounter>& counters) : counters_(counters) {}

  void send_packet(FencedBundle& bundle, ByteView packet, TimePoint now) {
    GatewayTrunk* const trunk = bundle.trunk;
    if (trunk != nullptr && bundle.queue == nullptr && trunk->queue_count == 0 && trunk->has_window()) [[likely]] {
      classifier_.observe_packet(packet);
      return hand_to_owner(bundle, packet);
    }
    queue_packet(bundle, packet, now);
  }
  // Returns false if the bundle has used up its rate of packets that pass the queues.
  static bool try_charge_priority(FencedBundle& bundle, size_t packet_size, TimePoint now);
  // Sends the queued packets that the window allows.
  void drain_trunk(GatewayTrunk& trunk);

  // Keeps the bundle's packets until release_hold() or the timeout. `state` is `held` or `unclaimed`.
  void start_hold(FencedBundle& bundle, BundleQueue::State state, TimePoint now);
  void add_returned_packet(FencedBundle& bundle, ByteView packet);
  // Does nothing without a hold. Without a trunk, the packets are counted as `no_owner`.
  void release_hold(FencedBundle& bundle);
  // Returns the next deadline.
  TimePoint expire_holds(TimePoint now);

  // Call it before the bundle loses its trunk. Queued packets that are not held are counted as `no_owner`.
  void leave_trunk(FencedBundle& bundle);
  // Removes the bundle's queue, and passes on its packets without counting them.
  void take_packets(FencedBundle& bundle, const std::function<void(ByteView)>& handle_packet);
  // Removes the bundle's queue, and counts its packets as `no_owner`.
  void discard_packets(FencedBundle& bundle);

 private:
  void hand_to_owner(FencedBundle& bundle, ByteView packet) {
    ++counters_[GatewayCounter::downstream_packets];
    bundle.counters.count_handed_packet();
    bundle.trunk->send_record(trunk::DownstreamPacket{bundle.id, bundle.epoch, packet});
  }
  void queue_packet(FencedBundle& bundle, ByteView packet, TimePoint now);
  // These two return whether they have taken `packet`.
  bool send_with_priority(FencedBundle& bundle, uint64_t flow_hash, ByteView packet, TimePoint now);
  bool add_flow_packet(FencedBundle& bundle, const FlowIdentity& flow, ByteView packet, TimePoint now);
  // Reserves the memory for a held packet. Otherwise it counts a drop and returns false.
  bool admit_held_packet(FencedBundle& bundle, ByteView packet);
  BundleQueue& create_queue(FencedBundle& bundle);
  void delete_queue(BundleQueue& queue);
  static void schedule_queue(BundleQueue& queue);
  static void unlink_queue(BundleQueue& queue);

  Counters<GatewayCounter>& counters_;
  std::pmr::unsynchronized_pool_resource memory_;
  // In the order of their release times.
  QueueList<BundleQueue> holds_;
  size_t queue_count_ = 0;
  size_t total_cost_ = 0;
  // Since `memory_` was last released.
  size_t peak_cost_ = 0;
  FlowClassifier classifier_{256};
};

}  // namespace stackbond
