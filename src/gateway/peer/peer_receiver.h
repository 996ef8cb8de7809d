#pragma once

#include "gateway/peer/downstream_queue.h"
#include "gateway/peer/peer_records.h"

namespace stackbond {

// Accepts the connections of the gateways that forward a shard's packets here, and passes their packets and those from
// this gateway's core port through a FlowSequencer. A connection outlasts the role in which it was accepted.
class PeerReceiver {
 public:
  PeerReceiver(ShardContext& context, ShardId shard_id, ShardCounters& counters, DownstreamQueue& output)
      : context_(context),
        shard_id_(shard_id),
        counters_(counters),
        output_(output),
        sequencer_(context.peer_memory, context.forwarder.get_flow_history(), output,
                   /*has_detours=*/!context.options.zone.empty()) {}

  // The gateway has handed the shard over, so every flow waits for it although it has not connected yet.
  // `clock_offset` is that of the connection which has carried the handover.
  // The output's packets from before `delivery_end_time` pass only if it reports that it has delivered no later ones.
  void expect_forwarder(GatewayId gateway_id, const peer::ClockOffsetRange& clock_offset,
                        TimePoint delivery_end_time = distant_past);
  // Call it while that gateway cannot connect, because the handover is not committed.
  void restart_connection_timeout();
  // Call it when the handover has failed.
  void cancel_expected_forwarder();
  void add_connection(StreamId stream_id, SecureStream& stream, const standby::ForwardingStart& start);
  [[nodiscard]] bool has_connection(StreamId stream_id) const;
  // Returns false if the connection should be closed.
  bool handle_message(StreamId stream_id, SecureStream& stream, ByteView message);
  void handle_stream_closed(StreamId stream_id);
  // For a packet that this gateway has read from the core.
  void add_core_packet(BundleId bundle_id, ByteView bytes, TimePoint arrival_time);
  TimePoint poll();

  // Returns when the links of forwarders have failed since the previous call.
  std::map<GatewayId, TimePoint> take_link_failures() { return std::exchange(link_failure_times_, {}); }
  // Returns whether the core's packets must go through add_core_packet().
  [[nodiscard]] bool is_tracking() const { return sequencer_.is_tracking(); }
  [[nodiscard]] TimePoint get_watermark() const { return sequencer_.get_watermark(); }

 private:
  struct Peer {
    GatewayId gateway_id{};
    FlowSequencer::SourceId source{};
    // 0 until an expected forwarder connects.
    StreamId stream_id{};
    TimePoint receive_time;
    // Another holder may have delivered later packets than those from before this time.
    TimePoint min_packet_time = distant_past;
    peer::ClockOffsetRange clock_offset;
    bool is_predecessor = false;
    bool has_ended = false;
    peer::FlowQuery query;
  };

  void handle_record(Peer& peer, const peer::Marker& marker);
  void handle_record(Peer& peer, const peer::ForwardedPacket& record);
  void handle_record(Peer& peer, const peer::ForwardedProbe& record);
  void handle_record(Peer& peer, const peer::LinkFailure& failure);
  void handle_record(Peer& peer, const peer::FlowTimes& response);
  static void handle_record(Peer& peer, const peer::ForwardingEnd& /*record*/) { peer.has_ended = true; }
  void send_answer(SecureStream& stream) const;
  void remove_peer(std::vector<Peer>::iterator peer);

  ShardContext& context_;
  ShardId shard_id_;
  ShardCounters& counters_;
  DownstreamQueue& output_;
  FlowSequencer sequencer_;
  std::vector<Peer> peers_;
  std::map<GatewayId, TimePoint> link_failure_times_;
  // Of the latest packet from the core port, whose queue is a FIFO.
  TimePoint core_arrival_time_ = distant_past;
  TimePoint start_time_ = context_.now;
  // Of the latest handover to this gateway, and of the oldest packet that it then had.
  TimePoint handover_time_ = distant_past;
  TimePoint oldest_waiting_time_ = no_deadline;
};

}  // namespace stackbond
