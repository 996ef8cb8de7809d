#include "gateway/counters/fence_report.h"

#include "ledger/account_record.h"
#include "ledger/record_page.h"

namespace stackbond {
namespace {

// A page takes the data-plane thread about as long as one batch of packets.
constexpr size_t page_size = 2048;

uint64_t count_lost_packets(const PacketCounts& counts) {
  return counts.undelivered.get_total() - counts.undelivered[LossReason::source_address] -
         counts.undelivered[LossReason::ignored];
}

// Nothing verifies a site's upstream queue drops, or the sequence numbers that it skips. In figures that are added over
// the bundles, each such count is therefore at most the site's delivered packets plus an allowance.
PacketCounts limit_unverified_counts(PacketCounts up) {
  constexpr uint64_t allowance = 10'000;
  const uint64_t max_count = up.delivered + allowance;
  up.queue_dropped = std::min(up.queue_dropped, max_count);
  for (const LossReason reason :
       {LossReason::passed, LossReason::gap_timeout, LossReason::core_port, LossReason::unconfirmed}) {
    up.undelivered[reason] = std::min(up.undelivered[reason], max_count);
  }
  return up;
}

void fill_direction_counters(const PacketCounts& counts, management::DirectionCounters& output) {
  output.set_delivered_packets(counts.delivered);
  output.set_delivered_bytes(counts.delivered_bytes);
  output.set_queue_dropped_packets(counts.queue_dropped);
  output.set_source_rejected_packets(counts.undelivered[LossReason::source_address]);
  output.set_lost_packets(count_lost_packets(counts));
  counts.undelivered.add_to_map(*output.mutable_lost_packets_by_reason());
  for (const LossReason reason : {LossReason::source_address, LossReason::ignored}) {
    output.mutable_lost_packets_by_reason()->erase(std::string(get_name(reason)));
  }
}

}  // namespace

ledger::Account export_account(const FencedBundle& bundle) {
  return make_account_record(bundle.id, bundle.counters.get_account());
}

void export_fence_records(const EpochFence& fence, const management::RecordRequest& request,
                          management::RecordPage& page) {
  RecordPageWriter writer(request, page);
  writer.visit_page_ids([&](BundleId bundle_id) {
    const FencedBundle* const found = fence.find_bundle(bundle_id);
    if (found == nullptr) return false;
    const FencedBundle& bundle = *found;
    ledger::BundleRecord record;
    record.set_epoch(to_underlying(bundle.epoch));
    record.set_ipv4_address(bundle.addresses.ipv4_address);
    record.set_ipv6_prefix(bundle.addresses.ipv6_prefix);
    management::CachedRecord& entry = writer.add_record(bundle.id, record, 0);
    entry.set_shard_id(to_underlying(fence.get_shard_id()));
    if (!bundle.counters.get_account().is_empty()) entry.set_account(export_account(bundle).SerializeAsString());
    return true;
  });
}

void add_bundle_counters(const EpochFence& fence, const AccountReader& reader, BundleId bundle_id, TimePoint now,
                         management::Response& response) {
  const FencedBundle* const found = fence.find_bundle(bundle_id);
  if (found == nullptr) return;
  const FencedBundle& bundle = *found;
  management::BundleCounters& output = *response.add_bundle_counters();
  output.set_bundle_id(to_underlying(bundle_id));
  output.set_epoch(to_underlying(bundle.epoch));
  AccountTotals totals = bundle.counters.get_account().compute_totals(reader);
  output.set_sequence_errors(totals.sequence_error_count);
  output.set_gateway_failovers(totals.failover_count);
  if (bundle.rejection_time != distant_past) {
    output.set_rejected_source_address(bundle.rejected_source.to_string());
    output.set_rejected_source_age_ms((now - bundle.rejection_time) / 1ms);
  }
  fill_direction_counters(totals.up, *output.mutable_up());
  if (bundle.is_released) totals.down.undelivered[LossReason::unconfirmed] += std::exchange(totals.pending_count, 0);
  output.mutable_down()->set_pending_packets(totals.pending_count + totals.queued_count);
  fill_direction_counters(totals.down, *output.mutable_down());
  if (bundle.saved_usage == totals.get_usage()) return;
  management::SavedUsage& saved = *output.mutable_saved_usage();
  saved.set_down_bytes(bundle.saved_usage.down_bytes);
  saved.set_up_bytes(bundle.saved_usage.up_bytes);
  saved.set_down_packets(bundle.saved_usage.down_packets);
  saved.set_up_packets(bundle.saved_usage.up_packets);
}

// The sums are metrics, which must never decrease. Unlike add_bundle_counters(), it therefore leaves out the pending
// packets of released bundles, and keeps a loss that a late copy has explained.
void scan_fence_bundles(EpochFence& fence, const AccountReader& reader, const management::ScanRequest& request,
                        TimePoint now, management::BundleScan& scan) {
  const size_t end_index = std::min(fence.get_bundle_count(), request.start_index() + page_size);
  PacketCounts total_up;
  PacketCounts total_down;
  for (size_t index = request.start_index(); index < end_index; ++index) {
    FencedBundle& bundle = fence.get_bundles()[index];
    AccountTotals totals = bundle.counters.get_account().compute_totals(reader);
    const auto keep_maximum = [](uint64_t& count, uint64_t& maximum) { count = maximum = std::max(count, maximum); };
    keep_maximum(totals.up.undelivered[LossReason::unconfirmed], bundle.scanned_counts.up_unconfirmed);
    keep_maximum(totals.down.undelivered[LossReason::unconfirmed], bundle.scanned_counts.down_unconfirmed);
    keep_maximum(totals.down.undelivered[LossReason::owner_failure], bundle.scanned_counts.owner_failure);
    const PacketCounts up = limit_unverified_counts(totals.up);
    const PacketCounts& down = totals.down;
    total_up += up;
    total_down += down;
    if (!request.includes_rows() || (bundle.trunk == nullptr && bundle.counters.get_account().is_empty())) continue;
    management::BundleRows& rows = *scan.mutable_rows();
    rows.add_bundle_ids(to_underlying(bundle.id));
    rows.add_owner_incarnations(bundle.trunk != nullptr ? to_underlying(bundle.incarnation) : 0);
    rows.add_down_bytes(down.delivered_bytes);
    rows.add_down_age_ms((now - std::max(bundle.checkpoint_time, now - trunk::checkpoint_interval)) / 1ms);
    rows.add_up_bytes(up.delivered_bytes);
    rows.add_delivered_packets(up.delivered + down.delivered);
    rows.add_lost_packets(count_lost_packets(up) + count_lost_packets(down));
    rows.add_queue_dropped_packets(up.queue_dropped + down.queue_dropped);
  }
  fill_direction_counters(total_up, *scan.mutable_up());
  fill_direction_counters(total_down, *scan.mutable_down());
  scan.set_next_index(end_index < fence.get_bundle_count() ? static_cast<uint32_t>(end_index) : 0);
}

}  // namespace stackbond
