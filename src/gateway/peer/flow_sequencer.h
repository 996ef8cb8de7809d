#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>

#include "base/timing.h"
#include "gateway/peer/flow_history.h"
#include "gateway/peer/packet_queue.h"
#include "multilink/flow_classifier.h"

namespace stackbond {

// Merges a shard's downstream packets from several *sources*, this gateway's core port and the gateways that forward
// to it, so that each flow keeps its order when the core changes its route in any direction.
//
// Every packet leaves through pass_packet(). That lets it out if it comes from the source of its flow's previous
// packet, or is certainly later than all that have passed, or follows a *tail*. It drops any other, however long it
// has waited and whatever has become of its source. The rest of this class only delays packets so that few are dropped.
//
// A packet of a new flow, or of another source than its flow's, waits until the sources' *watermarks* are max_path_skew
// past it. The flow's last packet in that window shows where the core now sends it. If the flow has left its source,
// that source's packets are the tail of a slower path, and go first. If it has returned, the times give the order.
//
// With the core port as the only source, no flow is tracked, and the FlowHistory alone records what passes.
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

  // With `has_detours`, another zone's router may pass packets to the core port until the core sends them directly.
  // Those have a lower hop limit, and are a tail too.
  FlowSequencer(PeerMemoryUse& memory, FlowHistory& history, Output& output, bool has_detours = false)
      : memory_(memory), history_(history), output_(output), has_detours_(has_detours), queue_(memory) {}

  SourceId add_source(TimePoint now);
  // For a gateway that has handed the shard over. The flows move from it to the core port, and what has passed here so
  // far was forwarded to it, and may return.
  SourceId add_predecessor(TimePoint now);
  // The predecessor may have delivered packets of the flow of `packet` up to `time`, so those from other sources must
  // be later. Returns the flow's hash at the first call for a flow.
  std::optional<uint64_t> assume_delivery(const TimedPacket& packet, TimePoint time);
  // Replaces that time by the predecessor's.
  void set_delivery_time(uint64_t flow_hash, TimePoint time);
  void remove_source(SourceId source) { watermarks_.erase(source); }
  // The source has passed every packet that reached its first gateway before `time`.
  void set_watermark(SourceId source, TimePoint time) { watermarks_.at(source) = time; }
  // `delay` bounds how long the packets take from the core's routers to the core port.
  void set_core_delay(Duration delay) { core_delay_ = std::min(delay, max_path_skew); }
  void add_core_packet(BundleId bundle_id, ByteView bytes, TimePoint arrival_time);
  void add_packet(SourceId source, const TimedPacket& packet);
  // For a packet that this gateway has forwarded before the handover, and that the predecessor `source` sends back.
  void add_returned_packet(SourceId source, const TimedPacket& packet);
  // Call it every few milliseconds while is_tracking().
  void poll(TimePoint now);

  [[nodiscard]] bool is_tracking() const {
    return watermarks_.size() > 1 || !queue_.empty() || get_core_watermark() < tracking_end_time_;
  }
  // Returns the watermark of the output.
  [[nodiscard]] TimePoint get_watermark() const { return std::min(find_input_watermark(), queue_.get_earliest_time()); }

 private:
  static constexpr uint64_t no_index = UINT64_MAX;

  // The highest times of some packets. See TimedPacket.
  struct TimeBounds {
    void add_packet(const TimedPacket& packet);

    TimePoint earliest_time = distant_past;
    TimePoint latest_time = distant_past;
    TimePoint estimated_earliest_time = distant_past;
    TimePoint estimated_latest_time = distant_past;
    TimePoint min_arrival_time = distant_past;
    // Of the last packet.
    Duration queueing_error{};
    bool is_stale = false;
  };

  struct Flow {
    [[nodiscard]] bool is_idle_at(const TimedPacket& packet) const;
    // Call it for each packet that passes, before `source` changes.
    void record_hop_limit(SourceId packet_source, uint8_t value);
    // Returns whether a rise of the hop limit to `value` is the route's, as far as the flow's earlier packets show.
    [[nodiscard]] bool may_end_detour(uint8_t value) const {
      return hop_limit_trend == HopLimitTrend::steady ||
             (hop_limit_trend == HopLimitTrend::unknown && value == previous_hop_limit);
    }

    // Of the latest packet that has passed.
    SourceId source = SourceId::none;
    TimeBounds passed;
    // The estimated earliest_time of its first packet after a pause, if known.
    TimePoint start_time = distant_past;
    // passed.latest_time when a packet was last dropped. The passed ones were then no tail of a slower path, so they
    // may also have overtaken that packet's successors.
    TimePoint return_time = distant_past;
    // See assume_delivery().
    TimePoint delivery_time = distant_past;
    // The list of its packets in `queue_`, and their lowest earliest_time.
    uint64_t first_index = no_index;
    uint64_t last_index = no_index;
    TimePoint min_earliest_time;
    // The source of all packets in the list, or `none`.
    SourceId waiting_source = SourceId::none;
    // The list has packets of several sources or hop limits.
    bool is_mixed = false;
    // The core sent it here just before the handover, and to the predecessor since. That route is too short for a tail.
    bool has_left_core_port = false;
    // The latest packet that has passed is a returned one, so the core sent the flow here and not to `source`.
    bool has_returned_packet = false;
    // The highest since the flow has changed to `source`.
    uint8_t hop_limit = 0;
    // At the predecessor. A lower one at the core port shows a detour.
    uint8_t previous_hop_limit = 0;
    // That of the latest packet that has passed.
    uint8_t last_hop_limit = 0;
    // The sender chooses the hop limit, and may vary it.
    enum class HopLimitTrend : uint8_t { unknown, steady, varying } hop_limit_trend = HopLimitTrend::unknown;
  };

  // Belongs to the packet of `queue_` with the same index.
  struct ListNode {
    uint64_t flow_key = 0;
    // It is `none` once the packet has passed or was dropped.
    SourceId source = SourceId::none;
    uint64_t next_index = no_index;
  };

  // A flow's packets from one source.
  struct Run {
    SourceId source = SourceId::none;
    // The first one that waits, if any.
    const TimedPacket* first_packet = nullptr;
    TimeBounds bounds;
    // As in a Flow.
    TimePoint start_time = distant_past;
  };
  using Runs = absl::InlinedVector<Run, 4>;

  enum class Evidence : uint8_t { refuted, doubtful, confirmed };

  [[nodiscard]] TimePoint get_core_watermark() const { return watermarks_.begin()->second; }
  [[nodiscard]] TimePoint find_input_watermark(SourceId ignored_source = SourceId::none) const;
  // Returns 0 unless the packet may have made a detour.
  [[nodiscard]] uint8_t get_hop_limit(SourceId source, const TimedPacket& packet) const;
  std::pair<uint64_t, Flow&> find_flow(const TimedPacket& packet);
  [[nodiscard]] bool may_skip_list(const Flow& flow, SourceId source, const TimedPacket& packet) const;
  void pass_packet(Flow& flow, SourceId source, const TimedPacket& packet, bool follows_tail = false);
  void write_output(const TimedPacket& packet);

  ListNode& get_node(uint64_t index) { return nodes_[index - queue_.get_first_index()]; }
  void append_to_flow(Flow& flow, uint64_t index);
  // Calls `visit_packet(source, packet, index)` for the flow's list.
  void visit_list(const Flow& flow, const auto& visit_packet);
  // The same, but it removes the packets for which `take_packet` returns true.
  void filter_list(Flow& flow, const auto& take_packet);

  // Returns false if the first packet must go on waiting.
  bool resolve_first_packet(TimePoint now);
  // Removes at least one packet from the flow's list.
  void advance_flow(Flow& flow);
  Runs list_runs(const Flow& flow);
  const Run& select_first_run(Flow& flow, const Runs& runs, SourceId ignored_source) const;
  // Returns whether a handover explains that a flow leaves `source`, even if the estimates contradict that.
  [[nodiscard]] bool is_expected_change(SourceId source, const TimedPacket& next_packet) const;
  // Returns whether all of `run` precedes `next_run`, because the flow has changed its route once.
  [[nodiscard]] static Evidence judge_tail(const Run& run, const Run& next_run, bool is_expected);
  // Passes the packets of `source` up to the last one that may precede `end_time`, and up to a rise of the hop limit.
  void release_packets(Flow& flow, SourceId source, TimePoint end_time, bool follows_tail = false);
  void release_detour_tail(Flow& flow, const TimedPacket& first_packet, bool follows_tail);
  void expire_flows(TimePoint now);
  void clear_flows();

  PeerMemoryUse& memory_;
  FlowHistory& history_;
  Output& output_;
  bool has_detours_;
  std::map<SourceId, TimePoint> watermarks_{{SourceId::core_port, distant_past}};
  SourceId last_source_ = SourceId::core_port;
  SourceId predecessor_ = SourceId::none;
  TimePoint handover_time_ = distant_past;
  // The highest latest_time of the output, and its value at the handover.
  TimePoint pass_time_ = distant_past;
  TimePoint forwarded_time_ = distant_past;
  Duration core_delay_{};
  // No packet that has passed outside of `flows_` is later.
  TimePoint tracking_start_time_ = distant_past;
  // Until then, a packet of the core port may precede one that has passed, or end a detour.
  TimePoint tracking_end_time_ = distant_past;
  FlowClassifier classifier_{256};
  absl::flat_hash_map<uint64_t, Flow> flows_;
  PacketQueue queue_;
  std::deque<ListNode> nodes_;
  TimePoint next_expiry_time_ = distant_past;
};

}  // namespace stackbond
