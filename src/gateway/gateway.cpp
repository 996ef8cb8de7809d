#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/fence_report.h"
#include "gateway/shard.h"
#include "ledger/keys.h"

namespace stackbond {
namespace {

constexpr int max_query_bundle_count = 2000;
// Polls are at most this far apart, so a gap of more than `min_stall_duration` means that the process was stalled.
constexpr Duration max_poll_interval = 50ms;
constexpr Duration min_stall_duration = 150ms;

}  // namespace

class Gateway::Impl {
 public:
  Impl(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random,
       DeadlineFilter* filter)
      : options_(std::move(options)),
        acceptor_(
            options_.group_key, streams, random,
            [this](StreamId stream_id, SecureStream& stream, ByteView message) {
              return handle_message(stream_id, stream, message);
            },
            [this](StreamId stream_id) { forget_stream(stream_id); }),
        context_{options_, store, streams, acceptor_, random, core_port, filter} {
    store.start_watch(std::string(group_prefix), [this](const WatchUpdate& update) { apply_group_update(update); });
    register_gateway(0);
  }

  void handle_core_packets(std::span<const ByteView> packets) { context_.forwarder.handle_core_packets(packets); }

  void add_core_port_drops(uint64_t count) {
    context_.counters[GatewayCounter::core_port_dropped_packets] += count;
    for (auto& [shard_id, shard] : shards_) shard.add_core_port_drops(count);
  }

  void count_core_drops(const CoreDrops& drops) {
    if (const auto shard_id = context_.forwarder.count_core_drops(drops)) {
      shards_.at(static_cast<GatewayId>(*shard_id)).add_core_port_drops(drops.flood_count + drops.overflow_count);
    }
  }

  void handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
    set_time(now);
    if (!stream_shards_.contains(stream_id)) {
      for (auto& [shard_id, shard] : shards_) {
        if (shard.handle_holder_data(stream_id, data)) return;
      }
    }
    acceptor_.handle_stream_data(stream_id, data, now);
  }

  void handle_stream_closed(StreamId stream_id) {
    acceptor_.handle_stream_closed(stream_id);
    for (auto& [shard_id, shard] : shards_) shard.handle_holder_closed(stream_id);
  }

  TimePoint poll(TimePoint now) {
    set_time(now);
    context_.capture.stamp_packets(now);
    (context_.store.has_quorum() ? context_.last_quorum_time : context_.last_no_quorum_time) = now;
    if (!context_.is_draining) context_.drain_start_time = now;
    context_.is_draining = is_drained_by_operator_ || shutdown_deadline_ != no_deadline;
    if (shutdown_deadline_ != no_deadline) poll_shutdown();
    TimePoint deadline = std::min(acceptor_.poll(now), now + max_poll_interval);
    for (auto& [shard_id, shard] : shards_) deadline = std::min(deadline, shard.poll());
    return std::min(deadline, context_.forwarder.poll(now));
  }

  void start_shutdown(TimePoint now, Duration timeout) {
    shutdown_timeout_ = timeout;
    shutdown_deadline_ = now + timeout;
  }

  [[nodiscard]] bool is_finished() const {
    return context_.now >= shutdown_deadline_ || (context_.is_stopping && is_every_shard(&Shard::is_saved));
  }

  [[nodiscard]] std::vector<GatewayId> list_routed_shards() const {
    std::vector<GatewayId> shard_ids;
    for (const auto& [shard_id, shard] : shards_) {
      if (shard.is_routed_here()) shard_ids.push_back(shard_id);
    }
    return shard_ids;
  }

 private:
  void set_time(TimePoint now) {
    if (now - std::exchange(context_.now, now) > min_stall_duration) context_.stall_end_time = now;
  }

  void poll_shutdown() {
    if (is_every_shard(&Shard::is_drained)) context_.is_stopping = true;
    if (std::ranges::none_of(shards_, [](const auto& entry) { return entry.second.is_blocked_by_ledger(); })) return;
    shutdown_deadline_ = context_.now + shutdown_timeout_;
    if (!std::exchange(has_logged_shutdown_delay_, true)) {
      spdlog::warn("delaying the shutdown until the ledger has a quorum; a second signal ends the process");
    }
  }

  [[nodiscard]] bool is_every_shard(bool (Shard::*predicate)() const) const {
    return std::ranges::all_of(shards_, [&](const auto& entry) { return (entry.second.*predicate)(); });
  }

  Shard& get_or_create_shard(GatewayId shard_id) {
    return shards_.try_emplace(shard_id, context_, shard_id).first->second;
  }

  void register_gateway(Revision revision) {
    ledger::GatewayRecord record;
    record.set_name(options_.name);
    record.set_trunk_address(options_.trunk_address.to_string());
    const std::string key = make_gateway_key(options_.gateway_id);
    const std::string value = record.SerializeAsString();
    context_.store.commit_transaction({{{key, revision}}, {{key, value}}},
                                      [this, value](const TransactionResult& result) {
                                        if (!result.is_applied && result.current[0].value != value)
                                          register_gateway(result.current[0].revision);
                                      });
  }

  void apply_group_update(const WatchUpdate& update) {
    if (update.is_snapshot) {
      context_.registered_ids.clear();
      is_drained_by_operator_ = false;
    }
    for (const KeyValue& entry : update.entries) {
      const auto id = static_cast<GatewayId>(parse_key_id(entry.key).value_or(0));
      if (entry.key == make_drain_key(options_.gateway_id)) is_drained_by_operator_ = entry.revision != 0;
      if (id == GatewayId{}) continue;
      if (entry.key.starts_with(shard_prefix)) get_or_create_shard(id).apply_record(entry);
      if (entry.key.starts_with(gateway_prefix) && entry.revision != 0) context_.registered_ids.insert(id);
    }
    get_or_create_shard(options_.gateway_id);
    context_.is_group_loaded = true;
  }

  bool handle_message(StreamId stream_id, SecureStream& stream, ByteView message) {
    const StreamPurpose purpose = stream.get_purpose();
    if (purpose == StreamPurpose::management) return answer_query(stream_id, stream, message);
    const auto entry = stream_shards_.find(stream_id);
    if (purpose == StreamPurpose::standby) {
      return entry == stream_shards_.end() ? handle_offer(stream_id, stream, message)
                                           : entry->second->handle_standby_message(stream_id, message);
    }
    return context_.forwarder.handle_trunk_message(stream_id, stream, message, context_.now);
  }

  bool handle_offer(StreamId stream_id, SecureStream& stream, ByteView message) {
    std::optional<standby::Offer> offer;
    standby::StandbyRecords::parse_message(message, [&]<typename Record>(const Record& record) {
      if constexpr (std::is_same_v<Record, standby::Offer>) offer = record;
    });
    const auto entry = offer ? shards_.find(offer->shard_id) : shards_.end();
    if (entry == shards_.end()) return false;
    stream_shards_[stream_id] = &entry->second;
    entry->second.handle_offer(stream_id, stream, *offer);
    return true;
  }

  void forget_stream(StreamId stream_id) {
    context_.capture.handle_stream_closed(stream_id);
    context_.forwarder.remove_trunk(stream_id);
    if (const auto entry = stream_shards_.extract(stream_id)) entry.mapped()->handle_stream_closed(stream_id);
  }

  bool answer_query(StreamId stream_id, SecureStream& stream, ByteView message) {
    management::Request request;
    if (!request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
        request.bundle_ids_size() > max_query_bundle_count) {
      return false;
    }
    management::Response response;
    fill_status(*response.mutable_gateway());
    for (const auto& [shard_id, shard] : shards_) {
      const EpochFence* fence = shard.find_fence();
      if (fence == nullptr) continue;
      for (const uint32_t bundle_id : request.bundle_ids()) add_bundle_counters(*fence, BundleId{bundle_id}, response);
      if (request.has_record_request())
        export_fence_records(*fence, request.record_request(), *response.mutable_record_page());
    }
    if (request.has_scan()) scan_bundles(request.scan(), *response.mutable_scan());
    if (request.has_capture())
      context_.capture.answer_request(stream_id, request.capture(), *response.mutable_capture());
    stream.send_message(view_bytes(response.SerializeAsString()));
    return true;
  }

  void fill_status(management::GatewayStatus& status) const {
    status.set_is_ready(context_.is_group_loaded && is_every_shard(&Shard::is_ready));
    status.set_gateway_id(to_underlying(options_.gateway_id));
    status.set_is_draining(context_.is_draining);
    status.set_is_drained(context_.is_draining && is_every_shard(&Shard::is_idle));
    for (const auto& [shard_id, shard] : shards_) shard.add_status(status);
    context_.forwarder.fill_status(status);
    context_.counters.add_to_map(*status.mutable_counters());
    (*status.mutable_counters())["streams_rejected"] = acceptor_.get_rejected_count();
  }

  // The indexes run through the served shards in turn, and a page ends with its shard.
  void scan_bundles(management::ScanRequest request, management::BundleScan& scan) const {
    const uint32_t start_index = request.start_index();
    uint32_t first_index = 0;
    for (const auto& [shard_id, shard] : shards_) {
      const EpochFence* fence = shard.find_fence();
      const auto count = static_cast<uint32_t>(fence != nullptr ? fence->get_bundle_count() : 0);
      if (count > 0 && first_index > start_index) return scan.set_next_index(first_index);
      if (start_index >= first_index && start_index - first_index < count) {
        request.set_start_index(start_index - first_index);
        scan.set_shard_id(to_underlying(shard_id));
        scan_fence_bundles(*fence, request, scan);
        if (scan.next_index() != 0) return scan.set_next_index(first_index + scan.next_index());
      }
      first_index += count;
    }
  }

  GatewayOptions options_;
  StreamAcceptor acceptor_;
  ShardContext context_;
  // A shard is never removed.
  std::map<GatewayId, Shard> shards_;
  // The accepted standby connections.
  absl::flat_hash_map<StreamId, Shard*> stream_shards_;
  bool is_drained_by_operator_ = false;
  Duration shutdown_timeout_{};
  TimePoint shutdown_deadline_ = no_deadline;
  bool has_logged_shutdown_delay_ = false;
};

Gateway::Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port,
                 RandomSource& random, DeadlineFilter* filter)
    : impl_(std::make_unique<Impl>(std::move(options), store, streams, core_port, random, filter)) {}

Gateway::~Gateway() = default;

void Gateway::handle_core_packets(std::span<const ByteView> packets) { impl_->handle_core_packets(packets); }

void Gateway::add_core_port_drops(uint64_t count) { impl_->add_core_port_drops(count); }

void Gateway::count_core_drops(const CoreDrops& drops) { impl_->count_core_drops(drops); }

void Gateway::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  impl_->handle_stream_data(stream_id, data, now);
}

void Gateway::handle_stream_closed(StreamId stream_id) { impl_->handle_stream_closed(stream_id); }

TimePoint Gateway::poll(TimePoint now) { return impl_->poll(now); }

void Gateway::start_shutdown(TimePoint now, Duration timeout) { impl_->start_shutdown(now, timeout); }

bool Gateway::is_finished() const { return impl_->is_finished(); }

std::vector<GatewayId> Gateway::list_routed_shards() const { return impl_->list_routed_shards(); }

}  // namespace stackbond
