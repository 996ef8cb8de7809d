#include "gateway/counters/shard_counters.h"

namespace stackbond {
namespace {

// No copy of a row is expected this long after its writer has stopped. It exceeds the witnesses' retention.
constexpr Duration sweep_interval = 2 * witness::count_retention_time;
constexpr size_t max_swept_bundles_per_tick = 64;
// Packets that another gateway still has after this long without a change count as `unconfirmed`.
constexpr Duration activity_timeout = timing::stall_timeout;

}  // namespace

ShardCounters::ShardCounters(ShardContext& context, ShardId shard_id, const ShardRecordCopy& record)
    : context_(context), record_(record), fence_(context.forwarder.get_fence(shard_id)) {
  writer_.key.process = context.witnesses.get_sender();
}

FencedBundle& ShardCounters::get_counted_bundle(BundleId bundle_id) {
  FencedBundle& bundle = fence_.get_bundle(bundle_id);
  bundle.mark_urgent();
  has_unique_counts_ = true;
  return bundle;
}

void ShardCounters::count_dropped_packet(BundleId bundle_id) {
  ++context_.counters[GatewayCounter::misrouted_packets];
  get_counted_bundle(bundle_id).counters.count_queue_drops(1);
}

RowKey ShardCounters::count_passed_packet(BundleId bundle_id) {
  writer_.activity_times[writer_.key.process] = context_.now;
  return get_counted_bundle(bundle_id).counters.count_passed_packet();
}

void ShardCounters::count_received_packet(BundleId bundle_id, RowKey sender) {
  get_counted_bundle(bundle_id).counters.count_received_packet(sender);
}

void ShardCounters::start_tenure(bool is_exact) {
  const ledger::ShardRecord& record = record_.get_record();
  const uint64_t index = writer_.key.tenure_index = record.tenure_index();
  const bool is_resumed = std::exchange(served_tenure_index_, index) == index;
  const bool is_failover = !is_resumed && record.source() != ledger::ShardRecord::HANDOVER;
  if (!is_resumed) fold_end_index_ = is_failover ? subtract_saturated(index, 1) : index;
  for (FencedBundle& bundle : fence_.get_bundles()) {
    BundleCounters& counters = bundle.counters;
    if (!is_exact) {
      counters.release_term();
    } else if (counters.adopt_term(is_resumed ? index : index - 1)) {
      bundle.mark_changed();
    }
    if (is_failover && (bundle.position.get_session_id() != SessionId{} || !counters.get_account().is_empty())) {
      counters.count_failover();
      bundle.mark_changed();
    }
  }
  sweep_time_ = context_.now;
  fold_time_ = context_.now + sweep_interval;
}

void ShardCounters::merge_counts(const witness::Counts& counts) {
  for (const auto& [bundle_id, account] : counts.accounts) {
    if (fence_.get_bundle(bundle_id).merge_account(account)) writer_.activity_times[counts.source] = context_.now;
  }
}

void ShardCounters::poll(bool is_serving) {
  writer_.generation = Generation{context_.store.get_cluster_id()};
  const uint64_t tenure_index = record_.get_record().tenure_index();
  // The packets of a term belong to the row that the term names.
  if (is_serving && tenure_index != writer_.key.tenure_index) {
    for (const FencedBundle& bundle : fence_.get_bundles()) bundle.counters.flush_counts();
  }
  writer_.key.tenure_index = tenure_index;
  if (context_.now < next_report_time_ && !context_.is_stopping) return;
  next_report_time_ = context_.now + standby::heartbeat_interval;
  std::erase_if(writer_.activity_times,
                [&](const auto& entry) { return entry.second <= context_.now - activity_timeout; });
  reporter_.send_changes(is_serving);
  if (reporter_.is_confirmed()) has_unique_counts_ = false;
  if (is_serving && store_.is_merged()) fold_rows();
}

// The standby reaches the servers, and has therefore reported its counts.
bool ShardCounters::has_absent_predecessor() const {
  const ledger::ShardRecord& record = record_.get_record();
  return std::ranges::any_of(record.outages(), [&](const ledger::ShardOutage& outage) {
    return outage.gateway_id() != record.holder_id() && outage.gateway_id() != record.standby_id() &&
           context_.directory.is_registered(static_cast<GatewayId>(outage.gateway_id()));
  });
}

void ShardCounters::fold_rows() {
  if (has_absent_predecessor()) fold_time_ = context_.now + sweep_interval;
  if (context_.now >= sweep_time_) {
    is_folding_ = context_.now >= fold_time_;
    sweep_time_ = context_.now + sweep_interval;
    sweep_index_ = 0;
  }
  const size_t end_index = std::min(sweep_index_ + max_swept_bundles_per_tick, fence_.get_bundle_count());
  for (; sweep_index_ < end_index; ++sweep_index_)
    fence_.get_bundles()[sweep_index_].counters.fold_rows(is_folding_ ? std::optional(fold_end_index_) : std::nullopt);
}

bool ShardCounters::is_saved(bool is_serving) const {
  if (is_serving && context_.store.has_quorum()) return store_.is_idle();
  if (context_.directory.get_gateway_count() <= 1) return true;
  // A holder that is cut off may have been replaced. Only a witness can take its counts to the successor.
  return reporter_.is_confirmed() || (!is_serving && !has_unique_counts_);
}

}  // namespace stackbond
