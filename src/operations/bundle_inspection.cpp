#include "operations/bundle_inspection.h"

#include <absl/time/time.h>
#include <fmt/core.h>

#include "operations/diagnosis.h"
#include "operations/site_description.h"
#include "provisioning/saved_counters.h"

namespace stackbond::ctl {
namespace {

constexpr size_t max_epoch_count = 16;

Json describe_channel(const management::Channel& channel, const GroupView& group) {
  return {{"index", channel.index()},
          {"interface", to_nullable(channel.interface_name())},
          {"state", channel.state()},
          {"failure", to_nullable(channel.failure())},
          {"silence_s", channel.has_silence_ms() ? Json(static_cast<double>(channel.silence_ms()) / 1e3) : Json()},
          {"server", group.get_server_name(channel.server_id())},
          {"rtt_ms", channel.rtt_ms()},
          {"transport", to_nullable(channel.transport())},
          {"return_path", channel.site_address().empty() ? Json() : Json(channel.is_relayed() ? "relayed" : "direct")},
          {"site_address", to_nullable(channel.site_address())},
          {"policy", to_nullable(channel.policy())},
          {"is_slow", channel.is_slow()},
          {"rate_mbps", static_cast<double>(channel.rate_bits_per_second()) / 1e6},
          {"peak_mbps", static_cast<double>(channel.peak_bits_per_second()) / 1e6},
          {"peak_age_s", static_cast<double>(channel.peak_age_ms()) / 1e3},
          {"down_mbps", static_cast<double>(channel.sent_bits_per_second()) / 1e6},
          {"up_mbps", static_cast<double>(channel.received_bits_per_second()) / 1e6},
          {"loss_percent", channel.has_loss_fraction() ? Json(100 * channel.loss_fraction()) : Json()},
          {"max_datagram_size", channel.max_datagram_size()},
          {"sent_bytes", channel.sent_bytes()},
          {"received_bytes", channel.received_bytes()},
          {"sent_datagrams", channel.sent_datagrams()},
          {"lost_datagrams", channel.lost_datagrams()}};
}

void add_owner_state(const management::Response& response, const GroupView& group, Json& json) {
  const management::OwnedBundle& bundle = response.owned_bundles(0);
  double down_mbps = 0;
  double up_mbps = 0;
  for (const management::Channel& channel : bundle.channels()) {
    Json& described = json["channels"].emplace_back(describe_channel(channel, group));
    // These were measured before the failure, if at all.
    if (channel.state() == "down" || channel.state() == "joining") {
      for (const char* key : {"rtt_ms", "loss_percent", "rate_mbps"}) described[key] = nullptr;
    }
    down_mbps += described["down_mbps"].get<double>();
    up_mbps += described["up_mbps"].get<double>();
  }
  const auto is_down = [](const management::Channel& channel) { return channel.state() == "down"; };
  if (json["state"] == "active" && !bundle.channels().empty() && std::ranges::all_of(bundle.channels(), is_down))
    json["state"] = "disconnected";
  json["traffic"] = {{"down_mbps", down_mbps}, {"up_mbps", up_mbps}, {"queued_bytes", bundle.queued_bytes()}};
  json["owner_utilization_percent"] = 100 * response.server().utilization();
}

void add_gateway_counters(const management::BundleCounters& counters, Json& json) {
  json["up"] = describe_direction(counters.up());
  json["up"]["source_rejected_packets"] = counters.up().source_rejected_packets();
  json["up"]["last_rejected_source"] =
      counters.rejected_source_address().empty()
          ? Json()
          : Json{{"address", counters.rejected_source_address()},
                 {"age_s", static_cast<double>(counters.rejected_source_age_ms()) / 1e3}};
  json["down"] = describe_direction(counters.down());
  json["down"]["pending_packets"] = counters.down().pending_packets();
  json["sequence_errors"] = counters.sequence_errors();
  json["gateway_failovers"] = counters.gateway_failovers();
  json["shard_unattributed_packets"] = counters.shard_unattributed_packets();
}

Json describe_epoch_change(const management::EpochChange& change, const GroupView& group) {
  Json bids = Json::array();
  for (const management::AuctionBid& bid : change.bids()) {
    bids.push_back({{"server", group.get_server_name(bid.server_id())},
                    {"seed", bid.seed()},
                    {"headroom_percent", 100.0 * bid.headroom()}});
  }
  return {{"epoch", change.epoch()},
          {"age_s", static_cast<double>(change.age_ms()) / 1e3},
          {"owner", group.get_server_name(change.owner_id())},
          {"previous_owner", group.get_server_name(change.previous_owner_id())},
          {"reason", change.reason()},
          {"bids", std::move(bids)},
          {"eligible_bid_count", change.eligible_bid_count()}};
}

// A bundle's coordinators change with the membership, so any server may know a part of its history.
Json merge_epochs(const std::vector<OptionalResponse>& responses, const GroupView& group) {
  std::map<Revision, management::EpochChange, std::greater<>> changes;
  for (const OptionalResponse& response : responses) {
    if (!response) continue;
    for (const management::EpochChange& change : response->epoch_changes()) {
      const auto [entry, is_new] = changes.try_emplace(change.revision(), change);
      if (!is_new && !change.bids().empty()) entry->second = change;
    }
  }
  Json epochs = Json::array();
  for (const auto& [revision, change] : changes) {
    if (epochs.size() < max_epoch_count) epochs.push_back(describe_epoch_change(change, group));
  }
  return epochs;
}

void query_servers(const Context& context, const GroupView& group, const Subscriber& subscriber, Report& report) {
  management::Request request;
  request.add_bundle_ids(to_underlying(subscriber.id));
  request.set_history_bundle_id(to_underlying(subscriber.id));
  const std::vector<QueryTarget> targets = group.list_server_targets();
  const auto responses = run_exchanges(context, targets, make_exchange(request), report.warnings);
  SiteView site{report.json["owner"].is_null() ? RolloutState::offline : RolloutState::unknown};
  for (size_t index = 0; index < targets.size(); ++index) {
    if (report.json["owner"] != targets[index].name) continue;
    if (!responses[index] && report.json["state"] == "active") report.json["state"] = "unknown";
    if (!responses[index]) continue;
    const auto& shard_ids = responses[index]->server().unreachable_shard_ids();
    report.json["owner_reaches_gateway"] = std::ranges::count(shard_ids, subscriber.record.gateway_id()) == 0;
    if (responses[index]->owned_bundles().empty()) continue;
    add_owner_state(*responses[index], group, report.json);
    site = make_site_view(subscriber.record, group.profiles, responses[index]->owned_bundles(0));
  }
  add_site_description(subscriber.record, site, report.json);
  report.json["epochs"] = merge_epochs(responses, group);
}

HolderQueryResult query_gateway(const Context& context, const GroupView& group, const Subscriber& subscriber,
                                Report& report) {
  const std::optional<QueryTarget> gateway = group.find_gateway_target(subscriber.record);
  report.json["gateway"] = gateway ? Json(gateway->name) : Json();
  if (!gateway) {
    const uint32_t gateway_id = subscriber.record.gateway_id();
    if (gateway_id == 0) return HolderQueryResult::complete;
    report.warnings.push_back(fmt::format("no gateway holds the bundle's shard {}", gateway_id));
    return HolderQueryResult::failed;
  }
  const OptionalResponse response =
      query_saved_counters(context, *gateway, {subscriber.id}, context.query_timeout, report.warnings);
  if (!response) return HolderQueryResult::failed;
  for (const management::ShardStatus& shard : response->gateway().shards()) {
    if (shard.shard_id() == subscriber.record.gateway_id()) report.json["has_core_path"] = !shard.is_core_path_down();
  }
  if (response->bundle_counters().empty()) {
    // A bundle with epoch 0 has never carried a packet.
    if (subscriber.record.epoch() == 0) return HolderQueryResult::complete;
    report.warnings.push_back(fmt::format("{} answers without the bundle's counters, as during a handover of shard {}",
                                          gateway->name, subscriber.record.gateway_id()));
    return HolderQueryResult::counters_missing;
  }
  add_gateway_counters(response->bundle_counters(0), report.json);
  if (!is_saved(response->bundle_counters(0))) {
    report.warnings.push_back(
        fmt::format("{} has not saved these counters in the ledger, so a failure can lower them", gateway->name));
  }
  return HolderQueryResult::complete;
}

// Newest first.
Json list_gateway_outages(const GroupView& group, const ledger::BundleRecord& record) {
  const auto format_time = [](int64_t unix_ms) {
    return absl::FormatTime("%Y-%m-%d%ET%H:%M:%E3SZ", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
  };
  Json rows = Json::array();
  const ledger::ShardRecord* shard = group.find_shard(record);
  if (shard == nullptr) return rows;
  for (const ledger::ShardOutage& outage : shard->outages()) {
    const bool has_start = outage.start_unix_ms() != 0;
    const auto gateway = group.gateways.find(static_cast<GatewayId>(outage.gateway_id()));
    const std::string fallback_name = outage.gateway_id() == 0 ? "unknown" : std::to_string(outage.gateway_id());
    rows.insert(rows.begin(),
                Json{{"gateway", gateway != group.gateways.end() ? gateway->second.name() : fallback_name},
                     {"start", has_start ? Json(format_time(outage.start_unix_ms())) : Json()},
                     {"end", outage.is_open() ? Json() : Json(format_time(outage.end_unix_ms()))},
                     {"duration_ms",
                      has_start && !outage.is_open() ? Json(outage.end_unix_ms() - outage.start_unix_ms()) : Json()}});
  }
  return rows;
}

Json describe_rate_limit(uint32_t rate_kbps) { return rate_kbps == 0 ? Json() : Json(rate_kbps / 1e3); }

HolderQueryResult query_bundle(const Context& context, const GroupView& group, const Subscriber& subscriber,
                               Report& report) {
  report = {.json = group.describe_bundle(subscriber)};
  Json& json = report.json;
  json["rate_plan"] = {{"down_mbps", describe_rate_limit(subscriber.record.down_rate_kbps())},
                       {"up_mbps", describe_rate_limit(subscriber.record.up_rate_kbps())}};
  for (const char* key : {"up", "down", "sequence_errors", "gateway_failovers", "shard_unattributed_packets", "traffic",
                          "owner_utilization_percent", "has_core_path", "owner_reaches_gateway"})
    json[key] = nullptr;
  json["channels"] = Json::array();
  json["gateway_outages"] = list_gateway_outages(group, subscriber.record);
  const ledger::ShardRecord* const shard = group.find_shard(subscriber.record);
  json["unobserved_ms"] = shard != nullptr ? shard->unobserved_ms() : 0;
  const HolderQueryResult holder_result = query_gateway(context, group, subscriber, report);
  query_servers(context, group, subscriber, report);
  json["diagnosis"] = diagnose_bundle(json);
  return holder_result;
}

}  // namespace

Json describe_direction(const management::DirectionCounters& counters) {
  return {{"delivered_packets", counters.delivered_packets()},
          {"delivered_bytes", counters.delivered_bytes()},
          {"lost_packets", counters.lost_packets()},
          {"lost_packets_by_reason", to_sorted_json(counters.lost_packets_by_reason())},
          {"queue_dropped_packets", counters.queue_dropped_packets()}};
}

Report inspect_bundle(const Context& context, const std::function<GroupView()>& read_group,
                      const Subscriber& subscriber, Duration handover_timeout) {
  Report report;
  retry_during_handover(read_group, handover_timeout,
                        [&](const GroupView& group) { return query_bundle(context, group, subscriber, report); });
  return report;
}

}  // namespace stackbond::ctl
