#pragma once

#include "gateway/shard/shard_state.h"

namespace stackbond {

// The holder's end of the connection to a shard's standby. It replicates the fence and renews the lease. After
// hand_over() it forwards the downstream packets that still arrive.
class StandbyLink {
 public:
  // `stream` stays valid until handle_stream_closed().
  StandbyLink(ShardState& shard, StreamId stream_id, SecureStream& stream, GatewayId standby_id);

  // Returns false if `message` is malformed.
  bool handle_message(ByteView message);
  void handle_stream_closed();
  // Must not be called while a message of this connection is being handled.
  void close();
  TimePoint poll();

  // Sends the shard's last state and its queued packets, and closes the shard at the forwarder.
  void hand_over();
  void forward_packet(BundleId bundle_id, ByteView packet);
  void forward_probe(const ForeignProbe& probe);
  // Call this until the standby's commit is known, because the core's route cannot change earlier.
  void restart_idle_timeout();

  // Returns whether the standby has given the shard back after hand_over().
  [[nodiscard]] bool is_aborted() const { return is_aborted_; }
  // Returns whether the standby has answered after hand_over(), and will abort if its commit gets no result.
  [[nodiscard]] bool expects_abort() const { return has_keepalive_answer_ && route_change_time_ == no_deadline; }
  [[nodiscard]] bool is_closed() const { return stream_ == nullptr; }
  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] GatewayId get_standby_id() const { return standby_id_; }
  // All fields are false before the first grant.
  [[nodiscard]] const standby::Grant& get_grant() const { return grant_; }
  // Returns when the latest answered heartbeat was sent.
  [[nodiscard]] TimePoint get_lease_start() const { return lease_start_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }
  // Returns since when no grant has been late.
  [[nodiscard]] TimePoint get_responsive_time() const { return responsive_time_; }

 private:
  enum class Phase : uint8_t { replicating, forwarding, finishing, finished };

  void handle_record(const standby::Grant& grant);
  void handle_record(const standby::RouteChanged& record);
  void handle_record(const standby::ForwardingFinished& record);
  void handle_record(const standby::HandoverAborted& /*record*/) { is_aborted_ = phase_ != Phase::replicating; }
  // They only start a connection.
  void handle_record(const standby::Offer& /*offer*/) {}
  void handle_record(const standby::PositionReport& /*report*/) {}
  TimePoint poll_replication();
  TimePoint poll_forwarding();
  void send_bundles(size_t max_count);

  ShardState& shard_;
  ShardContext& context_;
  StreamId stream_id_;
  // Null after the connection has closed.
  SecureStream* stream_;
  GatewayId standby_id_;
  MessageWriter<standby::HolderRecords> writer_;
  Phase phase_ = Phase::replicating;
  standby::Grant grant_;
  TimePoint start_time_;
  TimePoint responsive_time_;
  TimePoint lease_start_ = distant_past;
  TimePoint next_heartbeat_time_ = distant_past;
  int unanswered_heartbeat_count_ = 0;

  bool has_forwarded_packet_ = false;
  bool has_keepalive_answer_ = false;
  bool is_aborted_ = false;
  // At hand_over(). The successor then lists an outage by itself.
  bool was_path_down_ = false;
  TimePoint last_activity_time_;
  TimePoint route_change_time_ = no_deadline;
};

}  // namespace stackbond
