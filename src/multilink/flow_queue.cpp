#include "multilink/flow_queue.h"

#include <algorithm>

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

constexpr size_t max_flow_count_with_own_keys = 4096;
// A longer queue is a backlog. Its packets may wait for seconds, so they must not keep chunks of the arena in use.
constexpr size_t max_burst_bytes = size_t{64} << 10;
constexpr int32_t quantum = max_packet_size;
// Bounds the work per packet when there are many flows.
constexpr size_t max_searched_flow_count = 32;
constexpr Duration flow_timeout = 1s;
// Only a handshake identifies QUIC or a VPN, so such a flow is kept for the usual idle timeout of a connection.
constexpr Duration quic_flow_timeout = 30s;
constexpr size_t heavy_share_divisor = 16;
// A held flow resumes with a burst of this length.
constexpr Duration release_granularity = 2ms;
// Multiplies the target while the queue is below QueueLimits::target_bytes.
constexpr int short_queue_factor = 3;
constexpr size_t dominance_ratio = 2;
// While other flows wait, those with priority may send this many times as many bytes, and a video frame at once.
constexpr int32_t priority_weight = 2;
constexpr int32_t max_priority_credit = 16 * quantum;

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

void FlowQueue::set_flow_limits(const FlowLimits& limits, std::optional<uint32_t> rationed_rate) {
  flow_limits_ = limits;
  if (ration_.set_rate(rationed_rate)) distribute_batch();
  // No transfer loads a rationed channel, so its measured capacity may stay at that of a past slowdown.
  if (ration_.is_active()) flow_limits_.max_real_time_rate = ration_.get_max_real_time_rate();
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
  const bool is_timed = classify_arrival(flow, identity, packet, now);
  timed_packet_count_ += is_timed ? 1 : 0;
  bytes_ += packet.size();
  direct_bytes_ += packet.size();
  const bool joins_batch = backlogged_flow_count_ == 0 && !is_backlog && !ration_.is_active() &&
                           !(has_delay_floor_ && flow.delay_floor) &&
                           (batch_.empty() || flow.profile.is_bulk() || get_batch_level(now) > 0);
  if (!joins_batch) distribute_batch();
  QueuedPacket& queued = joins_batch ? batch_.append_element() : append_to_flow(index, packet.size());
  queued.data = stored.data;
  queued.size = stored.size;
  queued.chunk_id = stored.chunk_id;
  queued.flow_index = index;
  queued.is_preloaded = false;
  queued.is_timed = is_timed;
  queued.may_be_duplicated = has_priority(flow) && flow.profile.is_established();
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
  if (!flow.profile.is_responsive() && !flow.profile.may_be_tunnel())
    unresponsive_backlog_ = std::max(unresponsive_backlog_, flow.direct_bytes);
  if (!std::exchange(flow.is_scheduled, true)) {
    flow.deficit = quantum;
    schedule_flow(index, new_flows_);
  }
  return flow.packets.append_element();
}

void FlowQueue::schedule_flow(FlowIndex index, RingBuffer<FlowIndex>& list) {
  if (!has_priority(flows_[index])) return list.push_back(index);
  const auto get_rank = [&](FlowIndex other) { return flows_[other].profile.get_rank(); };
  if (priority_flows_.size() == priority_flows_.capacity()) {
    if (get_rank(index) >= get_rank(priority_flows_.back())) return list.push_back(index);
    old_flows_.push_back(priority_flows_.back());
    priority_flows_.pop_back();
  }
  // Ranks change while their flows wait, so the list is only roughly sorted.
  priority_flows_.insert(
      std::ranges::find_if(priority_flows_, [&](FlowIndex other) { return get_rank(index) < get_rank(other); }), index);
}

QueuedPacket FlowQueue::dequeue(const QueueLimits& limits, TimePoint now) {
  // Queue management would do nothing to a packet that has waited for less.
  if (!batch_.empty() && now - batch_.front().enqueue_time < min_queue_target + batch_timer_.get_added_delay(now))
    return pop_packet(batch_);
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
  if (const QueuedPacket packet = priority_credit_ > 0 ? dequeue_by_priority(limits, now) : QueuedPacket())
    return packet;
  const QueuedPacket packet = dequeue_by_deficit(limits, now);
  if (!packet) {
    // Nothing else waits, so a flow with priority takes nobody's share.
    priority_credit_ = max_priority_credit;
    return dequeue_by_priority(limits, now);
  }
  charge_transfers(packet.size);
  return packet;
}

void FlowQueue::charge_transfers(size_t size) {
  priority_credit_ = std::min(priority_credit_ + priority_weight * static_cast<int32_t>(size), max_priority_credit);
}

QueuedPacket FlowQueue::dequeue_by_priority(const QueueLimits& limits, TimePoint now) {
  while (!priority_flows_.empty()) {
    // Every eighth packet is taken from the flows in turn, so that none starves.
    const uint32_t count = ++priority_packet_count_;
    const auto position = priority_flows_.begin() + (count % 8 == 0 ? count / 8 % priority_flows_.size() : 0);
    const FlowIndex index = *position;
    Flow& flow = flows_[index];
    const QueuedPacket packet = pop_managed_packet(flow, limits, now);
    priority_flows_.erase(position);
    flow.is_scheduled = !flow.packets.empty();
    if (flow.is_scheduled) schedule_flow(index, old_flows_);
    if (!packet) continue;
    // Real-time flows that fit into two thirds of the channels have more of the packets' bytes, because of the headers.
    const bool fits_share = flow.profile.get_real_time_rate() > 0 &&
                            static_cast<float>(real_time_rate_) < 0.9F * flow_limits_.max_real_time_rate;
    priority_credit_ -= fits_share ? packet.size / 2 : packet.size;
    return packet;
  }
  return {};
}

std::optional<FlowQueue::FlowIndex> FlowQueue::find_call_flow() const {
  for (const FlowIndex index : priority_flows_) {
    const Flow& flow = flows_[index];
    if (flow.profile.has_call() && !flow.packets.empty() && flow.packets.front().size <= max_voice_packet_size)
      return index;
  }
  return std::nullopt;
}

QueuedPacket FlowQueue::dequeue_by_deficit(const QueueLimits& limits, TimePoint now) {
  while (!empty() && !(new_flows_.empty() && old_flows_.empty())) {
    const bool is_new = !new_flows_.empty();
    RingBuffer<FlowIndex>& list = is_new ? new_flows_ : old_flows_;
    Flow& flow = flows_[list.front()];
    if (flow.deficit <= 0) {
      flow.deficit += quantum;
      schedule_flow(list.pop_front(), old_flows_);
    } else if (get_release_time(flow, now) > now) {
      hold_flow(list.pop_front(), now);
    } else if (const QueuedPacket packet = pop_managed_packet(flow, limits, now)) {
      if (ration_.is_active() && !has_priority(flow)) ration_.charge_packet(packet.size, now);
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
  if (presumed_rate_ > 0 && now >= presumed_end_time_) presumed_rate_ = 0;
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
  // has_ready_packet() needs a packet in each held flow.
  if (!held_flows_.empty()) release_time_ = distant_past;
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
  if (tunneled_call_memory_ > 0) --tunneled_call_memory_;
  if (empty()) {
    folds_keys_ = false;
    for (const FlowIndex index : std::exchange(priority_flows_, {})) flows_[index].is_scheduled = false;
    for (auto* list : {&new_flows_, &old_flows_}) {
      while (!list->empty()) flows_[list->pop_front()].is_scheduled = false;
    }
  }
  free_flows_.clear();
  // A scan must not keep thousands of flows allocated.
  const Duration quic_timeout = flow_indexes_.size() < 4 * max_searched_flow_count ? quic_flow_timeout : flow_timeout;
  for (auto index = static_cast<FlowIndex>(flows_.size()); index-- > 0;) {
    const Flow& flow = flows_[index];
    const Duration timeout = flow.profile.is_known_by_handshake() ? quic_timeout : flow_timeout;
    if (flow.key != no_flow_key && now - flow.profile.get_last_time() >= timeout) {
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

// Folding keeps a key's lowest bit, so no query or call shares a queue with TCP, which a ration may hold for good.
uint32_t FlowQueue::get_flow_key(const FlowIdentity& identity) {
  if (identity.is_unmatched_fragment) return unmatched_fragment_key;
  return static_cast<uint32_t>(no_flow_key + 1 + identity.hash % (unmatched_fragment_key / 2) * 2 +
                               (identity.is_tcp ? 1 : 0));
}

FlowQueue::FlowIndex FlowQueue::get_flow_index(uint32_t key) {
  // Packets of different flows alternate at random, so a search with a branch per key would be mispredicted.
  FlowIndex end_index = 0;
  for (FlowIndex index = 0; index < first_key_count; ++index) end_index |= first_keys_[index] == key ? index + 1 : 0;
  if (end_index > 0) return end_index - 1;
  const auto entry = flow_indexes_.find(key);
  return entry == flow_indexes_.end() ? add_flow(key) : entry->second;
}

const FlowQueue::Flow* FlowQueue::find_flow(uint32_t key) const {
  if (const auto* const first = std::ranges::find(first_keys_, key); first != first_keys_.end())
    return &flows_[static_cast<size_t>(first - first_keys_.begin())];
  const auto entry = flow_indexes_.find(key);
  return entry == flow_indexes_.end() ? nullptr : &flows_[entry->second];
}

[[gnu::noinline]] FlowQueue::FlowIndex FlowQueue::add_flow(uint32_t key) {
  folds_keys_ = folds_keys_ || flow_indexes_.size() >= max_flow_count_with_own_keys;
  if (folds_keys_ && key != unmatched_fragment_key) {
    key = no_flow_key + 1 + (key - no_flow_key - 1) % max_flow_count_with_own_keys;
    if (const Flow* const flow = find_flow(key)) return static_cast<FlowIndex>(flow - flows_.data());
  }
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
  real_time_rate_ -= flows_[index].profile.get_real_time_rate();
  flows_[index] = Flow();
}

bool FlowQueue::classify_arrival(Flow& flow, const FlowIdentity& identity, ByteView packet, TimePoint now) {
  FlowProfile& profile = flow.profile;
  if (!profile.is_responsive() && (identity.is_tcp || identity.is_handshake)) start_flow(flow, identity, packet, now);
  real_time_rate_ -= profile.get_real_time_rate();
  // A single queue has no real-time flows.
  const float max_rate = discipline_ == QueueDiscipline::fair ? flow_limits_.max_real_time_rate : 0;
  profile.add_packet(identity, packet.size(), max_rate, now);
  real_time_rate_ += profile.get_real_time_rate();
  if (presumed_rate_ > 0 || backlogged_flow_count_ > 0) update_presumed_rate(profile, now);
  is_in_slow_start_ = profile.is_in_slow_start();
  if (profile.is_tunnel_with_call()) tunneled_call_memory_ = 2;
  if (profile.is_established() || profile.has_call() || identity.is_expedited)
    batch_timer_.record_real_time_packet(now);
  using enum BatchTimer::PacketKind;
  // quic-go's window grows only by the first acknowledgements of a batch.
  const bool is_quic_ack = profile.is_responsive() && !identity.is_tcp && !identity.is_timed;
  batch_timer_.add_packet(!profile.is_bulk() || is_quic_ack ? urgent
                          : profile.is_responsive()         ? responsive
                                                            : bulk,
                          direct_bytes_, empty(), now);
  if (!identity.is_timed || profile.get_real_time_rate() > 0) return false;
  if (profile.has_inner_handshake()) start_flow(flow, identity, packet, now);
  if (!profile.is_responsive() && !profile.may_be_tunnel())
    return flow_limits_.times_unknown_flows && !profile.has_priority();
  flow.recent_bytes += static_cast<uint32_t>(packet.size());
  return profile.is_responsive() || flow_limits_.times_unknown_flows || flow.delay_floor;
}

// A call that begins beside a transfer would otherwise wait for the slowest channel until its rate has proved steady.
void FlowQueue::update_presumed_rate(const FlowProfile& profile, TimePoint now) {
  const uint32_t rate = profile.get_presumed_rate();
  if (rate == 0) {
    if (2 * profile.get_real_time_rate() > presumed_rate_) presumed_rate_ = 0;
  } else if (presumed_rate_ > 0 || backlogged_flow_count_ > priority_flows_.size()) {
    presumed_rate_ = std::max(presumed_rate_ - presumed_rate_ / 8, rate);
    presumed_end_time_ = now + max_voice_interval;
  }
}

[[gnu::noinline]] void FlowQueue::start_flow(Flow& flow, const FlowIdentity& identity, ByteView packet, TimePoint now) {
  flow.start_time = now;
  flow.address_hash = static_cast<uint32_t>(hash_address_pair(packet));
  // A later delay would only shrink the window of a sender that has seen a short round trip.
  const bool is_inner = flow.profile.has_inner_handshake();
  if (!(identity.is_handshake || is_inner) || identity.is_expedited) return;
  if (is_inner && flow.delay_floor && flow.delay_floor->get_duration(now) > 0ms) return;
  Duration delay = is_inner ? 0ms : flow_limits_.handshake_delay;
  // Any other UDP flow between the addresses of a tunnel may be a call.
  if (TransferPredictor::Entry* const entry = predictor_.find_entry(flow.address_hash);
      entry != nullptr && (!is_inner || entry->flow_key == flow.key)) {
    // A connection beside a running transfer finds the channels full, and is more likely a page.
    const Flow* const large_flow = find_flow(entry->flow_key);
    if (large_flow == nullptr || large_flow == &flow ||
        (large_flow->packets.empty() && now - large_flow->profile.get_last_time() > min_queue_target)) {
      --entry->remaining_count;
      delay = std::max(delay, large_transfer_delay_);
    }
  }
  if (delay == Duration::zero()) return;
  flow.delay_floor = std::make_unique<DelayFloor>(now, identity.is_tcp, delay);
  has_delay_floor_ = true;
  if (is_inner) flow.profile.expect_transfer();
}

void FlowQueue::update_delay_floors(TimePoint now) {
  const double seconds = to_seconds(now - std::exchange(maintenance_time_, now));
  const std::unique_ptr<DelayFloorLimits> limits = std::move(floor_limits_);
  if (limits) large_transfer_delay_ = limits->get_needed_delay(limits->total_capacity);
  predictor_.remove_expired_entries(now);
  size_t total_bytes = 0;
  for (const Flow& flow : flows_) total_bytes += flow.recent_bytes;
  const double total_rate = static_cast<double>(total_bytes) / seconds;
  has_delay_floor_ = false;
  for (Flow& flow : flows_) {
    const bool is_heavy =
        limits && limits->is_heavy(total_rate) && flow.recent_bytes > total_bytes / heavy_share_divisor;
    flow.recent_bytes = 0;
    if (is_heavy && !flow.delay_floor)
      flow.delay_floor = std::make_unique<DelayFloor>(flow.start_time, flow.profile.is_tcp());
    if (flow.delay_floor && limits && !flow.delay_floor->update(total_rate, is_heavy, *limits, now))
      flow.delay_floor.reset();
    if (!flow.delay_floor) continue;
    has_delay_floor_ = true;
    if (is_heavy && flow.delay_floor->is_large()) predictor_.add_large_flow(flow.address_hash, flow.key, now);
  }
}

TimePoint FlowQueue::get_release_time(const Flow& flow, TimePoint now) const {
  if (flow.packets.empty()) return distant_past;
  if (ration_.is_active() && !has_priority(flow)) return ration_.get_release_time(now);
  const QueuedPacket& packet = flow.packets.front();
  // If slow channels carry most of the flow, sending a payload again would save little time and fill a fast channel.
  if (packet.is_preloaded && flow.bytes > (dominance_ratio + 1) * flow.direct_bytes &&
      listener_.get_preload_status(packet) == PayloadStatus::in_flight)
    return now + release_granularity;
  const bool is_held = flow.delay_floor && packet.is_timed && !flow.profile.is_tunnel_with_call();
  return is_held ? packet.enqueue_time + flow.delay_floor->get_duration(now) : distant_past;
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
  if (direct_bytes_ <= flow_lead || ration_.is_active()) return nullptr;
  distribute_batch();
  for (size_t count = std::min(flows_.size(), max_searched_flow_count); count > 0; --count, ++search_position_) {
    Flow& flow = flows_[search_position_ % flows_.size()];
    // The frames of a call leave before a slow channel could confirm them.
    if (flow.bytes <= (has_priority(flow) ? max_priority_credit : 0) || flow.profile.is_tunnel_with_call() ||
        flow.manager.has_excess_backlog(flow.bytes))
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
    // A signal waits for a packet that no slow channel has carried, if the flow has one near its head.
    const bool defers_signal = flow.packets.front().is_preloaded && !flow.manager.is_overloaded() &&
                               flow.direct_bytes_before_preload_index > 0;
    const QueueVerdict verdict =
        defers_signal ? QueueVerdict::send : flow.manager.judge_packet(sojourn, flow.bytes, target, now);
    if (has_priority(flow) && (verdict != QueueVerdict::send || sojourn > limits.max_priority_delay))
      flow.profile.handle_backlog();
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
  // Several flows take turns. Otherwise the next packet leaves too soon for its prefetch.
  if (const size_t index = backlogged_flow_count_ > 1 ? 0 : 1; index < packets.size() && !packets[index].is_preloaded)
    prefetch_memory(packets[index].data, packets[index].size);
  if (packets.size() >= payload_prefetch_distance) {
    prefetch_line(packets[payload_prefetch_distance - 1].data);
    prefetch_line(&packets[2 * payload_prefetch_distance]);
  }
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
