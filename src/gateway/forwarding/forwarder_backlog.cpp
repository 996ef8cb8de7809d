// The part of Forwarder that shares the writes to the core among the bundles, when they exceed the budget of a poll.
// The confirmations of a bundle with a backlog slow down, and no other bundle's records wait behind it.

#include "gateway/forwarding/forwarder.h"

namespace stackbond {
namespace {

// Longer turns need fewer confirmations, and shorter ones delay the light bundles less.
constexpr size_t min_turn_size = 4;
constexpr size_t max_turn_size = 32;
// While a call waits, a poll writes up to this multiple of its budget.
constexpr size_t call_budget_multiple = 3;

}  // namespace

RecordBacklog& Forwarder::get_or_create_backlog(FencedBundle& bundle) {
  if (!bundle.backlog) {
    bundle.backlog = std::make_unique<RecordBacklog>(bundle, backlogs_);
    schedule_backlog(bundle);
  }
  return *bundle.backlog;
}

void Forwarder::dispatch_record(GatewayTrunk& trunk, const trunk::CallNotice& notice) {
  const auto entry = trunk.bundles.find(notice.bundle_id);
  if (entry != trunk.bundles.end()) entry->second->call_end_time = now_ + trunk::call_notice_lifetime;
}

void Forwarder::trim_backlog(FencedBundle& bundle) {
  while (bundle.backlog->get_size() > backlogs_.get_max_size()) apply_backlog_record(bundle, /*drops_packet=*/true);
}

// Nobody resends the last packets of a site's previous session. Those beyond the budget of a poll are counted as lost.
void Forwarder::finish_backlog(Shard& shard, const GatewayTrunk& trunk, const trunk::Claim& claim) {
  FencedBundle* const bundle = shard.fence.find_bundle(claim.bundle_id);
  if (bundle == nullptr || bundle->trunk != &trunk || !bundle->backlog) return;
  const bool is_new_session = claim.term.epoch > bundle->epoch && claim.session_id != bundle->position.get_session_id();
  for (size_t count = 0; !bundle->backlog->empty(); ++count) {
    const bool may_write = count < budget_.get_upstream_count() && can_handle_message(shard, /*is_upstream=*/true);
    if (!may_write && !is_new_session) return;
    apply_backlog_record(*bundle, /*drops_packet=*/!may_write);
  }
}

void Forwarder::apply_backlog_record(FencedBundle& bundle, bool drops_packet) {
  bundle.mark_changed();
  trunk::OwnerRecords::parse_message(bundle.backlog->get_first_message(), [&]<typename Record>(const Record& record) {
    if constexpr (std::is_same_v<Record, trunk::UpstreamPacket>) {
      if (!drops_packet) return handle_record(bundle, record);
      handle_record(
          bundle, trunk::Skip{bundle.id, bundle.epoch, {record.sequence, record.sequence + 1}, LossReason::core_port});
    } else if constexpr (requires { handle_record(bundle, record); }) {
      handle_record(bundle, record);
    }
  });
  bundle.backlog->remove_first_message();
}

void Forwarder::drain_backlogs() {
  const bool is_paced = now_ < pacing_end_time_;
  if (is_paced && path_.get_returned_write_time() < large_batch_time_) {
    direct_write_budget_ = 0;
    has_write_backlog_ = false;
    return;
  }
  const size_t budget = direct_write_budget_ = budget_.get_upstream_count();
  const size_t turn_size = std::clamp(budget / (backlogs_.get_backlog_count() + 1), min_turn_size, max_turn_size);
  size_t record_count = 0;
  size_t blocked_count = 0;
  const auto get_max_count = [&] {
    return budget * (backlogs_.has_call_backlog() && !is_paced ? call_budget_multiple : 1);
  };
  while (record_count < get_max_count() &&
         blocked_count < BacklogRotation::cycle_turn_count * backlogs_.get_backlog_count()) {
    RecordBacklog& backlog = backlogs_.start_turn();
    FencedBundle& bundle = backlog.get_bundle();
    schedule_backlog(bundle);
    if (!can_handle_message(get_shard(bundle), /*is_upstream=*/true)) {
      ++blocked_count;
      continue;
    }
    blocked_count = 0;
    // A handover waits for the whole backlog.
    const size_t end_count = get_shard(bundle).state == ShardState::suspending
                                 ? SIZE_MAX
                                 : std::min(record_count + turn_size, get_max_count());
    for (; record_count < end_count && !backlog.empty(); ++record_count)
      apply_backlog_record(bundle, /*drops_packet=*/false);
    if (backlog.empty()) bundle.backlog.reset();
  }
  if (is_paced && record_count >= budget / 2) large_batch_time_ = now_;
  has_write_backlog_ = record_count >= budget && backlogs_.get_backlog_count() > 0;
  backlogs_.trim_memory();
}

std::vector<GatewayTrunk*> Forwarder::list_trunks_with_backlog(ShardId shard_id) const {
  std::vector<GatewayTrunk*> trunks;
  for (const FencedBundle* bundle : backlogs_.list_bundles()) {
    if (bundle->shard_id == shard_id) trunks.push_back(bundle->trunk);
  }
  return trunks;
}

}  // namespace stackbond
