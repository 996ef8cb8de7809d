#include "lab/hosts/site_recorder.h"

namespace stackbond::lab {
namespace {

// A gap of the interactive flow is recorded if it exceeds the flow's interval by this much.
constexpr Duration min_recorded_delay = 100ms;
// More than ContinuityCheck needs to call a session silent.
constexpr size_t recorded_offer_count = 8;
constexpr uint32_t max_tcp_byte_count = 1U << 30;

template <typename Data, typename... Candidates>
constexpr bool is_one_of = (std::is_same_v<Data, Candidates> || ...);

}  // namespace

SiteRecorder::SiteRecorder(const RunPlan& plan, size_t shard_index, size_t shard_count)
    : plan_(plan),
      shard_index_(shard_index),
      shard_count_(shard_count),
      sites_((plan.sites.size() + shard_count - 1 - shard_index) / shard_count) {}

template <typename Data>
bool SiteRecorder::summarize_event(Site& site, const Data& event, const CheckContext& context) {
  const auto forward_event = [&](auto& check) {
    if constexpr (requires { check.handle_event(event, context); }) check.handle_event(event, context);
  };
  forward_event(site.upstream);
  forward_event(site.downstream);
  if constexpr (is_one_of<Data, SessionStarted, SessionEnded>) record_last_offers(site, context.site_index);
  if constexpr (std::is_same_v<Data, SessionStarted>) {
    site.remaining_offer_count = recorded_offer_count;
    site.has_had_session = true;
  }
  return !is_one_of<Data, PacketNumbered, PacketDropped, PacketsSkipped, PacketsAcknowledged>;
}

void SiteRecorder::record_event(const Event& event) {
  Site& site = sites_.at(event.site_index / shard_count_);
  const CheckContext context{plan_, findings_, event.site_index, event.time};
  if (std::visit([&](const auto& data) { return summarize_event(site, data, context); }, event.data)) {
    events_.record_event(event);
  }
}

bool SiteRecorder::summarize_event(Site& site, const PacketOffered& event, const CheckContext& context) {
  event.direction == Direction::up ? site.upstream.handle_offer(event, context)
                                   : site.downstream.handle_offer(event, context);
  Flow& flow = site.interactive_flows[event.direction];
  const bool starts_flow = event.flow == interactive_flow && !flow.gap_start;
  if (starts_flow) flow.gap_start = context.time;
  if (event.flow == interactive_flow) flow.offer_time = std::min(flow.offer_time, context.time);
  const bool is_early_offer = site.remaining_offer_count > size_t{0};
  if (is_early_offer) --*site.remaining_offer_count;
  if (starts_flow || is_early_offer) {
    keep_event(context.time, context.site_index, FlowOffered{event.direction, event.flow});
  } else if (site.remaining_offer_count) {
    site.last_offers[event.direction] = {context.time, event.flow};
  }
  return false;
}

bool SiteRecorder::summarize_event(Site& site, const PacketDelivered& event, const CheckContext& context) {
  const std::optional<MissingPacket> packet = event.direction == Direction::up
                                                  ? site.upstream.handle_delivery(event, context)
                                                  : site.downstream.handle_delivery(event, context);
  if (!packet) return false;
  site.continuity.handle_delivery(event.direction, *packet, context);
  site.last_offers = {};
  bool is_recorded = std::exchange(site.remaining_offer_count, std::nullopt).has_value();
  if (Flow& flow = site.interactive_flows[event.direction]; packet->flow == interactive_flow && flow.gap_start) {
    is_recorded |= context.time - *flow.gap_start > plan_.scenario.traffic.interactive_interval + min_recorded_delay;
    if (is_recorded) record_gap_start(flow, event.direction, context.site_index);
    flow = {context.time};
  }
  if (is_recorded) keep_event(context.time, context.site_index, FlowDelivered{event.direction, packet->flow});
  return false;
}

bool SiteRecorder::summarize_event(Site& site, const PowerLost& /*event*/, const CheckContext& context) {
  for (const Direction direction : both_directions) {
    record_gap_start(site.interactive_flows[direction], direction, context.site_index);
  }
  site.interactive_flows = {};
  record_last_offers(site, context.site_index);
  return true;
}

bool SiteRecorder::summarize_event(Site& site, const TcpDataRead& event, const CheckContext& context) {
  if (context.is_measured() && (site.tcp_byte_counts[event.direction] += event.size) > max_tcp_byte_count) {
    record_tcp_bytes(site, event.direction, context.site_index);
  }
  return false;
}

void SiteRecorder::record_gap_start(const Flow& flow, Direction direction, size_t site_index) {
  if (flow.gap_start) keep_event(*flow.gap_start, site_index, FlowContinued{flow.offer_time, direction});
}

void SiteRecorder::record_last_offers(Site& site, size_t site_index) {
  for (const Direction direction : both_directions) {
    if (const auto offer = std::exchange(site.last_offers[direction], std::nullopt))
      keep_event(offer->first, site_index, FlowOffered{direction, offer->second});
  }
}

void SiteRecorder::record_tcp_bytes(Site& site, Direction direction, size_t site_index) {
  const uint32_t size = std::exchange(site.tcp_byte_counts[direction], 0);
  if (size > 0) keep_event(plan_.scenario.warmup, site_index, TcpDataRead{direction, size});
}

void SiteRecorder::keep_event(Duration time, size_t site_index, const EventData& data) {
  events_.record_event({time, static_cast<uint32_t>(site_index), data});
}

Json SiteRecorder::finish() {
  size_t site_index = shard_index_;
  for (Site& site : sites_) {
    for (const Direction direction : both_directions) {
      record_gap_start(site.interactive_flows[direction], direction, site_index);
      record_tcp_bytes(site, direction, site_index);
    }
    record_last_offers(site, site_index);
    site.upstream.export_state(static_cast<uint32_t>(site_index), events_);
    site.downstream.export_state(static_cast<uint32_t>(site_index), events_);
    // The merge judges the early skips, because it knows the gateways' faults.
    site.upstream.finish(UINT64_MAX, std::array{Interval{Duration::min(), Duration::max()}},
                         {plan_, findings_, site_index, get_run_end(plan_.scenario)});
    site_index += shard_count_;
  }
  return {{"events", events_.encode_events()}, {"findings", findings_}};
}

Findings replay_site_record(const Json& content, const RunPlan& plan, EventSink& sink) {
  replay_encoded_events(content.at("events"), plan.sites.size(), sink);
  return content.at("findings");
}

}  // namespace stackbond::lab
