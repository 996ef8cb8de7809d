#include "server/query_service.h"

#include "ledger/keys.h"
#include "wire/management_response.h"
#include "wire/readiness.h"

namespace stackbond {
namespace {

constexpr int max_query_bundle_count = 500;

}  // namespace

QueryService::QueryService(const ServerOptions& options, StreamTransport& streams, ControlContext& context,
                           const PartitionCache& cache, std::function<void(management::ServerStatus&)> fill_status,
                           std::function<void(uint16_t, WorkerCommand)> post_command)
    : context_(context),
      cache_(cache),
      worker_count_(options.worker_count),
      fill_status_(std::move(fill_status)),
      post_command_(std::move(post_command)),
      acceptor_(
          options.group_key, streams, context.random,
          [this](StreamId stream_id, SecureStream& stream, ByteView message) {
            return stream.get_purpose() == StreamPurpose::witness
                       ? witness_.handle_message(stream_id, stream, message, context_.get_cluster_id(), context_.now)
                       : handle_request(stream_id, stream, message);
          },
          [this](StreamId stream_id) { queries_.erase(stream_id); }) {
  context.start_watch(std::string(shard_prefix),
                      [this](const WatchUpdate& update) { witness_.apply_shard_records(update, context_.now); });
}

bool QueryService::handle_request(StreamId stream_id, const SecureStream& stream, ByteView message) {
  management::Request request;
  if (stream.get_purpose() != StreamPurpose::management || queries_.contains(stream_id) ||
      !request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      request.bundle_ids_size() > max_query_bundle_count || request.fences_size() > request.bundle_ids_size()) {
    return false;
  }
  if (request.has_record_request()) {
    fill_record_page_(request.record_request(), *queries_[stream_id].response.mutable_record_page());
  }
  std::map<uint16_t, std::vector<BundleId>> ids_by_worker;
  for (const uint32_t id : request.bundle_ids()) {
    ids_by_worker[get_worker_index(BundleId{id}, worker_count_)].push_back(BundleId{id});
  }
  Query& query = queries_[stream_id];
  query.pending_worker_count = ids_by_worker.size();
  // A worker handles its commands in order, so its answer shows the result.
  for (const management::Fence& fence : request.fences()) apply_fence_(fence, query.response);
  fenced_records_.handle_request(request, query.response);
  if (request.includes_census()) cache_.fill_census(*query.response.mutable_census());
  if (request.includes_owned_bundle_ids()) fill_owned_ids_(query.response);
  if (request.history_bundle_id() != 0) {
    context_.epoch_log.describe_changes(BundleId{request.history_bundle_id()}, context_.now, query.response);
  }
  const auto step = decode_from_bytes<SpeedStep>(view_bytes(request.speed_step()));
  for (auto& [worker_index, ids] : ids_by_worker)
    post_command_(worker_index, QueryBundles{stream_id, std::move(ids), request.describes_only_sites(), step});
  respond_if_complete(stream_id);
  return true;
}

void QueryService::handle_event(BundlesQueried event) {
  const auto entry = queries_.find(event.stream_id);
  if (entry == queries_.end()) return;
  for (auto& bundle : event.bundles) *entry->second.response.add_owned_bundles() = std::move(bundle);
  --entry->second.pending_worker_count;
  respond_if_complete(event.stream_id);
}

void QueryService::respond_if_complete(StreamId stream_id) {
  Query& query = queries_.at(stream_id);
  if (query.pending_worker_count > 0) return;
  management::ServerStatus& status = *query.response.mutable_server();
  fill_status_(status);
  status.set_version(STACKBOND_VERSION);
  status.set_is_ready(!find_unreadiness_cause(status));
  (*status.mutable_counters())["streams_rejected"] = acceptor_.get_rejected_count();
  context_.epoch_log.get_counters().add_to_map(*status.mutable_epoch_changes());
  send_management_response(query.response, *acceptor_.find_stream(stream_id));
  queries_.erase(stream_id);
}

}  // namespace stackbond
