#include "gateway/peer/flow_sequencer.h"

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

// No packet that is young enough to be accepted can precede the last one of an expired flow.
constexpr Duration flow_idle_timeout = FlowSequencer::max_packet_age;
// The last packet of a busy flow can seem this much older than its first one from another source.
constexpr Duration min_idle_duration = FlowSequencer::switch_delay + FlowSequencer::max_path_skew;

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
    flow.has_passed_list = true;
    return pass_packet(flow, packet);
  }
  if (!queue_.add_packet(packet)) return output_.drop_packet(packet);
  if (source == get_expected_source(flow)) flow.source = SourceId::undecided;
  if (flow.first_index == no_index) {
    flow.was_idle = flow.passed_time < packet.earliest_time - min_idle_duration;
    flow.has_passed_list = flow.passed_time > packet.earliest_time - max_path_skew;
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
  if (source != get_expected_source(flow)) return false;
  if (flow.first_index == no_index) return true;
  // The flow's source has left, so the list may contain packets of the expected one.
  if (flow.source != source && flow.source != SourceId::none) return false;
  if (nodes_[flow.first_index - queue_.get_first_index()].source == source) return false;
  // A packet of a flow that has returned can still wait for the others, unless an earlier one has passed them.
  if (flow.has_passed_list) return true;
  if (flow.was_idle && packet.is_stale && packet.earliest_time >= sources_.at(source).certainty_deadline) return false;
  return packet.earliest_time - flow.get_tolerance() <= queue_.get_packet(flow.first_index).latest_time;
}

TimePoint FlowSequencer::find_other_watermark(SourceId source) const {
  TimePoint minimum = no_deadline;
  for (const auto& [id, other] : sources_) {
    if (id != source) minimum = std::min(minimum, other.watermark);
  }
  return minimum;
}

void FlowSequencer::append_to_flow(Flow& flow, uint64_t index) {
  (flow.first_index == no_index ? flow.first_index : get_node(flow.last_index).next_index) = index;
  flow.last_index = index;
}

void FlowSequencer::pass_packet(Flow& flow, const TimedPacket& packet) {
  flow.passed_time = std::max(flow.passed_time, packet.earliest_time);
  // A slow link leaves the order of a forwarded packet and the waiting ones unknown, so it counts as the later one.
  if (packet.is_stale && packet.hop_count > 0 && flow.first_index != no_index)
    flow.passed_time = std::max(flow.passed_time, packet.latest_time);
  output_.accept_packet(packet);
}

void FlowSequencer::poll(TimePoint now, TimePoint stall_end_time) {
  queue_.set_read_time(now, stall_end_time);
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
    flow.first_index = node.next_index;
    node.source = SourceId::none;
    output_.drop_packet(packet);
    return true;
  }
  if (find_other_watermark(node.source) <= packet.latest_time + switch_delay) return false;
  switch_source(flow);
  return true;
}

// Selects the source of the flow's oldest packet, which a forwarder may have delivered after a newer one.
void FlowSequencer::switch_source(Flow& flow) {
  uint64_t oldest_index = flow.first_index;
  for (uint64_t index = flow.first_index; index != no_index; index = get_node(index).next_index) {
    if (queue_.get_packet(index).latest_time < queue_.get_packet(oldest_index).latest_time) oldest_index = index;
  }
  const Flow previous = flow;
  flow.source = get_node(oldest_index).source;
  flow.was_idle = false;
  flow.has_passed_list = true;
  for (uint64_t next_index = std::exchange(flow.first_index, no_index); next_index != no_index;) {
    const uint64_t index = next_index;
    ListNode& node = get_node(index);
    next_index = std::exchange(node.next_index, no_index);
    if (node.source != flow.source) {
      append_to_flow(flow, index);
      continue;
    }
    node.source = SourceId::none;
    const TimedPacket& packet = queue_.get_packet(index);
    previous.has_overtaken(packet) ? output_.drop_packet(packet) : pass_packet(flow, packet);
  }
}

void FlowSequencer::expire_flows(TimePoint now) {
  if (flows_.empty() || (is_tracking() && now < next_expiry_time_)) return;
  next_expiry_time_ = now + flow_idle_timeout / 2;
  memory_.flow_count -= flows_.size();
  if (!is_tracking()) std::exchange(flows_, {});
  absl::erase_if(flows_, [now](const auto& entry) {
    return entry.second.first_index == no_index && entry.second.passed_time < now - flow_idle_timeout;
  });
  memory_.flow_count += flows_.size();
}

}  // namespace stackbond
