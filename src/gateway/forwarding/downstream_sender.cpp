#include "gateway/forwarding/downstream_sender.h"

namespace stackbond {
namespace {

// A trunk's queues take this many windows without a drop, which is about 200 ms of its traffic.
constexpr size_t queue_window_count = 24;
constexpr size_t brief_window_count = queue_window_count / 6;
constexpr size_t min_trunk_queue_cost = size_t{4} << 20;
// Every bundle may queue the first flight of a few TCP connections.
constexpr size_t min_bundle_share = size_t{32} << 10;
// Each bundle has priority for about four voice calls.
constexpr Duration priority_time_per_cost = 10us;
constexpr Duration priority_burst = 200ms;

bool is_held(const FencedBundle& bundle) {
  return bundle.queue != nullptr && bundle.queue->state != BundleQueue::State::scheduled;
}

}  // namespace

void DownstreamSender::queue_packet(FencedBundle& bundle, ByteView packet, TimePoint now) {
  const FlowIdentity flow = classifier_.classify_packet(packet);
  if (is_held(bundle)) {
    if (admit_held_packet(bundle, packet)) bundle.queue->add_held_packet(packet);
    return;
  }
  if (bundle.trunk == nullptr) return bundle.count_ownerless_packet();
  if (BundleQueue::is_call_packet(flow, packet) && send_with_priority(bundle, flow.hash, packet, now)) return;
  if (add_flow_packet(bundle, flow, packet, now)) return;
  ++counters_[GatewayCounter::trunk_dropped_packets];
  bundle.count_queue_drops();
}

bool DownstreamSender::try_charge_priority(FencedBundle& bundle, size_t packet_size, TimePoint now) {
  if (bundle.priority_time > now) return false;
  bundle.priority_time = std::max(bundle.priority_time, now - priority_burst) +
                         static_cast<int64_t>(BundleQueue::get_cost(packet_size)) * priority_time_per_cost;
  return true;
}

bool DownstreamSender::send_with_priority(FencedBundle& bundle, uint64_t flow_hash, ByteView packet, TimePoint now) {
  GatewayTrunk& trunk = *bundle.trunk;
  BundleQueue* const queue = bundle.queue;
  if (queue != nullptr && (queue->get_held_bytes() > 0 || !queue->may_be_call(flow_hash, now))) {
    return false;
  }
  // The flow's earlier packets go first, so a call that has waited once does not stay in the queue.
  while (bundle.priority_time <= now && trunk.window.has_reserve(trunk.writer.get_appended_bytes())) {
    const auto earlier_packet = queue != nullptr ? queue->take_flow_packet(flow_hash) : std::nullopt;
    const ByteView next_packet = earlier_packet ? ByteView(*earlier_packet) : packet;
    const size_t cost = BundleQueue::get_cost(next_packet.size());
    try_charge_priority(bundle, next_packet.size(), now);
    hand_to_owner(bundle, next_packet);
    if (!earlier_packet) return true;
    trunk.queued_cost -= cost;
    total_cost_ -= cost;
  }
  return false;
}

bool DownstreamSender::add_flow_packet(FencedBundle& bundle, const FlowIdentity& flow, ByteView packet, TimePoint now) {
  const size_t cost = BundleQueue::get_cost(packet.size());
  if (total_cost_ + cost > max_total_cost) return false;
  if (bundle.queue == nullptr) schedule_queue(create_queue(bundle));
  GatewayTrunk& trunk = *bundle.trunk;
  // Once half of the memory is in use, the rest is for the bundles with short queues.
  const size_t limit = total_cost_ > max_total_cost / 2
                           ? 0
                           : std::max(min_trunk_queue_cost, queue_window_count * trunk.window.get_recent_size());
  const size_t share = trunk.queued_cost < limit ? SIZE_MAX : std::max(min_bundle_share, limit / trunk.queue_count);
  if (!bundle.queue->add_flow_packet(flow, packet, share, now)) return false;
  // A packet that waits for less than a heartbeat lies within the outage if this gateway fails.
  if (bundle.queue->get_packet_count() > 1 &&
      trunk.queued_cost > brief_window_count * trunk.window.get_target_delay_size())
    bundle.mark_urgent();
  trunk.queued_cost += cost;
  peak_cost_ = std::max(peak_cost_, total_cost_ += cost);
  return true;
}

bool DownstreamSender::admit_held_packet(FencedBundle& bundle, ByteView packet) {
  const size_t cost = BundleQueue::get_cost(packet.size());
  if (!is_held(bundle) || bundle.queue->get_held_bytes() + packet.size() > max_held_bytes ||
      total_cost_ + cost > max_total_cost) {
    bundle.count_queue_drops();
    return false;
  }
  peak_cost_ = std::max(peak_cost_, total_cost_ += cost);
  bundle.mark_urgent();
  return true;
}

void DownstreamSender::drain_trunk(GatewayTrunk& trunk) {
  while (trunk.has_window()) {
    BundleQueue* const queue = trunk.rotation.select_queue([&](BundleQueue& idle_queue) {
      --trunk.queue_count;
      delete_queue(idle_queue);
    });
    if (queue == nullptr) return;
    trunk.queued_cost -= queue->get_flow_cost();
    const BundleQueue::Packet packet = queue->take_packet();
    trunk.queued_cost += queue->get_flow_cost();
    const size_t cost = BundleQueue::get_cost(packet.size());
    queue->deficit -= static_cast<int64_t>(cost);
    trunk.round_remaining_cost -= static_cast<int64_t>(cost);
    total_cost_ -= cost;
    queue->get_bundle().mark_changed();
    hand_to_owner(queue->get_bundle(), packet);
  }
}

void DownstreamSender::start_hold(FencedBundle& bundle, BundleQueue::State state, TimePoint now) {
  if (bundle.queue != nullptr) unlink_queue(*bundle.queue);
  BundleQueue& queue = bundle.queue != nullptr ? *bundle.queue : create_queue(bundle);
  queue.hold_packets();
  queue.state = state;
  queue.release_time = now + hold_timeout;
  holds_.push_back(queue);
}

void DownstreamSender::add_returned_packet(FencedBundle& bundle, ByteView packet) {
  bundle.counters.count_returned_packet();
  if (admit_held_packet(bundle, packet)) bundle.queue->add_returned_packet(packet);
}

void DownstreamSender::release_hold(FencedBundle& bundle) {
  if (!is_held(bundle)) return;
  if (bundle.trunk == nullptr) return discard_packets(bundle);
  unlink_queue(*bundle.queue);
  schedule_queue(*bundle.queue);
}

TimePoint DownstreamSender::expire_holds(TimePoint now) {
  while (!holds_.empty() && holds_.front().release_time <= now) release_hold(holds_.front().get_bundle());
  // Short backlogs reuse their memory, and a long one gives it back.
  if (queue_count_ == 0 && peak_cost_ > 2 * min_trunk_queue_cost) {
    memory_.release();
    peak_cost_ = 0;
  }
  return holds_.empty() ? no_deadline : holds_.front().release_time;
}

void DownstreamSender::leave_trunk(FencedBundle& bundle) {
  if (!is_held(bundle)) discard_packets(bundle);
}

void DownstreamSender::take_packets(FencedBundle& bundle, const std::function<void(ByteView)>& handle_packet) {
  if (bundle.queue == nullptr) return;
  BundleQueue& queue = *bundle.queue;
  unlink_queue(queue);
  while (!queue.empty()) {
    const BundleQueue::Packet packet = queue.take_packet();
    total_cost_ -= BundleQueue::get_cost(packet.size());
    handle_packet(packet);
  }
  delete_queue(queue);
}

void DownstreamSender::discard_packets(FencedBundle& bundle) {
  take_packets(bundle, [&](ByteView /*packet*/) { bundle.count_ownerless_packet(); });
}

BundleQueue& DownstreamSender::create_queue(FencedBundle& bundle) {
  ++queue_count_;
  bundle.queue = std::pmr::polymorphic_allocator<>(&memory_).new_object<BundleQueue>(bundle, &memory_);
  return *bundle.queue;
}

void DownstreamSender::delete_queue(BundleQueue& queue) {
  --queue_count_;
  queue.get_bundle().queue = nullptr;
  std::pmr::polymorphic_allocator<>(&memory_).delete_object(&queue);
}

void DownstreamSender::schedule_queue(BundleQueue& queue) {
  GatewayTrunk& trunk = *queue.get_bundle().trunk;
  queue.state = BundleQueue::State::scheduled;
  trunk.rotation.add_queue(queue);
  ++trunk.queue_count;
}

void DownstreamSender::unlink_queue(BundleQueue& queue) {
  queue.unlink();
  if (queue.state != BundleQueue::State::scheduled) return;
  GatewayTrunk& trunk = *queue.get_bundle().trunk;
  --trunk.queue_count;
  trunk.queued_cost -= queue.get_flow_cost();
}

}  // namespace stackbond
