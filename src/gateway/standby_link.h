#pragma once

#include "gateway/shard_context.h"
#include "gateway/standby_records.h"

namespace stackbond {

// The holder's end of the connection to a shard's standby. It replicates the fence and renews the lease. After
// hand_over() it forwards the downstream packets that still arrive.
class StandbyLink {
 public:
  // `stream` outlives the link.
  StandbyLink(ShardContext& context, StreamId stream_id, SecureStream& stream, GatewayId standby_id, ShardId shard_id);

  // Returns false if `message` is malformed.
  bool handle_message(ByteView message);
  TimePoint poll();

  // Requires a suspended shard.
  void hand_over();
  void forward_packet(BundleId bundle_id, ByteView packet);
  void add_core_port_drops(uint64_t count) { drop_count_ += count; }
  // Call this until the standby's commit is known, because the core's route cannot change earlier.
  void restart_idle_timeout();

  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] GatewayId get_standby_id() const { return standby_id_; }
  // All fields are false before the first grant.
  [[nodiscard]] const standby::Grant& get_grant() const { return grant_; }
  // Returns when the latest answered heartbeat was sent.
  [[nodiscard]] TimePoint get_lease_start() const { return lease_start_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  void handle_record(const standby::Offer& /*offer*/) {}
  void handle_record(const standby::Grant& grant);
  void handle_record(const standby::RouteChanged& record);
  void handle_record(const standby::DeposedReport& report) {
    accepts_counts_ = replicator_.apply_tenure_report(report);
  }
  void handle_record(const standby::DeposedCount& count) {
    if (accepts_counts_) replicator_.apply_tenure_count(count);
  }
  TimePoint poll_replication();
  TimePoint poll_forwarding();
  void send_bundles(size_t max_count);

  ShardContext& context_;
  StreamId stream_id_;
  SecureStream& stream_;
  GatewayId standby_id_;
  ShardId shard_id_;
  Replicator& replicator_;
  trunk::MessageWriter<standby::HolderRecords> writer_;
  standby::Grant grant_;
  TimePoint start_time_;
  TimePoint lease_start_ = distant_past;
  TimePoint next_heartbeat_time_ = distant_past;
  int unanswered_heartbeat_count_ = 0;
  bool accepts_counts_ = false;

  bool is_handed_over_ = false;
  bool has_forwarded_packet_ = false;
  bool is_forwarding_finished_ = false;
  uint64_t drop_count_ = 0;
  TimePoint last_activity_time_;
  TimePoint route_change_time_ = no_deadline;
};

}  // namespace stackbond
