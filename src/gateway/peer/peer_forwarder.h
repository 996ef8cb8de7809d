#pragma once

#include <memory>

#include "gateway/peer/peer_receiver.h"
#include "gateway/shard/outgoing_stream.h"
#include "gateway/shard/shard_record_copy.h"

namespace stackbond {

// Forwards the packets of a shard that this gateway does not hold to the holder, for as long as the core sends them
// here. They stay in the queue while the holder is silent.
class PeerForwarder {
 public:
  // The holder probes through every router several times within this time.
  static constexpr Duration idle_timeout = timing::stall_timeout;

  PeerForwarder(ShardContext& context, ShardId shard_id, ShardCounters& counters, DownstreamQueue& queue,
                const PeerReceiver& receiver)
      : context_(context), shard_id_(shard_id), counters_(counters), queue_(queue), receiver_(receiver) {}

  // Call it for each packet from the core.
  void record_input() { has_input_ = true; }
  // Call it when this gateway starts to serve the shard.
  void record_tenure_start() { tenure_start_time_ = context_.now; }
  // The holder of `tenure` waits for this gateway's markers, and knows the offset between the clocks.
  void record_handover(Incarnation tenure) {
    has_input_ = true;
    successor_tenure_ = tenure;
  }
  void forward_probe(const ForeignProbe& probe);
  // Forwards to the holder that `record` names, or to nobody if that is null.
  TimePoint poll(const ShardRecordCopy* record);

  // Returns whether the core has sent a packet or a probe of the shard here within idle_timeout.
  [[nodiscard]] bool is_active() const { return has_input_ || context_.core_watermark < input_time_ + idle_timeout; }
  // Returns whether it has sent a subscriber's packet on within idle_timeout.
  [[nodiscard]] bool is_forwarding_packets() const { return context_.now < packet_time_ + idle_timeout; }
  // Returns whether the holder has accepted a connection, and waits for its markers.
  [[nodiscard]] bool is_connected() const { return stream_ && !stream_->is_closed() && answer_time_ != distant_past; }
  // Returns whether it also sends that holder the packets.
  [[nodiscard]] bool is_ready() const { return is_connected() && has_measured_offset_; }
  // Returns whether the shard's packets would be lost if this process ended.
  [[nodiscard]] bool is_required() const {
    return is_active() || is_connected() || ending_stream_ || receiver_.is_tracking();
  }

 private:
  [[nodiscard]] bool has_responsive_holder() const;
  void detect_link_failure();
  void detect_dead_member();
  void connect(const ShardRecordCopy& record);
  bool handle_answer(uint64_t connection_number, ByteView message);
  void handle_record(const peer::Answer& answer);
  void handle_record(const peer::FlowQuery& query);
  void end_connection();
  void send_packet(const TimedPacket& packet);
  void send_marker();

  ShardContext& context_;
  ShardId shard_id_;
  ShardCounters& counters_;
  DownstreamQueue& queue_;
  const PeerReceiver& receiver_;
  // The connection for `tenure_`, and an earlier one until its holder has read the ForwardingEnd.
  std::unique_ptr<OutgoingStream> stream_;
  std::unique_ptr<OutgoingStream> ending_stream_;
  Incarnation tenure_{};
  Incarnation successor_tenure_{};
  uint64_t connection_count_ = 0;
  MessageWriter<peer::ForwarderRecords> writer_;
  // They wait like the packets.
  std::vector<peer::ForwardedProbe> probes_;
  std::optional<peer::LinkFailure> link_failure_;
  bool had_link_failure_ = false;
  bool had_dead_member_ = false;
  // Of the latest answer on `stream_`.
  TimePoint answer_time_ = distant_past;
  // The holder has answered a marker. A delay of the first one would otherwise shift the times of the first packets.
  bool has_measured_offset_ = false;
  peer::ClockOffsetBound clock_offset_;
  TimePoint next_marker_time_ = distant_past;
  TimePoint next_connection_time_ = distant_past;
  // Inputs have no time of their own, so the next poll dates them.
  bool has_input_ = false;
  TimePoint input_time_ = distant_past;
  // A holder's own probes cover the time before this.
  TimePoint start_time_ = distant_past;
  TimePoint tenure_start_time_ = distant_past;
  // Of the latest forwarded packet.
  TimePoint packet_time_ = distant_past;
};

}  // namespace stackbond
