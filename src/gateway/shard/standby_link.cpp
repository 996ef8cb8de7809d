#include "gateway/shard/standby_link.h"

#include "gateway/counters/outage_recorder.h"

namespace stackbond {
namespace {

constexpr size_t max_replication_backlog_size = size_t{4} << 20;
// A handover lasts as long as a ledger outage. The standby answers each keepalive, so neither side times out.
constexpr Duration handover_keepalive_interval = standby::heartbeat_interval;

}  // namespace

StandbyLink::StandbyLink(ShardState& shard, StreamId stream_id, SecureStream& stream, const standby::Offer& offer)
    : shard_(shard),
      context_(shard.context),
      stream_id_(stream_id),
      stream_(&stream),
      standby_id_(offer.gateway_id),
      grant_{.health = offer.health},
      start_time_(context_.now),
      responsive_time_(context_.now) {
  clock_offset_.add_message(offer.standby_time.value, context_.now);
  shard.replicator.restart_replica();
}

bool StandbyLink::handle_message(ByteView message) {
  if (message.empty()) keepalive_answer_time_ = context_.now;
  return standby::StandbyRecords::parse_message(message, [this](const auto& record) { handle_record(record); });
}

void StandbyLink::handle_record(const standby::Grant& grant) {
  if (grant.record_revision > grant_.record_revision) confirmation_time_ = context_.now;
  grant_ = grant;
  --unanswered_heartbeat_count_;
  if (context_.now - lease_start_ > standby::response_timeout) responsive_time_ = context_.now;
  lease_start_ = std::min(TimePoint(Duration(grant.send_time)), context_.now);
  grant_time_ = context_.now;
  clock_offset_.add_message(grant.standby_time.value, context_.now);
}

void StandbyLink::handle_record(const standby::HandoverCommitted& commit) {
  if (!is_handed_over_) return;
  shard_.record.apply_entry({make_shard_key(shard_.id), std::string(commit.record.begin(), commit.record.end()),
                             static_cast<Revision>(commit.revision)});
}

void StandbyLink::close() {
  if (is_closed()) return;
  handle_stream_closed();
  context_.acceptor.close_connection(stream_id_);
}

TimePoint StandbyLink::poll() {
  if (is_aborted_) close();
  if (is_closed()) return no_deadline;
  const TimePoint deadline = is_handed_over_ ? send_keepalive() : poll_replication();
  writer_.flush(*stream_);
  return deadline;
}

TimePoint StandbyLink::poll_replication() {
  if (context_.now < next_heartbeat_time_) return next_heartbeat_time_;
  next_heartbeat_time_ = context_.now + standby::heartbeat_interval;
  if (context_.streams.get_backlog_size(stream_id_) < max_replication_backlog_size) {
    send_bundles(standby::max_replication_batch_size);
  }
  if (unanswered_heartbeat_count_ >= standby::max_unanswered_heartbeat_count) return next_heartbeat_time_;
  ++unanswered_heartbeat_count_;
  // The packets that are on a trunk are in no owner's copy, and only the older ones are in the replica.
  const TimePoint accounted_time = std::min(
      get_copied_time(shard_), std::max(context_.forwarder.find_unhandled_time(), context_.now - max_copy_age));
  writer_.append_record(standby::Heartbeat{static_cast<uint64_t>(context_.now.time_since_epoch().count()),
                                           shard_.replicator.is_replica_complete(),
                                           !context_.is_draining && !context_.store.has_quorum(),
                                           standby::encode_age(accounted_time, context_.now),
                                           static_cast<uint64_t>((grant_time_ - lease_start_).count()),
                                           {get_min_standby_time()}},
                        *stream_);
  return next_heartbeat_time_;
}

void StandbyLink::send_bundles(size_t max_count) {
  shard_.replicator.export_changes(
      max_count, [this](const standby::BundleState& state) { writer_.append_record(state, *stream_); });
}

void StandbyLink::hand_over() {
  standby::Handover handover = context_.forwarder.finish_suspension(shard_.id);
  const TimePoint probe_time = context_.path.get_last_return_time();
  if (context_.path.is_down() && probe_time != distant_past) {
    handover.core_silence_duration = (context_.now - std::max(probe_time, context_.last_core_packet_time)).count();
  }
  handover.accounted_age = standby::encode_age(shard_.accounted_time, context_.now);
  handover.min_standby_time = {get_min_standby_time()};
  send_bundles(SIZE_MAX);
  writer_.append_record(handover, *stream_);
  is_handed_over_ = true;
  handover_time_ = context_.now;
  next_heartbeat_time_ = context_.now + handover_keepalive_interval;
  // The trunks' packets are older than those that wait already. Their hop count tells the successor that they do not
  // show the core's current route, and their earliest time precedes the packets that wait at the successor.
  DownstreamQueue& packets = shard_.packets;
  const size_t waiting_count = packets.size();
  packets.set_bypassed(false);
  const TimePoint earliest_time = std::max(context_.now - standby::response_timeout, packets.get_min_packet_time());
  context_.forwarder.detach_shard(shard_.id, [&](BundleId bundle_id, ByteView bytes) {
    packets.accept_packet({bundle_id, bytes, earliest_time, context_.now, /*is_stale=*/false, /*hop_count=*/1});
  });
  packets.take_packets(waiting_count, [&](const TimedPacket& packet) { packets.accept_packet(packet); });
}

TimePoint StandbyLink::send_keepalive() {
  if (context_.now < next_heartbeat_time_) return next_heartbeat_time_;
  stream_->send_message({});
  return next_heartbeat_time_ = context_.now + handover_keepalive_interval;
}

}  // namespace stackbond
