#include "gateway/peer/flow_sequencer.h"

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

// No packet that is young enough to be accepted can precede the last one of an expired flow.
constexpr Duration flow_idle_timeout = FlowSequencer::max_packet_age;
// The last packet of a busy flow can seem this much older than its first one from another source.
constexpr Duration min_idle_duration = 3 * FlowSequencer::max_path_skew;
// No tail outlasts max_path_skew, so a packet in the rest of this time shows a return even if the times are inexact.
constexpr Duration return_window = 2 * FlowSequencer::max_path_skew;

}  // namespace

FlowSequencer::SourceId FlowSequencer::add_source(TimePoint settling_time, TimePoint certainty_deadline) {
  last_source_ = SourceId{to_underlying(last_source_) + 1};
  sources_.emplace(last_source_, Source{distant_past, settling_time, certainty_deadline});
  return last_source_;
}

void FlowSequencer::add_packet(SourceId source, const TimedPacket& packet) {
  if (!is_tracking()) return output_.accept_packet(packet);
  const uint64_t key = select_flow_key(packet);
  const auto [entry, is_new] = flows_.try_emplace(key);
  if (is_new) ++memory_.flow_count;
  Flow& flow = entry->second;
  if (may_pass(flow, source, packet)) {
    // A packet with several hops was on its way during a handover, and the next one may take a shorter path.
    if (packet.hop_count <= 1) flow.source = source;
    return pass_packet(flow, packet, /*passes_other_source=*/flow.first_index != no_index);
  }
  if (!queue_.add_packet(packet)) return output_.drop_packet(packet);
  if (flow.first_index == no_index) {
    flow.source = get_expected_source(flow);
    flow.was_idle = flow.passed_earliest_time < packet.earliest_time - min_idle_duration;
  }
  nodes_.push_back({key, source});
  append_to_flow(flow, queue_.get_end_index() - 1);
}

// The further flows of a bundle share one entry while the table is full.
uint64_t FlowSequencer::select_flow_key(const TimedPacket& packet) const {
  const FlowIdentity identity = identify_flow(packet.bytes);
  const uint64_t key = identity.fragment_address_hash != 0 ? identity.fragment_address_hash : identity.hash;
  return memory_.flow_count < PeerMemoryUse::max_flow_count || flows_.contains(key) ? key
                                                                                    : to_underlying(packet.bundle_id);
}

FlowSequencer::SourceId FlowSequencer::get_expected_source(const Flow& flow) const {
  if (sources_.contains(flow.source)) return flow.source;
  const auto oldest = std::next(sources_.begin());
  const bool is_settled =
      oldest != sources_.end() && sources_.begin()->second.watermark >= oldest->second.settling_time;
  return is_settled ? oldest->first : SourceId::core_port;
}

bool FlowSequencer::may_pass(const Flow& flow, SourceId source, const TimedPacket& packet) const {
  if (flow.first_index == no_index) return source == get_expected_source(flow);
  if (source != flow.source || flow.is_blocked) return false;
  if (flow.was_idle && packet.is_stale && packet.earliest_time >= sources_.at(source).certainty_deadline) return false;
  return packet.earliest_time <= flow.oldest_time;
}

TimePoint FlowSequencer::find_input_watermark() const {
  TimePoint minimum = no_deadline;
  for (const auto& [id, source] : sources_) minimum = std::min(minimum, source.watermark);
  return minimum;
}

void FlowSequencer::append_to_flow(Flow& flow, uint64_t index) {
  const bool is_first = flow.first_index == no_index;
  (is_first ? flow.first_index : get_node(flow.last_index).next_index) = index;
  flow.last_index = index;
  flow.oldest_time = std::min(is_first ? no_deadline : flow.oldest_time, queue_.get_packet(index).latest_time);
  flow.is_blocked = (!is_first && flow.is_blocked) || get_node(index).source == flow.source;
}

void FlowSequencer::pass_packet(Flow& flow, const TimedPacket& packet, bool passes_other_source) {
  // A slow link leaves the order of a forwarded packet and the waiting ones unknown, so it counts as the later one.
  const bool is_order_unknown = packet.is_stale && passes_other_source;
  flow.passed_earliest_time =
      std::max(flow.passed_earliest_time, is_order_unknown ? packet.latest_time : packet.earliest_time);
  flow.passed_latest_time = std::max(flow.passed_latest_time, packet.latest_time);
  if (packet.hop_count == 0) flow.passed_arrival_time = std::max(flow.passed_arrival_time, packet.latest_time);
  output_.accept_packet(packet);
}

void FlowSequencer::poll(TimePoint now) {
  while (!queue_.empty()) {
    if (nodes_.front().source == SourceId::none) {
      queue_.remove_first_packet();
      nodes_.pop_front();
    } else if (!resolve_first_packet(now)) {
      break;
    }
  }
  expire_flows(now);
}

bool FlowSequencer::resolve_first_packet(TimePoint now) {
  const TimedPacket& packet = queue_.get_first_packet();
  ListNode& node = nodes_.front();
  Flow& flow = flows_.at(node.flow_key);
  if (flow.has_overtaken(packet) || packet.latest_time < now - max_packet_age) {
    flow.return_time = flow.passed_latest_time;
    flow.first_index = node.next_index;
    node.source = SourceId::none;
    output_.drop_packet(packet);
    return true;
  }
  const bool has_other_source = sources_.size() > 1 || node.source != SourceId::core_port;
  const bool may_have_tail = flow.is_blocked || flow.passed_latest_time > packet.earliest_time;
  const Duration delay = may_have_tail ? return_window : max_path_skew;
  if (has_other_source && find_input_watermark() <= packet.latest_time + delay) return false;
  switch_source(flow);
  return true;
}

void FlowSequencer::visit_list(const Flow& flow, const auto& visit_packet) {
  for (uint64_t index = flow.first_index; index != no_index; index = get_node(index).next_index)
    visit_packet(get_node(index).source, queue_.get_packet(index), index);
}

// Selects the source of the flow's oldest packet, which a forwarder may have delivered after a newer one.
void FlowSequencer::switch_source(Flow& flow) {
  std::pair oldest(no_deadline, SourceId::none);
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    oldest = std::min(oldest, {packet.latest_time, source});
  });
  const TimePoint oldest_time = oldest.first;
  const SourceId next_source = oldest.second;
  TimePoint overtaken_time = distant_past;
  if (next_source != flow.source) {
    const TimePoint window_end = oldest_time + max_path_skew;
    TimePoint last_own_time = flow.passed_earliest_time;
    TimePoint last_other_time = distant_past;
    visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
      if (packet.earliest_time > (source == flow.source ? oldest_time + return_window : window_end)) return;
      if (source == flow.source) {
        last_own_time = std::max(last_own_time, packet.earliest_time);
      } else {
        last_other_time = std::max(last_other_time, packet.latest_time);
      }
    });
    if (last_own_time > std::min(last_other_time, window_end)) {
      overtaken_time = flow.passed_latest_time;
    } else if (!flow.was_idle) {
      release_packets(flow, window_end, distant_past);
    }
  }
  flow.source = next_source;
  flow.was_idle = false;
  TimePoint end_time = no_deadline;
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    if (source != flow.source) end_time = std::min(end_time, packet.latest_time);
  });
  release_packets(flow, end_time, overtaken_time);
}

void FlowSequencer::release_packets(Flow& flow, TimePoint end_time, TimePoint overtaken_time) {
  const Flow previous = flow;
  uint64_t end_index = 0;
  bool has_other_source = false;
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t index) {
    if (source == flow.source && packet.earliest_time <= end_time) end_index = index + 1;
    if (source != flow.source) has_other_source = true;
  });
  for (uint64_t next_index = std::exchange(flow.first_index, no_index); next_index != no_index;) {
    const uint64_t index = next_index;
    ListNode& node = get_node(index);
    next_index = std::exchange(node.next_index, no_index);
    if (node.source != flow.source || index >= end_index) {
      append_to_flow(flow, index);
      continue;
    }
    node.source = SourceId::none;
    const TimedPacket& packet = queue_.get_packet(index);
    const bool is_overtaken = packet.earliest_time < overtaken_time || previous.has_overtaken(packet);
    is_overtaken ? output_.drop_packet(packet) : pass_packet(flow, packet, has_other_source);
  }
}

void FlowSequencer::expire_flows(TimePoint now) {
  if (flows_.empty() || (is_tracking() && now < next_expiry_time_)) return;
  next_expiry_time_ = now + flow_idle_timeout / 2;
  memory_.flow_count -= flows_.size();
  if (!is_tracking()) std::exchange(flows_, {});
  absl::erase_if(flows_, [now](const auto& entry) {
    return entry.second.first_index == no_index && entry.second.passed_earliest_time < now - flow_idle_timeout;
  });
  memory_.flow_count += flows_.size();
}

}  // namespace stackbond
