#pragma once

#include <deque>

#include "gateway/deposed_tenure.h"
#include "gateway/shard_context.h"
#include "gateway/standby_records.h"

namespace stackbond {

// The standby's end of the connection to a shard's holder. It keeps the replica and grants the lease. After a handover
// it passes the forwarded packets to the fence before those that the core has sent here, which keeps their order.
class HolderLink {
 public:
  // Connects to `address`.
  HolderLink(ShardContext& context, const SocketAddress& address, const standby::Offer& offer);
  HolderLink(const HolderLink&) = delete;
  HolderLink& operator=(const HolderLink&) = delete;
  ~HolderLink() { close_connection(); }

  void handle_stream_data(ByteView data);
  void handle_stream_closed() { stream_.reset(); }
  // Closes a connection that has been silent for too long.
  TimePoint poll();

  // Sends the report once per connection, when it is due. Returns true once the holder has read it.
  bool deliver_deposed_report(const DeposedTenure& deposed);

  void set_record_revision(Revision revision) { record_revision_ = revision; }
  [[nodiscard]] StreamId get_stream_id() const { return stream_id_; }
  [[nodiscard]] bool is_closed() const { return !stream_; }
  [[nodiscard]] bool has_complete_replica() const { return has_complete_replica_; }
  [[nodiscard]] TimePoint get_last_grant_time() const { return last_grant_time_; }
  [[nodiscard]] bool is_standby_required() const { return is_standby_required_; }
  [[nodiscard]] bool is_handed_over() const { return is_handed_over_; }

  // These two require is_handed_over(). release_packets() returns true once no packet is or will be queued.
  void queue_core_packet(BundleId bundle_id, ByteView packet);
  bool release_packets();
  [[nodiscard]] bool has_releasable_packet() const;

 private:
  void handle_record(const standby::Refusal& /*refusal*/) { is_refused_ = true; }
  void handle_record(const standby::Heartbeat& heartbeat);
  void handle_record(const standby::BundleState& state) { replica_.import_bundle(state); }
  void handle_record(const standby::Handover& handover);
  void handle_record(const standby::ForwardedPacket& record) {
    queue_packet(record.bundle_id, record.packet, forwarded_packets_);
  }
  void handle_record(const standby::ForwardingFinished& record);
  void queue_packet(BundleId bundle_id, ByteView packet, std::deque<Bytes>& queue);
  void close_connection();

  ShardContext& context_;
  standby::Offer offer_;
  Replicator& replica_;
  StreamId stream_id_;
  std::optional<SecureStream> stream_;
  trunk::MessageWriter<standby::StandbyRecords> writer_;
  TimePoint start_time_;
  TimePoint silence_deadline_;
  TimePoint last_grant_time_ = distant_past;
  Revision record_revision_ = 0;
  bool is_refused_ = false;
  bool has_complete_replica_ = false;
  bool is_standby_required_ = false;
  // Empty before the report has been sent.
  std::optional<int> heartbeats_since_report_;

  bool is_handed_over_ = false;
  bool has_route_changed_ = false;
  bool is_forwarding_finished_ = false;
  std::deque<Bytes> forwarded_packets_;
  std::deque<Bytes> core_packets_;
  size_t queued_bytes_ = 0;
};

}  // namespace stackbond
