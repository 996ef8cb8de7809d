#include "gateway/standby_link.h"

namespace stackbond {
namespace {

// One heartbeat carries an eighth of the shard at most, or this many bundles, so that it never delays packets for long.
constexpr size_t min_replication_batch_size = 1024;
constexpr size_t max_replication_backlog_size = size_t{4} << 20;
constexpr size_t max_forwarding_backlog_size = size_t{64} << 20;
// Forwarding ends after this much silence from the core, before and after the standby has seen the route change.
constexpr Duration idle_forwarding_timeout = 2s;
constexpr Duration route_convergence_timeout = 50ms;
// The standby holds its own packets meanwhile, so forwarding ends this long after the route change at the latest.
constexpr Duration max_route_convergence_time = 120ms;
// Forwarding lasts as long as a ledger outage. The standby answers each keepalive, so neither side times out.
constexpr Duration forwarding_keepalive_interval = 1s;

}  // namespace

StandbyLink::StandbyLink(ShardContext& context, StreamId stream_id, SecureStream& stream, GatewayId standby_id,
                         ShardId shard_id)
    : context_(context),
      stream_id_(stream_id),
      stream_(stream),
      standby_id_(standby_id),
      shard_id_(shard_id),
      replicator_(context.forwarder.get_replicator(shard_id)),
      start_time_(context.now) {
  replicator_.restart_replica();
}

bool StandbyLink::handle_message(ByteView message) {
  return standby::StandbyRecords::parse_message(message, [this](const auto& record) { handle_record(record); });
}

void StandbyLink::handle_record(const standby::Grant& grant) {
  grant_ = grant;
  --unanswered_heartbeat_count_;
  lease_start_ = std::min(TimePoint(Duration(grant.send_time)), context_.now);
}

void StandbyLink::handle_record(const standby::RouteChanged& /*record*/) {
  route_change_time_ = last_activity_time_ = context_.now;
}

TimePoint StandbyLink::poll() {
  const TimePoint deadline = is_handed_over_ ? poll_forwarding() : poll_replication();
  writer_.flush(stream_);
  return deadline;
}

TimePoint StandbyLink::poll_replication() {
  if (context_.now < next_heartbeat_time_) return next_heartbeat_time_;
  next_heartbeat_time_ = context_.now + standby::heartbeat_interval;
  if (context_.streams.get_backlog_size(stream_id_) < max_replication_backlog_size) {
    send_bundles(std::max(min_replication_batch_size, replicator_.get_fence().get_bundle_count() / 8));
  }
  if (unanswered_heartbeat_count_ >= standby::max_unanswered_heartbeat_count) return next_heartbeat_time_;
  ++unanswered_heartbeat_count_;
  writer_.append_record(
      standby::Heartbeat{static_cast<uint64_t>(context_.now.time_since_epoch().count()),
                         replicator_.is_replica_complete(), replicator_.get_fence().get_unattributed_count(),
                         !context_.is_draining && !context_.store.has_quorum()},
      stream_);
  return next_heartbeat_time_;
}

void StandbyLink::send_bundles(size_t max_count) {
  replicator_.export_changes(max_count,
                             [this](const standby::BundleState& state) { writer_.append_record(state, stream_); });
}

void StandbyLink::hand_over() {
  const standby::Handover handover = context_.forwarder.finish_suspension(shard_id_);
  send_bundles(SIZE_MAX);
  writer_.append_record(handover, stream_);
  context_.forwarder.detach_shard(shard_id_,
                                  [this](BundleId bundle_id, ByteView packet) { forward_packet(bundle_id, packet); });
  is_handed_over_ = true;
  next_heartbeat_time_ = context_.now + forwarding_keepalive_interval;
  last_activity_time_ = context_.now;
}

void StandbyLink::forward_packet(BundleId bundle_id, ByteView packet) {
  has_forwarded_packet_ = true;
  if (is_forwarding_finished_ || packet.size() > max_packet_size ||
      context_.streams.get_backlog_size(stream_id_) > max_forwarding_backlog_size) {
    ++context_.counters[GatewayCounter::misrouted_packets];
    return;
  }
  ++context_.counters[GatewayCounter::forwarded_packets];
  writer_.append_record(standby::ForwardedPacket{bundle_id, packet}, stream_);
}

void StandbyLink::restart_idle_timeout() {
  if (route_change_time_ == no_deadline) last_activity_time_ = context_.now;
}

TimePoint StandbyLink::poll_forwarding() {
  if (is_forwarding_finished_) return no_deadline;
  if (context_.now >= next_heartbeat_time_) {
    stream_.send_message({});
    next_heartbeat_time_ = context_.now + forwarding_keepalive_interval;
  }
  if (std::exchange(has_forwarded_packet_, false)) last_activity_time_ = context_.now;
  const TimePoint deadline =
      route_change_time_ == no_deadline
          ? last_activity_time_ + idle_forwarding_timeout
          : std::min(last_activity_time_ + route_convergence_timeout, route_change_time_ + max_route_convergence_time);
  if (context_.now < deadline) return std::min(deadline, next_heartbeat_time_);
  writer_.append_record(standby::ForwardingFinished{drop_count_}, stream_);
  is_forwarding_finished_ = true;
  return no_deadline;
}

}  // namespace stackbond
