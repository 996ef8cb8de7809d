#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include "gateway/address_quarantine.h"
#include "gateway/fence.h"
#include "ledger/keys.h"
#include "wire/stream_acceptor.h"

namespace stackbond {
namespace {

constexpr int max_query_bundle_count = 2000;

}  // namespace

class Gateway::Impl {
 public:
  Impl(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port, RandomSource& random)
      : fence(streams, core_port),
        acceptor(
            options.group_key, streams, random,
            [this](StreamId stream_id, SecureStream& stream, ByteView message) {
              return handle_message(stream_id, stream, message);
            },
            [this](StreamId stream_id) {
              fence.remove_trunk(stream_id);
              fence.get_capture().handle_stream_closed(stream_id);
            }),
        quarantine(store),
        options_(std::move(options)),
        store_(store) {
    store_.start_watch(std::string(bundle_prefix), [this](const WatchUpdate& update) { handle_watch_update(update); });
    register_gateway(0);
  }

  Fence fence;
  StreamAcceptor acceptor;
  AddressQuarantine quarantine;

 private:
  void register_gateway(Revision revision) {
    ledger::GatewayRecord record;
    record.set_name(options_.name);
    record.set_trunk_address(options_.trunk_address.to_string());
    const std::string key = make_gateway_key(options_.gateway_id);
    const std::string value = record.SerializeAsString();
    store_.commit_transaction({{{key, revision}}, {{key, value}}}, [this, value](const TransactionResult& result) {
      if (!result.is_applied && result.current[0].value != value) register_gateway(result.current[0].revision);
    });
  }

  void handle_watch_update(const WatchUpdate& update) {
    for (const KeyValue& entry : update.entries) {
      const auto bundle_id = parse_key_id(entry.key);
      ledger::BundleRecord record;
      if (!bundle_id || entry.revision == 0 || !record.ParseFromString(entry.value)) continue;
      if (GatewayId(record.gateway_id()) != options_.gateway_id) continue;
      fence.apply_record(BundleId{*bundle_id}, record, !is_ready_);
      quarantine.handle_record(BundleId{*bundle_id}, record, entry.revision, update.is_snapshot);
    }
    if (!std::exchange(is_ready_, true)) spdlog::info("gateway ready name={}", options_.name);
  }

  bool handle_message(StreamId stream_id, SecureStream& stream, ByteView message) {
    if (stream.get_purpose() == StreamPurpose::management) return answer_query(stream_id, stream, message);
    // An owner sends only heartbeats until one is answered, so no claim precedes the ledger's epochs.
    if (!is_ready_) return message.empty();
    return fence.handle_trunk_message(stream_id, stream, message);
  }

  bool answer_query(StreamId stream_id, SecureStream& stream, ByteView message) {
    management::Request request;
    if (!request.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
        request.bundle_ids_size() > max_query_bundle_count) {
      return false;
    }
    management::Response response;
    management::GatewayStatus& status = *response.mutable_gateway();
    status.set_is_ready(is_ready_);
    fence.fill_status(status);
    (*status.mutable_counters())["streams_rejected"] = acceptor.get_rejected_count();
    for (const uint32_t bundle_id : request.bundle_ids()) fence.add_bundle_counters(BundleId{bundle_id}, response);
    if (request.has_record_request()) fence.export_records(request.record_request(), *response.mutable_record_page());
    if (request.has_scan()) fence.scan_bundles(request.scan(), *response.mutable_scan());
    if (request.has_capture())
      fence.get_capture().answer_request(stream_id, request.capture(), *response.mutable_capture());
    stream.send_message(view_bytes(response.SerializeAsString()));
    return true;
  }

  GatewayOptions options_;
  Store& store_;
  // The fence has the epochs of a linearizable read that began after any predecessor had stopped.
  bool is_ready_ = false;
};

Gateway::Gateway(GatewayOptions options, Store& store, StreamTransport& streams, CorePort& core_port,
                 RandomSource& random)
    : impl_(std::make_unique<Impl>(std::move(options), store, streams, core_port, random)) {}

Gateway::~Gateway() = default;

void Gateway::handle_core_packet(ByteView packet) { impl_->fence.handle_core_packet(packet); }

void Gateway::handle_stream_data(StreamId stream_id, ByteView data, TimePoint now) {
  impl_->acceptor.handle_stream_data(stream_id, data, now);
}

void Gateway::handle_stream_closed(StreamId stream_id) { impl_->acceptor.handle_stream_closed(stream_id); }

TimePoint Gateway::poll(TimePoint now) {
  const TimePoint hold_deadline = impl_->fence.release_held_packets(now);
  impl_->fence.flush_trunks();
  impl_->fence.get_capture().stamp_packets(now);
  return std::min({hold_deadline, impl_->acceptor.poll(now), impl_->quarantine.poll(now)});
}

}  // namespace stackbond
