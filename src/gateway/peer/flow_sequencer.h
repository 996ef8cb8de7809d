#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/timing.h"
#include "gateway/peer/packet_queue.h"

namespace stackbond {

// Merges a shard's downstream packets from several *sources*, this gateway's core port and the gateways that forward
// to it, so that each flow keeps its order when the core changes its route in any direction.
//
// A packet of a flow's current source passes at once, unless it is certainly later than one that waits. A packet of
// another source waits until the sources' *watermarks* are max_path_skew past it. The flow's last packet in that window
// shows where the core now sends it. If the flow has left its source, that source's packets are the tail of a slower
// path, and go first. If it has returned, the times give the order. A packet is dropped if a later one of its flow may
// have passed. With the core port as the only source, no flow is tracked.
class FlowSequencer {
 public:
  enum class SourceId : uint64_t { none, core_port };

  class Output {
   public:
    virtual ~Output() = default;
    virtual void accept_packet(const TimedPacket& packet) = 0;
    virtual void drop_packet(const TimedPacket& packet) = 0;
  };

  // The core's delays to two gateways differ by at most this.
  static constexpr Duration max_path_skew = 30ms;
  static constexpr Duration max_packet_age = timing::resume_limit;

  FlowSequencer(PeerMemoryUse& memory, Output& output) : memory_(memory), output_(output), queue_(memory) {}

  // Once the core port's watermark has passed `settling_time`, unknown flows are assumed to have used the oldest added
  // source, and not the core port. Before `certainty_deadline` that holds even if a packet's time is in doubt.
  SourceId add_source(TimePoint settling_time, TimePoint certainty_deadline = distant_past);
  void remove_source(SourceId source) { sources_.erase(source); }
  // The source has passed every packet that reached its first gateway before `time`.
  void set_watermark(SourceId source, TimePoint time) { sources_.at(source).watermark = time; }
  void add_packet(SourceId source, const TimedPacket& packet);
  // Call it every few milliseconds while is_tracking().
  void poll(TimePoint now);

  [[nodiscard]] bool is_tracking() const { return sources_.size() > 1 || !queue_.empty(); }
  // Returns the watermark of the output.
  [[nodiscard]] TimePoint get_watermark() const { return std::min(find_input_watermark(), queue_.get_earliest_time()); }

 private:
  static constexpr uint64_t no_index = UINT64_MAX;

  struct Source {
    TimePoint watermark;
    TimePoint settling_time;
    TimePoint certainty_deadline;
  };

  struct Flow {
    [[nodiscard]] bool has_overtaken(const TimedPacket& packet) const {
      const TimePoint time = packet.estimate_arrival_time();
      return passed_earliest_time > time + (was_idle ? 0s : max_path_skew) ||
             passed_arrival_time > time + max_path_skew || packet.earliest_time < return_time;
    }

    // It is `none` until a packet has shown where the core sends the flow.
    SourceId source = SourceId::none;
    // The highest earliest_time and the highest latest_time of the packets that have passed.
    TimePoint passed_earliest_time = distant_past;
    TimePoint passed_latest_time = distant_past;
    // The latest arrival at the core port among them, which is exact.
    TimePoint passed_arrival_time = distant_past;
    // passed_latest_time when a packet was last found to be overtaken. The passed ones were then no tail of a slower
    // path, so they may also have overtaken that packet's successors.
    TimePoint return_time = distant_past;
    // The list of its packets in `queue_`, and their lowest latest_time.
    uint64_t first_index = no_index;
    uint64_t last_index = no_index;
    TimePoint oldest_time;
    // The list has a packet of `source`.
    bool is_blocked = false;
    // It was idle when that list began. It may have left its source long ago, and has no tail.
    bool was_idle = false;
  };

  // Belongs to the packet of `queue_` with the same index.
  struct ListNode {
    uint64_t flow_key = 0;
    // It is `none` once the packet has passed or was dropped.
    SourceId source = SourceId::none;
    uint64_t next_index = no_index;
  };

  [[nodiscard]] uint64_t select_flow_key(const TimedPacket& packet) const;
  [[nodiscard]] SourceId get_expected_source(const Flow& flow) const;
  [[nodiscard]] bool may_pass(const Flow& flow, SourceId source, const TimedPacket& packet) const;
  [[nodiscard]] TimePoint find_input_watermark() const;
  ListNode& get_node(uint64_t index) { return nodes_[index - queue_.get_first_index()]; }
  void append_to_flow(Flow& flow, uint64_t index);
  void pass_packet(Flow& flow, const TimedPacket& packet, bool passes_other_source);
  // Returns false if the first packet must go on waiting.
  bool resolve_first_packet(TimePoint now);
  void switch_source(Flow& flow);
  // Removes the packets of the flow's source from its list, up to the last one that may precede `end_time`. Drops those
  // that may precede `overtaken_time`, and passes the others.
  void release_packets(Flow& flow, TimePoint end_time, TimePoint overtaken_time);
  // Calls `visit_packet(source, packet, index)` for the flow's list.
  void visit_list(const Flow& flow, const auto& visit_packet);
  void expire_flows(TimePoint now);

  PeerMemoryUse& memory_;
  Output& output_;
  std::map<SourceId, Source> sources_{{SourceId::core_port, {distant_past, distant_past, distant_past}}};
  SourceId last_source_ = SourceId::core_port;
  absl::flat_hash_map<uint64_t, Flow> flows_;
  PacketQueue queue_;
  std::deque<ListNode> nodes_;
  TimePoint next_expiry_time_ = distant_past;
};

}  // namespace stackbond
