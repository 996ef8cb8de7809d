#pragma once

#include <list>
#include <map>
#include <memory_resource>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/overload_controller.h"
#include "base/time.h"
#include "gateway/forwarding/round_robin.h"
#include "multilink/ip_packet.h"

namespace stackbond {

struct FencedBundle;

// The downstream packets of one bundle that wait at the gateway. While its trunk is full, its flows take turns. While
// the bundle changes its owner or its term, the packets are *held* in the order of their arrival.
class BundleQueue : public ScheduledQueue {
 public:
  using Packet = std::pmr::vector<uint8_t>;

  static constexpr size_t get_cost(size_t packet_size) { return OverloadController::get_packet_cost(packet_size); }

  static constexpr size_t max_call_packet_size = 400;
  // A call has small packets or the code point EF.
  static bool is_call_packet(const FlowIdentity& flow, ByteView packet) {
    return flow.is_expedited || packet.size() <= max_call_packet_size;
  }

  BundleQueue(FencedBundle& bundle, std::pmr::memory_resource* memory)
      : bundle_(bundle), held_packets_(memory), first_unreturned_(held_packets_.end()), flows_(memory) {}
  BundleQueue(const BundleQueue&) = delete;
  BundleQueue& operator=(const BundleQueue&) = delete;

  // Adds `packet` to its flow, or returns false if the flows together cost `share` and this one has its part of that.
  bool add_flow_packet(const FlowIdentity& identity, ByteView packet, size_t share, TimePoint now);
  // Makes every queued packet a held one. Held packets leave before those of the flows.
  void hold_packets();
  void add_held_packet(ByteView packet);
  // A packet that the owner returns after hold_packets() precedes those that it never had.
  void add_returned_packet(ByteView packet);
  // Requires !empty().
  Packet take_packet();
  // Returns the flow's oldest packet out of turn, or nothing if it has none. Requires that no packet is held.
  std::optional<Packet> take_flow_packet(uint64_t flow_hash);
  // Returns whether the flow's queued and recent packets, and a further one at `now`, fit a call.
  [[nodiscard]] bool may_be_call(uint64_t flow_hash, TimePoint now) const;

  [[nodiscard]] FencedBundle& get_bundle() const { return bundle_; }
  [[nodiscard]] bool empty() const { return packet_count_ == 0; }
  [[nodiscard]] size_t get_packet_count() const { return packet_count_; }
  [[nodiscard]] size_t get_flow_cost() const { return flow_cost_; }
  [[nodiscard]] size_t get_held_bytes() const { return held_bytes_; }

  // scheduled  It is in the rotation of its trunk.
  // held       The owner has asked for a hold.
  // unclaimed  The shard has a new holder, and the owner has not arrived yet.
  enum class State : uint8_t { scheduled, held, unclaimed };
  State state = State::scheduled;
  // The end of the latter two.
  TimePoint release_time;

 private:
  struct Flow : ScheduledQueue {
    Flow(uint64_t flow_hash, std::pmr::memory_resource* memory) : hash(flow_hash), packets(memory) {}
    [[nodiscard]] bool empty() const { return packets.empty(); }

    uint64_t hash;
    std::pmr::list<Packet> packets;
    size_t cost = 0;
    TimePoint arrival_time;
    bool has_bulk_packet = false;
  };

  Packet take_packet(Flow& flow);

  FencedBundle& bundle_;
  std::pmr::list<Packet> held_packets_;
  std::pmr::list<Packet>::iterator first_unreturned_;
  RoundRobin<Flow> rotation_;
  // By their hash.
  std::pmr::map<uint64_t, Flow> flows_;
  size_t packet_count_ = 0;
  size_t flow_cost_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace stackbond
