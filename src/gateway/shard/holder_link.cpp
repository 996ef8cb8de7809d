#include "gateway/shard/holder_link.h"

#include "ledger/shard_notice.h"

namespace stackbond {
namespace {

constexpr Duration holder_silence_timeout = standby::takeover_delay + standby::heartbeat_interval;
// A holder of release 0.4.0 that awaits the result of its handover sends one keepalive per second.
constexpr Duration handover_silence_timeout = 3s;

template <typename Record>
TimePoint decode_accounted_time(const Record& record, TimePoint estimated_send_time) {
  const std::optional<uint64_t> send_time = record.min_standby_time.value;
  return standby::decode_age(record.accounted_age, send_time ? TimePoint(Duration(*send_time)) : estimated_send_time);
}

}  // namespace

HolderLink::HolderLink(ShardState& shard, const SocketAddress& address)
    : shard_(shard),
      tenure_(shard.record.get_tenure()),
      stream_(shard.context, address, StreamPurpose::standby,
              standby::StandbyRecords::encode_message(standby::Offer{
                  shard.id, shard.get_self_id(), tenure_, shard.get_health(), {peer::encode_time(shard.context.now)}}),
              [this](ByteView message) { return handle_message(message); }) {}

bool HolderLink::handle_message(ByteView message) {
  if (message.empty()) stream_.send_message({});
  return standby::HolderRecords::parse_message(message, [this](const auto& record) { handle_record(record); }) &&
         !is_refused_;
}

void HolderLink::handle_record(const standby::Heartbeat& heartbeat) {
  const ShardContext& context = shard_.context;
  shard_.accounted_time = decode_accounted_time(heartbeat, context.now - Duration(heartbeat.round_trip));
  shard_.last_grant_time = context.now;
  if (const std::optional<uint64_t> min_time = heartbeat.min_standby_time.value)
    clock_offset_.add_message(heartbeat.send_time, Duration(heartbeat.send_time) - Duration(*min_time), context.now);
  shard_.start_reading_notices();
  if (heartbeat.is_replica_complete) shard_.replicated_tenure = tenure_;
  is_standby_required_ = heartbeat.is_standby_required;
  standby::Grant grant{.send_time = heartbeat.send_time,
                       .record_revision = static_cast<uint64_t>(confirmed_revision_),
                       .has_complete_replica = heartbeat.is_replica_complete && shard_.notices->is_loaded(),
                       .health = shard_.get_health(),
                       .standby_time = {peer::encode_time(context.now)}};
  if (shard_.record.is_committing()) grant.health.has_quorum = false;
  stream_.send_message(standby::StandbyRecords::encode_message(grant));
}

void HolderLink::handle_record(const standby::Handover& handover) {
  set_phase(Phase::handed_over);
  // The holder may have delivered later packets than those that waited here while it still received some.
  const TimePoint delivery_end_time =
      shard_.peer_forwarder.is_ready() ? distant_past : phase_time_ - Duration(handover.core_silence_duration);
  shard_.peer_receiver.expect_forwarder(shard_.record.get_holder_id(), clock_offset_, delivery_end_time);
  shard_.accounted_time = decode_accounted_time(handover, phase_time_);
  has_unlisted_outage_ = shard_.accounted_time < phase_time_ - 2 * standby::heartbeat_interval;
  shard_.replicated_tenure = tenure_;
  shard_.context.forwarder.import_handover(shard_.id, handover, shard_.context.now);
}

void HolderLink::report_commit() {
  if (!is_abortable()) return;
  set_phase(Phase::committed);
  const std::string record = shard_.record.get_record().SerializeAsString();
  stream_.send_message(standby::StandbyRecords::encode_message(
      standby::HandoverCommitted{static_cast<uint64_t>(shard_.record.get_revision()), view_bytes(record)}));
}

void HolderLink::abort_handover() {
  set_phase(Phase::aborted);
  stream_.send_message(standby::StandbyRecords::encode_message(standby::HandoverAborted{}));
}

void HolderLink::set_phase(Phase phase) {
  shard_.request_poll();
  phase_ = phase;
  phase_time_ = shard_.context.now;
}

// A watch still delivers a few updates after this host's requests have stopped reaching the ledger.
void HolderLink::confirm_revision() {
  const Revision revision = shard_.record.get_revision();
  if (is_handed_over() || !shard_.is_named_standby() || confirmed_revision_ == revision) return ledger_probe_.reset();
  if (ledger_probe_ && probed_revision_ == revision) return;
  probed_revision_ = revision;
  ledger_probe_.emplace(shard_.context.store, make_notice_barrier_key(shard_.id),
                        [this](const WatchUpdate& /*update*/) { confirmed_revision_ = probed_revision_; });
}

TimePoint HolderLink::poll() {
  if (is_closed()) return no_deadline;
  confirm_revision();
  const TimePoint deadline =
      std::max(get_silence_deadline(), shard_.context.health.get_stall_end_time() + standby::heartbeat_interval);
  if (shard_.context.now < deadline) return deadline;
  stream_.close();
  return no_deadline;
}

TimePoint HolderLink::get_silence_deadline() const {
  if (is_aborted()) return phase_time_ + holder_silence_timeout;
  return stream_.get_receive_time() + (is_handed_over() ? handover_silence_timeout : holder_silence_timeout);
}

}  // namespace stackbond
