#include "lab/checker/observations.h"

namespace stackbond::lab {
namespace {

uint32_t get_site_index(uint32_t bundle_id) { return bundle_id - 1; }

CountersRead convert_counters(Direction direction, const management::DirectionCounters& counters) {
  const auto& reasons = counters.lost_packets_by_reason();
  const auto count_lost = [&](LossReason reason) {
    const auto entry = reasons.find(std::string(get_name(reason)));
    return entry == reasons.end() ? 0 : entry->second;
  };
  return {.direction = direction,
          .delivered_count = counters.delivered_packets(),
          .lost_count = counters.lost_packets(),
          .unconfirmed_count = count_lost(LossReason::unconfirmed),
          .queue_dropped_count = counters.queue_dropped_packets(),
          .pending_count = counters.pending_packets(),
          .source_rejected_count = counters.source_rejected_packets(),
          .billed_bytes = counters.delivered_bytes(),
          .policed_count = count_lost(LossReason::rate_plan)};
}

}  // namespace

void record_bundle_record(BundleId bundle_id, const ledger::BundleRecord& record, EventSink& sink) {
  const uint32_t site_index = get_site_index(to_underlying(bundle_id));
  sink.record_event({{}, site_index, ShardAssigned{static_cast<ShardId>(record.gateway_id())}});
  if (record.owner_id() == 0) return;
  sink.record_event({{},
                     site_index,
                     OwnerObserved{Epoch{record.epoch()}, static_cast<ServerId>(record.owner_id()),
                                   Incarnation{record.owner_incarnation()}}});
}

void record_shard_record(ShardId shard_id, const ledger::ShardRecord& record, Duration time, Duration unix_start_time,
                         EventSink& sink) {
  sink.record_event(
      {time, 0,
       ShardObserved{shard_id, static_cast<GatewayId>(record.holder_id()),
                     static_cast<GatewayId>(record.is_takeover_allowed() ? record.standby_id() : 0),
                     static_cast<StateSource>(record.source()), record.tenure(), record.unobserved_ms()}});
  for (const ledger::ShardOutage& outage : record.outages()) {
    sink.record_event(
        {outage.start_unix_ms() * 1ms - unix_start_time, 0,
         OutageListed{outage.end_unix_ms() * 1ms - unix_start_time, shard_id, static_cast<uint8_t>(outage.is_open())}});
  }
}

void record_server_response(ServerId server_id, const management::Response& response, Duration time, EventSink& sink) {
  const management::ServerStatus& status = response.server();
  if (status.bundle_count() > status.max_bundles()) {
    sink.record_event({time, 0, LimitExceeded{server_id, status.bundle_count(), status.max_bundles()}});
  }
  if (status.channel_count() > status.max_channels()) {
    sink.record_event({time, 0, LimitExceeded{server_id, status.channel_count(), status.max_channels()}});
  }
  for (const management::OwnedBundle& bundle : response.owned_bundles()) {
    sink.record_event({time, get_site_index(bundle.bundle_id()), OwnerObserved{Epoch{bundle.epoch()}, server_id}});
  }
}

void record_usage(const management::BundleCounters& bundle, Duration time, EventSink& sink) {
  // The commands report only what the checkpoint has.
  if (bundle.is_checkpoint_unknown()) return;
  UsageRead down{Direction::down, bundle.down().delivered_packets(), bundle.down().delivered_bytes()};
  UsageRead up{Direction::up, bundle.up().delivered_packets(), bundle.up().delivered_bytes()};
  if (const management::SavedUsage& saved = bundle.saved_usage(); bundle.has_saved_usage()) {
    down = {Direction::down, saved.down_packets(), saved.down_bytes()};
    up = {Direction::up, saved.up_packets(), saved.up_bytes()};
  }
  for (const UsageRead& usage : {down, up}) sink.record_event({time, get_site_index(bundle.bundle_id()), usage});
}

void record_gateway_response(const management::Response& response, Duration time, EventSink& sink) {
  for (const management::BundleCounters& bundle : response.bundle_counters()) {
    record_usage(bundle, time, sink);
    CountersRead up = convert_counters(Direction::up, bundle.up());
    up.sequence_error_count = bundle.sequence_errors();
    sink.record_event({time, get_site_index(bundle.bundle_id()), up});
    CountersRead down = convert_counters(Direction::down, bundle.down());
    down.failover_count = bundle.gateway_failovers();
    sink.record_event({time, get_site_index(bundle.bundle_id()), down});
  }
}

}  // namespace stackbond::lab
