#pragma once

#include "gateway/shard/shard_state.h"

namespace stackbond {

// The holder's end of the connection to a shard's standby. It replicates the fence. After
// hand_over() it receives the result of the standby's commit.
class StandbyLink {
 public:
  // `stream` stays valid until handle_stream_closed().
  StandbyLink(ShardState& shard, StreamId stream_id, SecureStream& stream, const standby::Offer& offer);

  // Returns false if `message` is malformed.
  bool handle_message(ByteView message);
  void handle_stream_closed() { stream_ = nullptr; }
  // Must not be called while a message of this connection is being handled.
  void close();
  TimePoint poll();

  // Sends the shard's last state, moves its queued packets to ShardState::packets, and closes it at the forwarder.
  void hand_over();

  // Returns whether the standby has given the shard back after hand_over().
  [[nodiscard]] bool is_aborted() const { return is_aborted_; }
  // Returns whether the standby has answered after hand_over(), and will abort if its commit gets no result.
  [[nodiscard]] bool expects_abort() const { return keepalive_answer_time_ >= handover_time_ + timing::stall_timeout; }
  // Returns whether the standby has the handover, and still answers.
  [[nodiscard]] bool has_responsive_successor() const {
    return context_.now < keepalive_answer_time_ + standby::response_timeout;
  }
  [[nodiscard]] bool is_closed() const { return stream_ == nullptr; }
  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] GatewayId get_standby_id() const { return standby_id_; }
  // Before the first one, it has only the health of the offer.
  [[nodiscard]] const standby::Grant& get_grant() const { return grant_; }
  // Returns when the latest answered heartbeat was sent.
  [[nodiscard]] TimePoint get_lease_start() const { return lease_start_; }
  // Returns when its answer arrived.
  [[nodiscard]] TimePoint get_grant_time() const { return grant_time_; }
  // Returns when the first grant with the latest `record_revision` arrived.
  [[nodiscard]] TimePoint get_confirmation_time() const { return confirmation_time_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Returns since when no grant has been late.
  [[nodiscard]] TimePoint get_responsive_time() const { return responsive_time_; }

 private:
  void handle_record(const standby::Grant& grant);
  void handle_record(const standby::HandoverCommitted& commit);
  void handle_record(const standby::HandoverAborted& /*record*/) { is_aborted_ = is_handed_over_; }
  // They only start a connection.
  void handle_record(const standby::Offer& /*offer*/) {}
  void handle_record(const standby::ForwardingStart& /*start*/) {}
  void handle_record(const standby::PositionReport& /*report*/) {}
  void handle_record(const standby::PositionRequest& /*request*/) {}
  [[nodiscard]] uint64_t get_min_standby_time() const {
    return peer::encode_time(context_.now - clock_offset_.get_offset(context_.now));
  }
  TimePoint poll_replication();
  TimePoint send_keepalive();
  void send_bundles(size_t max_count);

  ShardState& shard_;
  ShardContext& context_;
  StreamId stream_id_;
  // Null after the connection has closed.
  SecureStream* stream_;
  GatewayId standby_id_;
  MessageWriter<standby::HolderRecords> writer_;
  standby::Grant grant_;
  TimePoint start_time_;
  TimePoint responsive_time_;
  TimePoint lease_start_ = distant_past;
  TimePoint grant_time_ = distant_past;
  TimePoint confirmation_time_ = distant_past;
  peer::ClockOffsetBound clock_offset_;
  TimePoint next_heartbeat_time_ = distant_past;
  int unanswered_heartbeat_count_ = 0;
  TimePoint handover_time_;
  TimePoint keepalive_answer_time_ = distant_past;
  bool is_handed_over_ = false;
  bool is_aborted_ = false;
};

}  // namespace stackbond
