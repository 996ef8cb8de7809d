#include "multilink/flow_queue.h"

#include <algorithm>

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

constexpr uint64_t flow_key_count = 4096;
// A longer queue is a backlog. Its packets may wait for seconds, so they must not keep chunks of the arena in use.
constexpr size_t max_burst_bytes = size_t{64} << 10;
constexpr int32_t quantum = max_packet_size;
// Bounds the work per packet when there are many flows.
constexpr size_t max_searched_flow_count = 32;
constexpr Duration flow_timeout = 1s;
constexpr size_t heavy_share_divisor = 16;
// A held flow resumes with a burst of this length.
constexpr Duration release_granularity = 2ms;
// Multiplies the target while the queue is below QueueLimits::target_bytes.
constexpr int short_queue_factor = 3;
constexpr size_t dominance_ratio = 2;
// While other flows wait, calls may send this many times as many bytes, and this much at once.
constexpr int32_t call_weight = 2;
constexpr int32_t max_call_credit = 4 * quantum;

// Empties `source`. Makes its enqueue times non-decreasing, so that a stable sort by them keeps its order.
void append_sortable_packets(RingBuffer<QueuedPacket>& source, std::vector<QueuedPacket>& packets) {
  for (TimePoint time = distant_past; !source.empty();) {
    QueuedPacket& packet = packets.emplace_back(source.pop_front());
    time = packet.enqueue_time = std::max(time, packet.enqueue_time);
  }
}

}  // namespace

FlowQueue::~FlowQueue() {
  distribute_batch();
  for (Flow& flow : flows_) {
    while (!flow.packets.empty()) account_.release_packet(flow.packets.pop_front());
  }
}

void FlowQueue::set_options(const LinkOptions& options) {
  requested_discipline_ = options.queue_discipline;
  update_discipline();
  batch_timer_.set_max_delay(options.batch_delay);
}

// The packets of one flow must never wait in two queues. A single queue is not split, so that a peer which alternates
// its settings cannot have the same packets moved again and again.
void FlowQueue::update_discipline() {
  if (requested_discipline_ == discipline_) return;
  if (!empty()) {
    if (requested_discipline_ == QueueDiscipline::fair) return;
    merge_flows();
  }
  discipline_ = requested_discipline_;
}

void FlowQueue::merge_flows() {
  const FlowIndex fifo_index = get_flow_index(get_flow_key(FlowIdentity()));
  std::vector<QueuedPacket> packets;
  append_sortable_packets(batch_, packets);
  for (Flow& flow : flows_) {
    append_sortable_packets(flow.packets, packets);
    flow.bytes = flow.direct_bytes = 0;
    flow.preload_index = flow.direct_bytes_before_preload_index = 0;
  }
  backlogged_flow_count_ = 0;
  while (!held_flows_.empty()) old_flows_.push_back(held_flows_.pop_front());
  std::ranges::stable_sort(packets, {}, &QueuedPacket::enqueue_time);
  for (QueuedPacket& packet : packets) {
    packet.flow_index = fifo_index;
    append_to_flow(fifo_index, packet.size) = packet;
    if (packet.is_preloaded) flows_[fifo_index].direct_bytes -= packet.size;
  }
}

void FlowQueue::enqueue(ByteView packet, TimePoint now) {
  // A fragment that leaves early reorders no datagram, but one behind the backlog of a wrongly guessed flow does.
  const FlowIdentity identity = discipline_ == QueueDiscipline::fair
                                    ? classifier_.classify_packet(packet, /*may_guess=*/urgent_fragment_budget_ == 0)
                                    : FlowIdentity();
  const FlowIndex index = get_flow_index(get_flow_key(identity));
  Flow& flow = flows_[index];
  if (backlogged_flow_count_ > 0 && !flow.manager.try_admit_packet(flow.bytes))
    return listener_.handle_packet_dropped(packet);
  const bool is_backlog = bytes_ > max_burst_bytes;
  PacketDescriptor stored = account_.store_packet(packet, is_backlog);
  if (!stored) stored = store_after_drops(packet, flow);
  if (!stored) return listener_.handle_packet_dropped(packet);

  if (identity.is_unmatched_fragment && urgent_fragment_budget_ > 0) {
    --urgent_fragment_budget_;
    ++urgent_fragment_count_;
  }
  classify_arrival(flow, identity, packet.size(), now);
  timed_packet_count_ += identity.is_timed ? 1 : 0;
  bytes_ += packet.size();
  direct_bytes_ += packet.size();
  const bool is_sparse_packet = is_sparse(flow);
  const bool may_follow_batch = batch_.empty() || (flow.profile.is_bulk() && !has_priority(flow));
  const bool joins_batch = backlogged_flow_count_ == 0 && !is_backlog && !flow.delay_floor && may_follow_batch;
  if (!joins_batch) distribute_batch();
  QueuedPacket& queued = joins_batch ? batch_.append_element() : append_to_flow(index, packet.size());
  queued.data = stored.data;
  queued.size = stored.size;
  queued.chunk_id = stored.chunk_id;
  queued.flow_index = index;
  queued.is_preloaded = false;
  queued.is_timed = identity.is_timed;
  queued.is_sparse = is_sparse_packet;
  queued.enqueue_time = now;
}

void FlowQueue::distribute_batch() {
  for (; !batch_.empty(); batch_.discard_front(1))
    append_to_flow(batch_.front().flow_index, batch_.front().size) = batch_.front();
}

QueuedPacket& FlowQueue::append_to_flow(FlowIndex index, size_t size) {
  Flow& flow = flows_[index];
  if (flow.packets.empty()) ++backlogged_flow_count_;
  flow.bytes += size;
  flow.direct_bytes += size;
  if (!std::exchange(flow.is_scheduled, true)) {
    flow.deficit = quantum;
    (has_priority(flow) ? call_flows_ : new_flows_).push_back(index);
  }
  return flow.packets.append_element();
}

QueuedPacket FlowQueue::dequeue(const QueueLimits& limits, TimePoint now) {
  // Queue management would do nothing to a packet that has waited for less.
  if (!batch_.empty() && now - batch_.front().enqueue_time < min_queue_target) return pop_packet(batch_);
  distribute_batch();
  return dequeue_from_flows(limits, now);
}

// The first fragment may have passed the previous owner. Its datagram must be complete before the next one of its flow.
QueuedPacket FlowQueue::dequeue_urgent_fragment() {
  Flow& flow = flows_[get_flow_index(unmatched_fragment_key)];
  urgent_fragment_count_ = flow.packets.empty() ? 0 : urgent_fragment_count_ - 1;
  return flow.packets.empty() ? QueuedPacket() : pop_packet(flow);
}

QueuedPacket FlowQueue::dequeue_from_flows(const QueueLimits& limits, TimePoint now) {
  if (const QueuedPacket fragment = urgent_fragment_count_ > 0 ? dequeue_urgent_fragment() : QueuedPacket())
    return fragment;
  if (const QueuedPacket call = call_credit_ > 0 ? dequeue_call(limits, now) : QueuedPacket()) return call;
  const QueuedPacket packet = dequeue_by_deficit(limits, now);
  if (!packet) {
    // Nothing else waits, so a call takes nobody's share.
    call_credit_ = max_call_credit;
    return dequeue_call(limits, now);
  }
  call_credit_ = std::min(call_credit_ + call_weight * packet.size, max_call_credit);
  return packet;
}

QueuedPacket FlowQueue::dequeue_call(const QueueLimits& limits, TimePoint now) {
  while (!call_flows_.empty()) {
    const FlowIndex index = call_flows_.pop_front();
    Flow& flow = flows_[index];
    const QueuedPacket packet = pop_managed_packet(flow, limits, now);
    flow.is_scheduled = !flow.packets.empty();
    if (flow.is_scheduled) (has_priority(flow) ? call_flows_ : new_flows_).push_back(index);
    if (!packet) continue;
    call_credit_ -= packet.size;
    return packet;
  }
  return {};
}

QueuedPacket FlowQueue::dequeue_by_deficit(const QueueLimits& limits, TimePoint now) {
  while (!empty() && !(new_flows_.empty() && old_flows_.empty())) {
    const bool is_new = !new_flows_.empty();
    RingBuffer<FlowIndex>& list = is_new ? new_flows_ : old_flows_;
    Flow& flow = flows_[list.front()];
    if (flow.deficit <= 0) {
      flow.deficit += quantum;
      (has_priority(flow) ? call_flows_ : old_flows_).push_back(list.pop_front());
    } else if (get_release_time(flow, now) > now) {
      hold_flow(list.pop_front(), now);
    } else if (const QueuedPacket packet = pop_managed_packet(flow, limits, now)) {
      // A confirmed packet needs only a binding frame on the channels that the flows share here.
      if (!packet.is_preloaded || listener_.get_preload_status(packet) != PayloadStatus::confirmed) {
        flow.deficit -= packet.size;
      }
      return packet;
    } else if (is_new) {
      old_flows_.push_back(list.pop_front());
    } else {
      flow.is_scheduled = false;
      list.pop_front();
    }
  }
  return {};
}

size_t FlowQueue::get_flow_lead(size_t lead_bytes) const {
  // If slow channels carry most of the load, the rest would gain little on the fast ones, and would make the flow
  // follow every change of their rate.
  const size_t preloaded_bytes = bytes_ - direct_bytes_;
  if (preloaded_bytes > dominance_ratio * lead_bytes)
    lead_bytes = lead_bytes * (dominance_ratio * lead_bytes) / preloaded_bytes;
  return lead_bytes / std::max<size_t>(backlogged_flow_count_, 1);
}

QueuedPacket* FlowQueue::preload_packet(size_t lead_bytes) {
  Flow* const flow = find_preload_flow(lead_bytes);
  if (flow == nullptr) return nullptr;
  const size_t flow_lead = get_flow_lead(lead_bytes);
  for (;; ++flow->preload_index) {
    const auto& next = flow->packets[flow->preload_index];
    if (next.is_preloaded) continue;
    if (flow->direct_bytes_before_preload_index >= flow_lead) break;
    flow->direct_bytes_before_preload_index += next.size;
  }
  QueuedPacket& packet = flow->packets[flow->preload_index++];
  packet.is_preloaded = true;
  flow->direct_bytes -= packet.size;
  direct_bytes_ -= packet.size;
  // Staying with one flow for several packets lets one binding frame cover them.
  if (flow->preload_index % 8 == 0) ++search_position_;
  return &packet;
}

void FlowQueue::reset_preloads() {
  for (Flow& flow : flows_) {
    for (size_t index = 0; index < flow.packets.size(); ++index) flow.packets[index].is_preloaded = false;
    flow.direct_bytes = flow.bytes;
    flow.preload_index = flow.direct_bytes_before_preload_index = 0;
  }
  direct_bytes_ = bytes_;
}

void FlowQueue::release_held_flows(TimePoint now) {
  if (now < release_time_) return;
  release_time_ = no_deadline;
  for (size_t count = held_flows_.size(); count > 0; --count) {
    const FlowIndex index = held_flows_.pop_front();
    if (get_release_time(flows_[index], now) > now) {
      hold_flow(index, now);
    } else {
      old_flows_.push_back(index);
    }
  }
}

void FlowQueue::drop_older_than(TimePoint time) {
  if (!batch_.empty() && batch_.front().enqueue_time < time) distribute_batch();
  if (backlogged_flow_count_ == 0) return;
  for (Flow& flow : flows_) {
    while (!flow.packets.empty() && flow.packets.front().enqueue_time < time) drop_expired_packet(flow);
  }
}

void FlowQueue::drop_expired_packet(Flow& flow) {
  flow.manager.handle_expired_packet();
  drop_packet(pop_packet(flow));
}

void FlowQueue::extract_packets(const std::function<void(ByteView, TimePoint)>& handle_packet) {
  distribute_batch();
  for (Flow& flow : flows_) {
    while (!flow.packets.empty()) {
      const QueuedPacket packet = pop_packet(flow);
      if (packet.is_preloaded) listener_.cancel_preload(packet);
      handle_packet(packet.get_bytes(), packet.enqueue_time);
      account_.release_packet(packet);
    }
  }
}

void FlowQueue::run_maintenance(TimePoint now) {
  update_discipline();
  update_delay_floors(now);
  urgent_fragment_budget_ = max_urgent_fragment_count;
  if (empty()) urgent_fragment_count_ = 0;
  previous_call_kind_ = std::exchange(call_kind_, CallKind::none);
  if (empty()) {
    for (auto* list : {&call_flows_, &new_flows_, &old_flows_}) {
      while (!list->empty()) flows_[list->pop_front()].is_scheduled = false;
    }
  }
  free_flows_.clear();
  for (auto index = static_cast<FlowIndex>(flows_.size()); index-- > 0;) {
    const Flow& flow = flows_[index];
    if (flow.key != no_flow_key && now - flow.profile.get_last_time() >= flow_timeout) {
      // The batch may have one of its packets.
      distribute_batch();
      if (!flow.is_scheduled) remove_flow(index);
    }
    if (flow.key == no_flow_key) free_flows_.push_back(index);
  }
  if (flows_.empty() || free_flows_.size() < flows_.size()) return;
  flows_ = std::vector<Flow>();
  free_flows_ = std::vector<FlowIndex>();
  flow_indexes_.rehash(0);
  batch_.trim();
}

uint16_t FlowQueue::get_flow_key(const FlowIdentity& identity) {
  return identity.is_unmatched_fragment ? unmatched_fragment_key
                                        : static_cast<uint16_t>(no_flow_key + 1 + identity.hash % flow_key_count);
}

FlowQueue::FlowIndex FlowQueue::get_flow_index(uint16_t key) {
  // Packets of different flows alternate at random, so a search with a branch per key would be mispredicted.
  FlowIndex end_index = 0;
  for (FlowIndex index = 0; index < first_key_count; ++index) end_index |= first_keys_[index] == key ? index + 1 : 0;
  if (end_index > 0) return end_index - 1;
  const auto entry = flow_indexes_.find(key);
  return entry == flow_indexes_.end() ? add_flow(key) : entry->second;
}

[[gnu::noinline]] FlowQueue::FlowIndex FlowQueue::add_flow(uint16_t key) {
  if (free_flows_.empty()) {
    free_flows_.push_back(static_cast<FlowIndex>(flows_.size()));
    flows_.emplace_back();
  }
  const FlowIndex index = free_flows_.back();
  free_flows_.pop_back();
  flows_[index].key = key;
  if (index < first_key_count) {
    first_keys_[index] = key;
  } else {
    flow_indexes_.emplace(key, index);
  }
  return index;
}

void FlowQueue::remove_flow(FlowIndex index) {
  if (index < first_key_count) {
    first_keys_[index] = no_flow_key;
  } else {
    flow_indexes_.erase(flows_[index].key);
  }
  flows_[index] = Flow();
}

void FlowQueue::classify_arrival(Flow& flow, const FlowIdentity& identity, size_t size, TimePoint now) {
  FlowProfile& profile = flow.profile;
  // A QUIC sender may never forget its lowest round-trip time, and a delay floor would then only slow it down.
  if (identity.is_tcp) {
    if (!profile.is_responsive()) flow.first_responsive_time = now;
    if (identity.is_timed) flow.recent_bytes += static_cast<uint32_t>(size);
  }
  profile.add_packet(identity, size, now);
  is_in_slow_start_ = profile.is_in_slow_start();
  if (is_sparse(flow) && profile.is_call()) call_kind_ = std::max(call_kind_, CallKind::plain);
  if (profile.is_tunnel_with_call()) call_kind_ = CallKind::tunneled;
  if (identity.is_expedited) call_kind_ = std::max(call_kind_, CallKind::marked);
  if (profile.is_bulk()) {
    batch_timer_.add_bulk_packet(direct_bytes_, empty(), identity.is_responsive, now);
  } else {
    batch_timer_.add_urgent_packet();
  }
}

void FlowQueue::update_delay_floors(TimePoint now) {
  const double seconds = to_seconds(now - std::exchange(maintenance_time_, now));
  size_t total_bytes = 0;
  for (const Flow& flow : flows_) total_bytes += flow.recent_bytes;
  const double total_rate = static_cast<double>(total_bytes) / seconds;
  const std::unique_ptr<DelayFloorLimits> limits = std::move(floor_limits_);
  for (Flow& flow : flows_) {
    const bool is_heavy =
        limits && limits->is_heavy(total_rate) && flow.recent_bytes > total_bytes / heavy_share_divisor;
    if (is_heavy && !flow.delay_floor) flow.delay_floor = std::make_unique<DelayFloor>(flow.first_responsive_time);
    if (limits && flow.delay_floor && !flow.delay_floor->update(total_rate, is_heavy, *limits, now))
      flow.delay_floor.reset();
    flow.recent_bytes = 0;
  }
}

TimePoint FlowQueue::get_release_time(const Flow& flow, TimePoint now) const {
  if (flow.packets.empty()) return distant_past;
  const QueuedPacket& packet = flow.packets.front();
  // If slow channels carry most of the flow, sending a payload again would save little time and fill a fast channel.
  if (packet.is_preloaded && flow.bytes > (dominance_ratio + 1) * flow.direct_bytes &&
      listener_.get_preload_status(packet) == PayloadStatus::in_flight)
    return now + release_granularity;
  return flow.delay_floor ? packet.enqueue_time + flow.delay_floor->get_duration(now) : distant_past;
}

void FlowQueue::hold_flow(FlowIndex index, TimePoint now) {
  held_flows_.push_back(index);
  release_time_ = std::min(release_time_, get_release_time(flows_[index], now) + release_granularity);
}

[[gnu::noinline]] PacketDescriptor FlowQueue::store_after_drops(ByteView packet, const Flow& flow) {
  distribute_batch();
  // Dropping up to this many small packets frees the memory of a large one.
  for (int drop_count = 0; drop_count < 8; ++drop_count) {
    Flow* const longest = find_longest_flow();
    if (longest == nullptr || longest->bytes <= flow.bytes + packet.size()) break;
    drop_packet(pop_packet(*longest));
    if (const PacketDescriptor stored = account_.store_packet(packet, /*needs_copy=*/true)) return stored;
  }
  return {};
}

FlowQueue::Flow* FlowQueue::find_longest_flow() {
  Flow* longest = nullptr;
  for (size_t count = std::min(flows_.size(), max_searched_flow_count); count > 0; --count) {
    Flow& flow = flows_[search_position_++ % flows_.size()];
    if (longest == nullptr || flow.bytes > longest->bytes) longest = &flow;
  }
  return longest;
}

FlowQueue::Flow* FlowQueue::find_preload_flow(size_t lead_bytes) {
  const size_t flow_lead = get_flow_lead(lead_bytes);
  if (direct_bytes_ <= flow_lead) return nullptr;
  distribute_batch();
  for (size_t count = std::min(flows_.size(), max_searched_flow_count); count > 0; --count, ++search_position_) {
    Flow& flow = flows_[search_position_ % flows_.size()];
    if (flow.packets.empty() || flow.profile.is_tunnel_with_call() || flow.manager.has_excess_backlog(flow.bytes))
      continue;
    const size_t last_size = flow.packets.back().is_preloaded ? max_packet_size : flow.packets.back().size;
    if (flow.direct_bytes < flow_lead + last_size) continue;
    // The channels that are not slow have lost capacity since these packets were left to them.
    if (flow.direct_bytes_before_preload_index > 2 * (std::max(lead_bytes, max_lead_bytes_) + max_packet_size))
      flow.preload_index = flow.direct_bytes_before_preload_index = 0;
    if (flow.direct_bytes > flow.direct_bytes_before_preload_index) return &flow;
  }
  return nullptr;
}

QueuedPacket FlowQueue::pop_managed_packet(Flow& flow, const QueueLimits& limits, TimePoint now) {
  Duration target = bytes_ < limits.target_bytes ? limits.target * short_queue_factor : limits.target;
  // The call waits behind the rest of its tunnel.
  const bool has_call = flow.profile.is_tunnel_with_call();
  if (has_call) target = min_queue_target;
  while (!flow.packets.empty()) {
    const Duration sojourn = now - flow.packets.front().enqueue_time;
    if (sojourn > limits.max_delay) {
      drop_expired_packet(flow);
      continue;
    }
    const QueueVerdict verdict = flow.manager.judge_packet(sojourn, flow.bytes, target, now);
    const QueuedPacket packet = pop_packet(flow);
    const bool is_marked = verdict == QueueVerdict::signal_congestion && mark_congestion(packet.get_bytes());
    if (is_marked && packet.is_preloaded) listener_.cancel_preload(packet);
    if (is_marked || verdict == QueueVerdict::send) {
      flow.manager.record_sent_packet(packet.size, has_call ? QueueLimits() : limits, now);
      return packet;
    }
    drop_packet(packet);
  }
  return {};
}

QueuedPacket FlowQueue::pop_packet(Flow& flow) {
  const QueuedPacket packet = pop_packet(flow.packets);
  const size_t direct_size = packet.is_preloaded ? 0 : packet.size;
  if (flow.preload_index > 0) {
    --flow.preload_index;
    flow.direct_bytes_before_preload_index -= direct_size;
  }
  flow.bytes -= packet.size;
  flow.direct_bytes -= direct_size;
  if (flow.packets.empty()) --backlogged_flow_count_;
  return packet;
}

QueuedPacket FlowQueue::pop_packet(RingBuffer<QueuedPacket>& packets) {
  const QueuedPacket packet = packets.front();
  packets.discard_front(1);
  if (!packets.empty() && !packets.front().is_preloaded) prefetch_memory(packets.front().data, packets.front().size);
  timed_packet_count_ -= packet.is_timed ? 1 : 0;
  bytes_ -= packet.size;
  direct_bytes_ -= packet.is_preloaded ? 0 : packet.size;
  return packet;
}

[[gnu::noinline]] void FlowQueue::drop_packet(const QueuedPacket& packet) {
  if (packet.is_preloaded) {
    dropped_preload_bytes_ += packet.size;
    listener_.cancel_preload(packet);
  }
  listener_.handle_packet_dropped(packet.get_bytes());
  account_.release_packet(packet);
}

}  // namespace stackbond
