#include "lab/hosts/site_recorder.h"

#include "lab/checker/join_check.h"

namespace stackbond::lab {
namespace {

// A gap of the interactive flow is recorded if it exceeds the flow's interval by this much.
constexpr Duration min_recorded_delay = 100ms;
// More than ContinuityCheck needs to call a session silent.
constexpr size_t recorded_offer_count = 8;
constexpr uint32_t max_tcp_byte_count = 1U << 30;

template <typename Data, typename... Candidates>
constexpr bool is_one_of = (std::is_same_v<Data, Candidates> || ...);

bool is_server_unreachable(const Scenario& scenario, std::span<const FaultSelection> selections, ServerId server,
                           Duration time) {
  return std::ranges::any_of(selections, [&](const FaultSelection& selection) {
    const Fault& fault = scenario.faults[selection.fault_index];
    const bool affects_sites = fault.kind != FaultKind::server_partition || fault.peers == PartitionPeers::all ||
                               fault.peers == PartitionPeers::sites;
    return affects_sites && get_fault_interval(scenario, fault).contains(time) &&
           std::ranges::count(selection.server_indexes, size_t{to_underlying(server)} - 1) > 0;
  });
}

// Marks the join datagrams that a fault has dropped.
class FaultApplyingSink final : public EventSink {
 public:
  FaultApplyingSink(const Scenario& scenario, std::span<const FaultSelection> selections, EventSink& next)
      : scenario_(scenario), selections_(selections), next_(next) {}

  void record_event(const Event& event) override {
    Event result = event;
    if (auto* routed = std::get_if<JoinDatagramRouted>(&result.data)) {
      routed->is_dropped = is_server_unreachable(scenario_, selections_, routed->server, event.time) ? 1 : 0;
    }
    next_.record_event(result);
  }

 private:
  const Scenario& scenario_;
  std::span<const FaultSelection> selections_;
  EventSink& next_;
};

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
  if constexpr (std::is_same_v<Data, SessionStarted>) {
    site.remaining_offer_count = recorded_offer_count;
    site.has_had_session = true;
  } else if constexpr (std::is_same_v<Data, JoinStarted>) {
    std::optional<Duration>& start_time = site.join_start_times.at(event.channel);
    if (!start_time) start_time = context.time;
  } else if constexpr (is_one_of<Data, JoinAccepted, JoinRefused>) {
    close_join(site, event.channel, context.time);
  } else if constexpr (is_one_of<Data, JoinDatagram, JoinDatagramRouted>) {
    site.join_datagrams.emplace_back(event.channel,
                                     Event{context.time, static_cast<uint32_t>(context.site_index), event});
  }
  return !is_one_of<Data, PacketNumbered, PacketDropped, PacketsSkipped, PacketsAcknowledged, JoinDatagram,
                    JoinDatagramRouted>;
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
  const bool is_early_offer = site.remaining_offer_count > size_t{0};
  if (is_early_offer) --*site.remaining_offer_count;
  if (starts_flow || is_early_offer) {
    keep_event(context.time, context.site_index, FlowOffered{event.direction, event.flow});
  }
  return false;
}

bool SiteRecorder::summarize_event(Site& site, const PacketDelivered& event, const CheckContext& context) {
  const std::optional<MissingPacket> packet = event.direction == Direction::up
                                                  ? site.upstream.handle_delivery(event, context)
                                                  : site.downstream.handle_delivery(event, context);
  if (!packet) return false;
  site.continuity.handle_delivery(event.direction, *packet, context);
  bool is_recorded = std::exchange(site.remaining_offer_count, std::nullopt).has_value();
  if (Flow& flow = site.interactive_flows[event.direction]; packet->flow == interactive_flow && flow.gap_start) {
    is_recorded |= context.time - *flow.gap_start > plan_.scenario.traffic.interactive_interval + min_recorded_delay;
    if (is_recorded) record_gap_start(flow, event.direction, context.site_index);
    flow = {context.time, is_recorded};
  }
  if (is_recorded) keep_event(context.time, context.site_index, FlowDelivered{event.direction, packet->flow});
  return false;
}

bool SiteRecorder::summarize_event(Site& site, const PowerLost& /*event*/, const CheckContext& context) {
  for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) close_join(site, channel, context.time);
  for (const Direction direction : both_directions) {
    record_gap_start(site.interactive_flows[direction], direction, context.site_index);
  }
  site.interactive_flows = {};
  return true;
}

bool SiteRecorder::summarize_event(Site& site, const TcpDataRead& event, const CheckContext& context) {
  if (context.is_measured() && (site.tcp_byte_counts[event.direction] += event.size) > max_tcp_byte_count) {
    record_tcp_bytes(site, event.direction, context.site_index);
  }
  return false;
}

// The fate of its datagrams matters only for a join that exceeds the limit.
void SiteRecorder::close_join(Site& site, ChannelIndex channel, Duration time) {
  const std::optional<Duration> start_time = std::exchange(site.join_start_times.at(channel), std::nullopt);
  if (start_time && time - *start_time > join_limit) {
    for (const auto& [datagram_channel, event] : site.join_datagrams) {
      if (datagram_channel == channel) events_.record_event(event);
    }
  }
  std::erase_if(site.join_datagrams, [&](const auto& datagram) { return datagram.first == channel; });
}

void SiteRecorder::record_gap_start(Flow& flow, Direction direction, size_t site_index) {
  if (flow.gap_start && !std::exchange(flow.is_gap_start_recorded, true)) {
    keep_event(*flow.gap_start, site_index, FlowContinued{direction});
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
  const Duration end = get_run_end(plan_.scenario);
  // Whether a gateway has failed is not known here, so the record has the findings for both cases.
  Findings findings_after_gateway_fault = findings_;
  size_t site_index = shard_index_;
  for (Site& site : sites_) {
    for (ChannelIndex channel = 0; channel < max_channel_count; ++channel) close_join(site, channel, end);
    for (const Direction direction : both_directions) {
      record_gap_start(site.interactive_flows[direction], direction, site_index);
      record_tcp_bytes(site, direction, site_index);
    }
    for (const uint8_t is_settled : {0, 1}) {
      // Only a site that had a session can be settled.
      const LossBounds up = site.upstream.compute_loss_bounds(end, is_settled != 0 && site.has_had_session);
      keep_event(end, site_index, PacketsCounted{Direction::up, is_settled, up});
      keep_event(end, site_index, PacketsCounted{Direction::down, is_settled, site.downstream.compute_loss_bounds()});
    }
    site.upstream.finish(0, {plan_, findings_, site_index, end});
    site.upstream.finish(UINT64_MAX, {plan_, findings_after_gateway_fault, site_index, end});
    site_index += shard_count_;
  }
  return {{"events", events_.encode_events()},
          {"findings", findings_},
          {"findings_after_gateway_fault", findings_after_gateway_fault}};
}

Findings replay_site_record(const Json& content, const RunPlan& plan, std::span<const FaultSelection> selections,
                            EventSink& sink) {
  FaultApplyingSink fault_applying_sink(plan.scenario, selections, sink);
  replay_encoded_events(content.at("events"), plan.sites.size(), fault_applying_sink);
  const bool has_gateway_failed = std::ranges::any_of(selections, [&](const FaultSelection& selection) {
    return plan.scenario.faults[selection.fault_index].is_gateway_fault();
  });
  return content.at(has_gateway_failed ? "findings_after_gateway_fault" : "findings");
}

}  // namespace stackbond::lab
