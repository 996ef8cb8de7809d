#include "gateway/shard/standby_link.h"

#include "gateway/counters/outage_recorder.h"

namespace stackbond {
namespace {

constexpr Duration max_trunk_silence = 5 * timing::heartbeat_interval / 2;
constexpr size_t max_replication_backlog_size = size_t{4} << 20;
constexpr size_t max_forwarding_backlog_size = size_t{64} << 20;
// Forwarding ends after this much silence from the core, before and after the standby has seen the route change.
constexpr Duration idle_forwarding_timeout = 2s;
constexpr Duration route_convergence_timeout = 50ms;
// The standby holds its own packets meanwhile, so forwarding ends this long after the route change at the latest.
constexpr Duration max_route_convergence_time = 120ms;
// It also waits up to this long for packets that had reached this host by then.
constexpr Duration max_forwarding_lag = standby::lease_duration / 2;
// Forwarding lasts as long as a ledger outage. The standby answers each keepalive, so neither side times out.
constexpr Duration forwarding_keepalive_interval = 1s;

}  // namespace

StandbyLink::StandbyLink(ShardState& shard, StreamId stream_id, SecureStream& stream, GatewayId standby_id)
    : shard_(shard),
      context_(shard.context),
      stream_id_(stream_id),
      stream_(&stream),
      standby_id_(standby_id),
      start_time_(context_.now),
      responsive_time_(context_.now) {
  shard.replicator.restart_replica();
}

bool StandbyLink::handle_message(ByteView message) {
  if (message.empty()) has_keepalive_answer_ = true;
  return standby::StandbyRecords::parse_message(message, [this](const auto& record) { handle_record(record); });
}

void StandbyLink::handle_record(const standby::Grant& grant) {
  grant_ = grant;
  --unanswered_heartbeat_count_;
  if (context_.now - lease_start_ > standby::response_timeout) responsive_time_ = context_.now;
  lease_start_ = std::min(TimePoint(Duration(grant.send_time)), context_.now);
}

void StandbyLink::handle_record(const standby::RouteChanged& /*record*/) {
  route_change_time_ = last_activity_time_ = context_.now;
}

void StandbyLink::handle_record(const standby::ForwardingFinished& /*record*/) {
  if (phase_ != Phase::finishing || is_aborted_) return;
  phase_ = Phase::finished;
}

void StandbyLink::handle_stream_closed() { stream_ = nullptr; }

void StandbyLink::close() {
  if (is_closed()) return;
  handle_stream_closed();
  context_.acceptor.close_connection(stream_id_);
}

TimePoint StandbyLink::poll() {
  if (phase_ == Phase::finished || is_aborted_) close();
  if (is_closed() || phase_ == Phase::finishing) return no_deadline;
  const TimePoint deadline = phase_ == Phase::replicating ? poll_replication() : poll_forwarding();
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
  // The packets that wait in a stalled trunk are in no owner's copy, and only the older ones are in the replica.
  const bool has_stalled_trunk = context_.forwarder.count_trunks_silent_since(context_.now - max_trunk_silence) > 0;
  const TimePoint accounted_time =
      has_stalled_trunk ? std::min(shard_.accounted_time, context_.now - max_copy_age) : shard_.accounted_time;
  writer_.append_record(
      standby::Heartbeat{static_cast<uint64_t>(context_.now.time_since_epoch().count()),
                         shard_.replicator.is_replica_complete(), !context_.is_draining && !context_.store.has_quorum(),
                         standby::encode_age(accounted_time, context_.now)},
      *stream_);
  return next_heartbeat_time_;
}

void StandbyLink::send_bundles(size_t max_count) {
  shard_.replicator.export_changes(
      max_count, [this](const standby::BundleState& state) { writer_.append_record(state, *stream_); });
}

void StandbyLink::hand_over() {
  standby::Handover handover = context_.forwarder.finish_suspension(shard_.id);
  const TimePoint probe_time = context_.forwarder.get_last_probe_return_time();
  was_path_down_ = context_.path.is_down();
  if (was_path_down_ && probe_time != distant_past) {
    handover.core_silence_duration = (context_.now - std::max(probe_time, context_.last_core_packet_time)).count();
  }
  handover.accounted_age = standby::encode_age(shard_.accounted_time, context_.now);
  send_bundles(SIZE_MAX);
  writer_.append_record(handover, *stream_);
  phase_ = Phase::forwarding;
  context_.forwarder.detach_shard(shard_.id,
                                  [this](BundleId bundle_id, ByteView packet) { forward_packet(bundle_id, packet); });
  next_heartbeat_time_ = context_.now + forwarding_keepalive_interval;
  last_activity_time_ = context_.now;
}

void StandbyLink::forward_packet(BundleId bundle_id, ByteView packet) {
  has_forwarded_packet_ = true;
  if (is_closed() || phase_ != Phase::forwarding || packet.size() > max_packet_size ||
      context_.streams.get_backlog_size(stream_id_) > max_forwarding_backlog_size) {
    return shard_.counters.count_dropped_packet(bundle_id);
  }
  ++context_.counters[GatewayCounter::forwarded_packets];
  writer_.append_record(standby::ForwardedPacket{bundle_id, shard_.counters.count_passed_packet(bundle_id), packet},
                        *stream_);
}

void StandbyLink::forward_probe(const ForeignProbe& probe) {
  if (is_closed() || phase_ != Phase::forwarding) return;
  writer_.append_record(standby::ForwardedProbe{probe.token, probe.number}, *stream_);
}

void StandbyLink::restart_idle_timeout() {
  if (route_change_time_ == no_deadline) last_activity_time_ = context_.now;
}

TimePoint StandbyLink::poll_forwarding() {
  if (context_.now >= next_heartbeat_time_) {
    stream_->send_message({});
    next_heartbeat_time_ = context_.now + forwarding_keepalive_interval;
  }
  if (std::exchange(has_forwarded_packet_, false)) last_activity_time_ = context_.now;
  const TimePoint deadline =
      route_change_time_ == no_deadline
          ? last_activity_time_ + idle_forwarding_timeout
          : std::min(last_activity_time_ + route_convergence_timeout, route_change_time_ + max_route_convergence_time) +
                shard_.estimate_rerouting_time();
  const TimePoint end_time = deadline + std::min(context_.core_lag, max_forwarding_lag);
  if (context_.now < end_time) return std::min(end_time, next_heartbeat_time_);
  // Only the probes of the thread's other shards test the link meanwhile.
  if (!was_path_down_ && (context_.path.has_interruption_since(shard_.accounted_time) ||
                          context_.core_port.read_carrier_loss_time() > shard_.accounted_time)) {
    writer_.append_record(standby::Refusal{}, *stream_);
  } else {
    writer_.append_record(standby::ForwardingFinished{}, *stream_);
  }
  phase_ = Phase::finishing;
  return no_deadline;
}

}  // namespace stackbond
