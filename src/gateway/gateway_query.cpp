#include "gateway/gateway_query.h"

#include "gateway/counters/fence_report.h"
#include "ledger/record_page.h"

namespace stackbond {
namespace {

constexpr int max_query_bundle_count = 2000;

void extend_status(const ShardContext& context, const std::map<ShardId, Shard>& shards,
                   management::GatewayStatus& status) {
  status.set_gateway_id(to_underlying(context.options.gateway_id));
  status.set_version(STACKBOND_VERSION);
  (*status.mutable_thread_addresses())[context.options.thread_index] = context.options.get_own_address().to_string();
  if (context.options.thread_index == 0) context.options.fill_host_status(status);
  if (!context.directory.is_loaded()) status.set_is_ready(false);
  if (!context.store.has_quorum()) status.set_lacks_quorum(true);
  if (context.health.get_total_working_count() == 0) status.set_lacks_trunks(true);
  status.set_busy_share(std::max(status.busy_share(), context.load.busy_share));
  status.set_late_share(std::max(status.late_share(), context.load.late_share));
  if (context.load.is_overloaded) status.set_is_overloaded(true);
  if (context.is_draining) status.set_is_draining(true);
  if (context.is_slow) status.set_is_slow(true);
  if (!context.is_draining) status.set_is_drained(false);
  for (const auto& [shard_id, shard] : shards) {
    if (!shard.is_ready()) status.set_is_ready(false);
    if (!shard.is_released()) status.set_is_drained(false);
    shard.add_status(status);
  }
  context.forwarder.fill_status(status);
  context.counters.add_to_map(*status.mutable_counters());
  (*status.mutable_counters())["streams_rejected"] += context.acceptor.get_rejected_count();
}

void extend_records(const std::map<ShardId, Shard>& shards, const management::RecordRequest& request,
                    management::RecordPage& page) {
  for (const auto& [shard_id, shard] : shards) {
    if (!shard.has_current_fence()) continue;
    const int first_index = page.records_size();
    export_fence_records(shard.get_fence(), request, page);
    for (int index = first_index; index < page.records_size(); ++index)
      shard.export_routed_prefixes(*page.mutable_records(index));
  }
  RecordPageWriter writer(request, page);
  for (const auto& [shard_id, shard] : shards) {
    if (!shard.has_current_fence() || !writer.may_skip_ids()) continue;
    for (const FencedBundle& bundle : shard.get_fence().get_bundles()) writer.visit_bundle(bundle.id);
  }
}

void extend_counters(Shard& shard, TimePoint now, GatewayQuery& query) {
  auto& rows = *query.response.mutable_bundle_counters();
  const int first_index = rows.size();
  const AccountReader reader = shard.get_counters().make_reader();
  AccountStore& store = shard.get_counters().get_store();
  for (const uint32_t id : query.request->bundle_ids())
    add_bundle_counters(shard.get_fence(), reader, BundleId{id}, now, query.response);
  for (int index = first_index; index < rows.size(); ++index) {
    rows[index].set_is_checkpoint_unknown(!store.is_merged());
    rows[index].set_shard_unattributed_packets(store.get_unattributed_count());
    if (query.request->saves_usage() && rows[index].has_saved_usage())
      store.request_write(BundleId{rows[index].bundle_id()});
  }
}

// The indexes run through the served shards in turn, and a page ends with its shard.
void extend_scan(Shard& shard, TimePoint now, GatewayQuery& query) {
  EpochFence& fence = shard.get_fence();
  management::BundleScan& scan = *query.response.mutable_scan();
  const auto bundle_count = static_cast<uint32_t>(fence.get_bundle_count());
  if (!query.scanned_bundle_count || bundle_count == 0) return;
  const uint32_t first_index = std::exchange(*query.scanned_bundle_count, *query.scanned_bundle_count + bundle_count);
  management::ScanRequest request = query.request->scan();
  if (first_index > request.start_index()) {
    scan.set_next_index(first_index);
  } else if (request.start_index() - first_index < bundle_count) {
    request.set_start_index(request.start_index() - first_index);
    scan.set_shard_id(to_underlying(fence.get_shard_id()));
    scan_fence_bundles(fence, shard.get_counters().make_reader(), request, now, scan);
    if (scan.next_index() != 0) scan.set_next_index(first_index + scan.next_index());
  }
  if (scan.next_index() != 0) query.scanned_bundle_count.reset();
}

// Every thread captures, because the bundle's shard may reach this gateway later.
void extend_capture(PacketCapture& capture, GatewayQuery& query) {
  management::Capture& output = *query.response.mutable_capture();
  const uint64_t dropped_count = output.dropped_count();
  output.clear_dropped_count();
  capture.answer_request(query.stream_id, query.request->capture(), output);
  output.set_dropped_count(dropped_count + output.dropped_count());
}

}  // namespace

std::optional<GatewayQuery> parse_gateway_query(StreamId stream_id, ByteView message) {
  GatewayQuery query{stream_id, management::Request()};
  if (!query.request->ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      query.request->bundle_ids_size() > max_query_bundle_count ||
      query.request->fences_size() > query.request->bundle_ids_size()) {
    return std::nullopt;
  }
  // Any thread can clear these.
  query.response.mutable_gateway()->set_is_ready(true);
  query.response.mutable_gateway()->set_is_drained(true);
  if (query.request->has_scan()) query.response.mutable_scan();
  return query;
}

void extend_query_response(ShardContext& context, std::map<ShardId, Shard>& shards, GatewayQuery& query) {
  if (!query.request) return context.capture.handle_stream_closed(query.stream_id);
  const management::Request& request = *query.request;
  if (request.has_record_request()) {
    if (!request.record_request().omits_settings())
      context.directory.get_settings().export_settings(*query.response.mutable_record_page());
    extend_records(shards, request.record_request(), *query.response.mutable_record_page());
  }
  extend_status(context, shards, *query.response.mutable_gateway());
  for (auto& [shard_id, shard] : shards) {
    EpochFence& fence = shard.get_fence();
    if (!shard.is_serving()) continue;
    for (const management::Fence& entry : request.fences())
      fence.apply_fence(BundleId{entry.bundle_id()}, Epoch{entry.epoch()}, {entry.ipv4_address(), entry.ipv6_prefix()});
    extend_counters(shard, context.now, query);
    if (request.has_scan()) extend_scan(shard, context.now, query);
  }
  if (request.has_capture()) extend_capture(context.capture, query);
}

}  // namespace stackbond
