#include "gateway/peer/flow_sequencer.h"

#include "base/check.h"

namespace stackbond {
namespace {

// No packet that is young enough to be accepted can precede the last one of an expired flow.
constexpr Duration flow_idle_timeout = FlowSequencer::max_packet_age;
// The last packet of a busy flow can seem this much older than its first one from another source.
constexpr Duration min_idle_duration = 3 * FlowSequencer::max_path_skew;
// No tail outlasts max_path_skew, so a packet in the rest of this time shows a return even if the times are inexact.
constexpr Duration return_window = 2 * FlowSequencer::max_path_skew;
// Most routers follow a handover within this time.
constexpr Duration max_expected_route_delay = timing::stall_timeout;
// The flows stay tracked while one of them makes a detour. BGP delays an update by up to 30 s (RFC 4271, section 10).
constexpr Duration max_detour_duration = 35s;

uint8_t read_hop_limit(ByteView packet) { return packet[packet[0] >> 4 == 4 ? 8 : 7]; }

}  // namespace

void FlowSequencer::TimeBounds::add_packet(const TimedPacket& packet) {
  earliest_time = std::max(earliest_time, packet.earliest_time);
  latest_time = std::max(latest_time, packet.latest_time);
  estimated_earliest_time = std::max(estimated_earliest_time, packet.earliest_time + packet.clock_error);
  estimated_latest_time = std::max(estimated_latest_time, packet.estimate_latest_time());
  min_arrival_time = std::max(min_arrival_time, packet.hop_count == 0 ? packet.latest_time : packet.earliest_time);
  queueing_error = packet.queueing_error;
  is_stale = packet.is_stale;
}

bool FlowSequencer::Flow::is_idle_at(const TimedPacket& packet) const {
  return passed.estimated_latest_time < packet.earliest_time + packet.clock_error - min_idle_duration;
}

// The end of a detour raises the hop limit at the core port. No route lowers it within one source.
void FlowSequencer::Flow::record_hop_limit(SourceId packet_source, uint8_t value) {
  const uint8_t last_value = std::exchange(last_hop_limit, value);
  if (packet_source != source || last_value == 0 || hop_limit_trend == HopLimitTrend::varying) return;
  if (value == last_value) {
    hop_limit_trend = HopLimitTrend::steady;
  } else if (value < last_value || source != SourceId::core_port) {
    hop_limit_trend = HopLimitTrend::varying;
  }
}

FlowSequencer::SourceId FlowSequencer::add_source(TimePoint now) {
  if (!is_tracking()) {
    clear_flows();
    tracking_start_time_ = now;
  }
  last_source_ = SourceId{to_underlying(last_source_) + 1};
  watermarks_.emplace(last_source_, distant_past);
  return last_source_;
}

FlowSequencer::SourceId FlowSequencer::add_predecessor(TimePoint now) {
  predecessor_ = add_source(now);
  handover_time_ = now;
  forwarded_time_ = pass_time_;
  tracking_start_time_ = distant_past;
  for (auto& [key, flow] : flows_) {
    flow.source = SourceId::none;
    flow.passed = {};
    flow.has_returned_packet = false;
    flow.return_time = flow.delivery_time = distant_past;
  }
  return predecessor_;
}

std::optional<uint64_t> FlowSequencer::assume_delivery(const TimedPacket& packet, TimePoint time) {
  const auto [key, flow] = find_flow(packet);
  return std::exchange(flow.delivery_time, time) != time ? std::optional(key) : std::nullopt;
}

void FlowSequencer::set_delivery_time(uint64_t flow_hash, TimePoint time) {
  const auto entry = flows_.find(flow_hash);
  if (entry == flows_.end()) return;
  Flow& flow = entry->second;
  flow.delivery_time = std::min(flow.delivery_time, time);
  if (time < flow.min_earliest_time) flow.has_left_core_port = false;
}

TimePoint FlowSequencer::find_input_watermark(SourceId ignored_source) const {
  TimePoint minimum = no_deadline;
  for (const auto& [source, watermark] : watermarks_) {
    if (source != ignored_source) minimum = std::min(minimum, watermark);
  }
  return minimum;
}

uint8_t FlowSequencer::get_hop_limit(SourceId source, const TimedPacket& packet) const {
  if (!has_detours_ || source != SourceId::core_port) return 0;
  return read_hop_limit(packet.bytes);
}

void FlowSequencer::add_core_packet(BundleId bundle_id, ByteView bytes, TimePoint arrival_time) {
  add_packet(SourceId::core_port, {bundle_id, bytes, arrival_time - core_delay_, arrival_time});
}

void FlowSequencer::add_packet(SourceId source, const TimedPacket& packet) {
  if (!is_tracking()) {
    STACKBOND_CHECK(source == SourceId::core_port);
    return write_output(packet);
  }
  const auto [key, flow] = find_flow(packet);
  if (may_skip_list(flow, source, packet)) return pass_packet(flow, source, packet);
  if (!queue_.add_packet(packet)) return output_.drop_packet(packet);
  nodes_.push_back({key, source});
  append_to_flow(flow, queue_.get_end_index() - 1);
}

// It needs no wait, because it precedes every packet of the core port, and the predecessor has ordered it.
void FlowSequencer::add_returned_packet(SourceId source, const TimedPacket& packet) {
  Flow& flow = find_flow(packet).second;
  filter_list(flow, [&](SourceId packet_source, const TimedPacket& earlier_packet, uint64_t /*index*/) {
    if (packet_source == source) pass_packet(flow, source, earlier_packet);
    return packet_source == source;
  });
  pass_packet(flow, source, packet);
  flow.has_returned_packet = flow.source == source;
}

// The further flows of a bundle share one entry while the table is full.
std::pair<uint64_t, FlowSequencer::Flow&> FlowSequencer::find_flow(const TimedPacket& packet) {
  const uint64_t hash = classifier_.classify_packet(packet.bytes).hash;
  const bool is_shared = memory_.flow_count >= PeerMemoryUse::max_flow_count && !flows_.contains(hash);
  const uint64_t key = is_shared ? to_underlying(packet.bundle_id) : hash;
  const auto [entry, is_new] = flows_.try_emplace(key);
  Flow& flow = entry->second;
  if (is_new) {
    ++memory_.flow_count;
    flow.has_left_core_port = std::min(history_.get_time(hash), forwarded_time_) > handover_time_ - return_window;
  }
  if (!is_new && !is_shared) return {key, flow};
  const TimePoint time = std::min(history_.get_time(hash), tracking_start_time_);
  if (time <= flow.passed.latest_time) return {key, flow};
  flow.source = SourceId::core_port;
  flow.passed.add_packet({.earliest_time = time - core_delay_, .latest_time = time});
  return {key, flow};
}

bool FlowSequencer::may_skip_list(const Flow& flow, SourceId source, const TimedPacket& packet) const {
  if (flow.first_index != no_index && (flow.waiting_source == SourceId::none || flow.waiting_source == source))
    return false;
  if (flow.has_returned_packet) return false;
  const bool is_current = source == flow.source && get_hop_limit(source, packet) <= flow.hop_limit;
  if (is_current && flow.first_index == no_index) return true;
  // A predecessor's backlog need not wait for its own end.
  const TimePoint end_time = flow.first_index != no_index ? flow.min_earliest_time : no_deadline;
  return packet.latest_time < end_time &&
         (is_current || (flow.source == SourceId::none && source != SourceId::core_port &&
                         packet.latest_time + max_path_skew < find_input_watermark(source)));
}

void FlowSequencer::pass_packet(Flow& flow, SourceId source, const TimedPacket& packet, bool follows_tail) {
  if (source != predecessor_ && packet.earliest_time < flow.delivery_time) return output_.drop_packet(packet);
  if (source != flow.source && packet.earliest_time < (follows_tail ? flow.return_time : flow.passed.latest_time)) {
    flow.return_time = flow.passed.latest_time;
    return output_.drop_packet(packet);
  }
  if (has_detours_) flow.record_hop_limit(source, read_hop_limit(packet.bytes));
  if (std::exchange(flow.source, source) != source) flow.hop_limit = 0;
  flow.hop_limit = std::max(flow.hop_limit, get_hop_limit(source, packet));
  if (flow.is_idle_at(packet)) flow.start_time = packet.earliest_time + packet.clock_error;
  flow.passed.add_packet(packet);
  if (packet.hop_count != 1) flow.has_left_core_port = false;
  if (source != SourceId::core_port) tracking_end_time_ = std::max(tracking_end_time_, packet.latest_time);
  if (has_detours_ && source == predecessor_) flow.previous_hop_limit = read_hop_limit(packet.bytes);
  if (source == SourceId::core_port && flow.hop_limit < flow.previous_hop_limit &&
      packet.latest_time < handover_time_ + max_detour_duration) {
    tracking_end_time_ = std::max(tracking_end_time_, packet.latest_time + timing::stall_timeout);
  }
  write_output(packet);
}

void FlowSequencer::write_output(const TimedPacket& packet) {
  history_.record_time(identify_flow(packet.bytes).hash, packet.latest_time);
  pass_time_ = std::max(pass_time_, packet.latest_time);
  output_.accept_packet(packet);
}

void FlowSequencer::append_to_flow(Flow& flow, uint64_t index) {
  const TimedPacket& packet = queue_.get_packet(index);
  const SourceId source = get_node(index).source;
  if (flow.first_index == no_index) {
    flow.first_index = index;
    flow.min_earliest_time = no_deadline;
    flow.waiting_source = source;
    flow.is_mixed = false;
  } else {
    ListNode& last_node = get_node(flow.last_index);
    last_node.next_index = index;
    if (source != flow.waiting_source) flow.waiting_source = SourceId::none;
    flow.is_mixed = flow.is_mixed || last_node.source != source ||
                    get_hop_limit(source, queue_.get_packet(flow.last_index)) != get_hop_limit(source, packet);
  }
  flow.last_index = index;
  flow.min_earliest_time = std::min(flow.min_earliest_time, packet.earliest_time);
}

void FlowSequencer::visit_list(const Flow& flow, const auto& visit_packet) {
  for (uint64_t index = flow.first_index; index != no_index; index = get_node(index).next_index)
    visit_packet(get_node(index).source, queue_.get_packet(index), index);
}

void FlowSequencer::filter_list(Flow& flow, const auto& take_packet) {
  for (uint64_t next_index = std::exchange(flow.first_index, no_index); next_index != no_index;) {
    const uint64_t index = next_index;
    ListNode& node = get_node(index);
    next_index = std::exchange(node.next_index, no_index);
    if (take_packet(node.source, queue_.get_packet(index), index)) {
      node.source = SourceId::none;
    } else {
      append_to_flow(flow, index);
    }
  }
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
  if (packet.latest_time < now - max_packet_age) {
    flow.first_index = node.next_index;
    node.source = SourceId::none;
    output_.drop_packet(packet);
    return true;
  }
  const bool is_core_port_alone = watermarks_.size() == 1 && node.source == SourceId::core_port && !has_detours_;
  const bool may_have_tail = flow.is_mixed || flow.passed.latest_time > packet.earliest_time;
  if ((may_have_tail || !is_core_port_alone) &&
      find_input_watermark() <= packet.latest_time + (may_have_tail ? return_window : max_path_skew))
    return false;
  advance_flow(flow);
  return true;
}

// The bounds cover the return_window from the oldest packet that is not of the flow's source.
FlowSequencer::Runs FlowSequencer::list_runs(const Flow& flow) {
  Runs runs{{flow.source, nullptr, flow.passed, flow.start_time}};
  const auto get_run = [&](SourceId source) -> Run& {
    const auto run = std::ranges::find(runs, source, &Run::source);
    return run != runs.end() ? *run : runs.emplace_back(Run{source});
  };
  const TimedPacket* oldest = nullptr;
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    if (Run& run = get_run(source); run.first_packet == nullptr) run.first_packet = &packet;
    if (source != flow.source && (oldest == nullptr || packet.latest_time < oldest->latest_time)) oldest = &packet;
  });
  if (oldest == nullptr) return runs;
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    const Duration clock_error = source == flow.source ? 0s : packet.clock_error + oldest->clock_error;
    if (packet.earliest_time + clock_error <= oldest->latest_time + return_window)
      get_run(source).bounds.add_packet(packet);
  });
  return runs;
}

FlowSequencer::Evidence FlowSequencer::judge_tail(const Run& run, const Run& next_run, bool is_expected) {
  const TimeBounds& tail = run.bounds;
  const TimeBounds& next = next_run.bounds;
  const TimedPacket& packet = *next_run.first_packet;
  if (tail.earliest_time > next.latest_time || tail.min_arrival_time > packet.latest_time + max_path_skew)
    return Evidence::refuted;
  // Either the measured delays explain the tail, or the flow has gone on at the next source.
  const TimePoint start_time = packet.estimate_latest_time();
  const bool is_measured = tail.estimated_earliest_time + tail.queueing_error + packet.queueing_error <= start_time;
  const bool has_moved = tail.estimated_latest_time <= next.estimated_earliest_time;
  // A run that starts after a pause may have overtaken the last packets of a slower path.
  const bool starts_first = run.start_time <= packet.earliest_time + packet.clock_error + packet.queueing_error;
  const bool fits_estimates = tail.estimated_earliest_time <= start_time + max_path_skew &&
                              (is_expected || (starts_first && (is_measured || has_moved)));
  const bool is_stale = tail.is_stale || next.is_stale || packet.is_stale ||
                        packet.earliest_time + packet.clock_error < start_time - min_idle_duration;
  return !is_stale && fits_estimates ? Evidence::confirmed : Evidence::doubtful;
}

bool FlowSequencer::is_expected_change(SourceId source, const TimedPacket& next_packet) const {
  return source == predecessor_ && next_packet.latest_time < handover_time_ + max_expected_route_delay;
}

// The run with the oldest packet goes first, unless another may have begun before it and has ended as its tail.
const FlowSequencer::Run& FlowSequencer::select_first_run(Flow& flow, const Runs& runs, SourceId ignored_source) const {
  const auto get_start_time = [&](const Run& run) {
    return run.first_packet != nullptr && run.source != ignored_source ? run.first_packet->estimate_latest_time()
                                                                       : no_deadline;
  };
  const Run& oldest = *std::ranges::min_element(runs, {}, get_start_time);
  for (const Run& run : runs) {
    if (&run == &oldest || get_start_time(run) == no_deadline) continue;
    const TimedPacket& packet = *run.first_packet;
    const TimedPacket& oldest_packet = *oldest.first_packet;
    const bool is_expected = is_expected_change(run.source, oldest_packet);
    const Duration clock_error = is_expected ? 0s : packet.clock_error + oldest_packet.clock_error;
    if (packet.earliest_time + clock_error > oldest_packet.latest_time ||
        judge_tail(run, oldest, /*is_expected=*/false) != Evidence::confirmed) {
      continue;
    }
    if (run.source == predecessor_ || judge_tail(oldest, run, /*is_expected=*/false) != Evidence::confirmed) return run;
    // Either order fits, so neither run is a tail.
    if (oldest.source != predecessor_) flow.return_time = std::max(flow.return_time, oldest.bounds.latest_time);
  }
  return oldest;
}

void FlowSequencer::advance_flow(Flow& flow) {
  // The predecessor's watermark has passed the handover, so no further packet returns.
  if (std::exchange(flow.has_returned_packet, false)) flow.source = SourceId::core_port;
  const Runs runs = list_runs(flow);
  const Run& current = runs.front();
  if (runs.size() == 1) return release_packets(flow, flow.source, no_deadline);
  const Run* next = &select_first_run(flow, runs, flow.source);
  const TimePoint start_time = next->first_packet->latest_time;
  bool follows_tail = false;
  if (flow.is_idle_at(*next->first_packet)) {
    // An idle flow may have left its source long ago.
    next = &select_first_run(flow, runs, SourceId::none);
  } else if (current.first_packet != nullptr && current.first_packet->earliest_time <= start_time) {
    next = &current;
  } else {
    const Evidence evidence = judge_tail(current, *next, is_expected_change(flow.source, *next->first_packet));
    if (evidence != Evidence::refuted && current.first_packet != nullptr &&
        current.first_packet->earliest_time <= start_time + max_path_skew) {
      return release_packets(flow, flow.source, start_time + max_path_skew);
    }
    follows_tail =
        evidence == Evidence::confirmed && !(flow.has_left_core_port && next->source == SourceId::core_port &&
                                             next->first_packet->earliest_time < handover_time_ + min_idle_duration);
  }
  TimePoint end_time = no_deadline;
  for (const Run& run : runs) {
    if (&run == next || run.first_packet == nullptr) continue;
    // The flow's own source keeps the packets whose order is in doubt. Another one gets only the older ones.
    const Duration clock_error =
        next == &current ? 0s : run.first_packet->clock_error + next->first_packet->clock_error;
    end_time = std::min(end_time, run.first_packet->latest_time - clock_error);
  }
  release_packets(flow, next->source, end_time, follows_tail);
}

void FlowSequencer::release_packets(Flow& flow, SourceId source, TimePoint end_time, bool follows_tail) {
  const TimedPacket* first_packet = nullptr;
  uint64_t end_index = 0;
  visit_list(flow, [&](SourceId packet_source, const TimedPacket& packet, uint64_t index) {
    if (packet_source != source) return;
    if (first_packet == nullptr) first_packet = &packet;
    if (first_packet == &packet || packet.earliest_time <= end_time) end_index = index + 1;
  });
  STACKBOND_CHECK(first_packet != nullptr);
  const uint8_t previous_hop_limit = source == flow.source ? flow.hop_limit : 0;
  const uint8_t hop_limit = std::max(previous_hop_limit, get_hop_limit(source, *first_packet));
  if (hop_limit > previous_hop_limit && flow.may_end_detour(hop_limit))
    release_detour_tail(flow, *first_packet, follows_tail);
  filter_list(flow, [&](SourceId packet_source, const TimedPacket& packet, uint64_t index) {
    if (packet_source != source || index >= end_index) return false;
    if (get_hop_limit(source, packet) > hop_limit) {
      end_index = 0;
      return false;
    }
    pass_packet(flow, source, packet, follows_tail);
    return true;
  });
}

// Passes the packets of the core port with a lower hop limit than `first_packet`, if they end within max_path_skew.
void FlowSequencer::release_detour_tail(Flow& flow, const TimedPacket& first_packet, bool follows_tail) {
  const auto is_detour = [&](SourceId source, const TimedPacket& packet) {
    return source == SourceId::core_port && packet.latest_time <= first_packet.latest_time + return_window &&
           get_hop_limit(source, packet) < get_hop_limit(source, first_packet);
  };
  TimePoint last_time = distant_past;
  visit_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    if (is_detour(source, packet)) last_time = packet.latest_time;
  });
  if (last_time == distant_past || last_time > first_packet.latest_time + max_path_skew) return;
  filter_list(flow, [&](SourceId source, const TimedPacket& packet, uint64_t /*index*/) {
    if (is_detour(source, packet)) pass_packet(flow, source, packet, follows_tail);
    return is_detour(source, packet);
  });
}

void FlowSequencer::expire_flows(TimePoint now) {
  if (!is_tracking()) return clear_flows();
  if (now < next_expiry_time_) return;
  next_expiry_time_ = now + flow_idle_timeout / 2;
  memory_.flow_count -= absl::erase_if(flows_, [now](const auto& entry) {
    return entry.second.first_index == no_index && entry.second.passed.latest_time < now - flow_idle_timeout;
  });
}

void FlowSequencer::clear_flows() {
  if (!flows_.empty()) memory_.flow_count -= std::exchange(flows_, {}).size();
}

}  // namespace stackbond
