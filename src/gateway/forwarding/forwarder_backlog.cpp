// The part of Forwarder that shares the writes to the core among the bundles with the most upstream packets. Their
// confirmations slow down, which stops their agents, and the other bundles' records do not wait behind theirs.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {
namespace {

// About a millisecond of writes per poll, in turns.
constexpr size_t max_records_per_poll = 512;
constexpr size_t records_per_turn = 32;
// An agent keeps less than the first unconfirmed, so only a site that ignores its window loses packets.
constexpr size_t max_backlog_size = size_t{32} << 20;
constexpr size_t max_total_backlog_size = size_t{256} << 20;

}  // namespace

RecordBacklog& Forwarder::get_or_create_backlog(FencedBundle& bundle) {
  if (!bundle.backlog) {
    bundle.backlog = std::make_unique<RecordBacklog>(bundle);
    backlogs_.push_back(*bundle.backlog);
    ++backlog_count_;
  }
  return *bundle.backlog;
}

void Forwarder::remove_backlog(FencedBundle& bundle) {
  if (std::exchange(bundle.backlog, nullptr)) --backlog_count_;
}

void Forwarder::trim_backlog(FencedBundle& bundle) {
  const size_t max_size = std::min(max_backlog_size, max_total_backlog_size / backlog_count_);
  while (bundle.backlog->get_size() > max_size) apply_backlog_record(bundle, /*drops_packet=*/true);
}

void Forwarder::apply_backlog_record(FencedBundle& bundle, bool drops_packet) {
  bundle.mark_changed();
  trunk::OwnerRecords::parse_message(bundle.backlog->take_message(), [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, trunk::UpstreamPacket>) {
      if (!drops_packet) return handle_record(bundle, record);
      handle_record(
          bundle, trunk::Skip{bundle.id, bundle.epoch, {record.sequence, record.sequence + 1}, LossReason::core_port});
    } else if constexpr (requires { handle_record(bundle, record); }) {
      handle_record(bundle, record);
    }
  });
}

TimePoint Forwarder::drain_backlogs() {
  size_t record_count = 0;
  for (size_t blocked_count = 0; record_count < max_records_per_poll && blocked_count < backlog_count_;) {
    RecordBacklog& backlog = backlogs_.front();
    backlogs_.pop_front();
    backlogs_.push_back(backlog);
    FencedBundle& bundle = backlog.get_bundle();
    if (!can_handle_message(get_shard(bundle), /*is_upstream=*/true)) {
      ++blocked_count;
      continue;
    }
    blocked_count = 0;
    // A handover waits for the whole backlog.
    const size_t turn_size = get_shard(bundle).state == ShardState::suspending ? SIZE_MAX : records_per_turn;
    for (size_t count = 0; count < turn_size && !backlog.empty(); ++count, ++record_count) {
      apply_backlog_record(bundle, /*drops_packet=*/false);
    }
    if (backlog.empty()) remove_backlog(bundle);
  }
  return record_count >= max_records_per_poll ? now_ + 1ms : no_deadline;
}

std::vector<GatewayTrunk*> Forwarder::list_trunks_with_backlog(ShardId shard_id) const {
  std::vector<GatewayTrunk*> trunks;
  for (const RecordBacklog& backlog : backlogs_) {
    if (backlog.get_bundle().shard_id == shard_id) trunks.push_back(backlog.get_bundle().trunk);
  }
  return trunks;
}

}  // namespace stackbond
