#include "gateway/forwarding/bundle_queue.h"

namespace stackbond {
namespace {

// Flows below their part are admitted until the bundle has this multiple of its share.
constexpr size_t max_share_multiple = 4;
constexpr Duration min_call_gap = 5ms;

}  // namespace

bool BundleQueue::add_flow_packet(const FlowIdentity& identity, ByteView packet, size_t share, TimePoint now) {
  if (flow_cost_ / max_share_multiple >= share) return false;
  const auto [entry, is_new] = flows_.try_emplace(identity.hash, identity.hash, flows_.get_allocator().resource());
  Flow& flow = entry->second;
  if (is_new) rotation_.add_queue(flow);
  flow.arrival_time = now;
  flow.has_bulk_packet = flow.has_bulk_packet || !is_call_packet(identity, packet);
  if (flow_cost_ >= share && flow.cost > share / 2 / (flow.has_bulk_packet ? flows_.size() : 1)) return false;
  flow.packets.emplace_back(packet.begin(), packet.end());
  flow.cost += get_cost(packet.size());
  flow_cost_ += get_cost(packet.size());
  ++packet_count_;
  return true;
}

void BundleQueue::hold_packets() {
  for (auto& [hash, flow] : flows_) {
    for (const Packet& packet : flow.packets) held_bytes_ += packet.size();
    held_packets_.splice(held_packets_.end(), flow.packets);
  }
  flows_.clear();
  flow_cost_ = 0;
  first_unreturned_ = held_packets_.begin();
}

void BundleQueue::add_held_packet(ByteView packet) {
  const auto position = held_packets_.emplace(held_packets_.end(), packet.begin(), packet.end());
  if (first_unreturned_ == held_packets_.end()) first_unreturned_ = position;
  held_bytes_ += packet.size();
  ++packet_count_;
}

void BundleQueue::add_returned_packet(ByteView packet) {
  held_packets_.emplace(first_unreturned_, packet.begin(), packet.end());
  held_bytes_ += packet.size();
  ++packet_count_;
}

BundleQueue::Packet BundleQueue::take_packet() {
  if (!held_packets_.empty()) {
    --packet_count_;
    if (first_unreturned_ == held_packets_.begin()) ++first_unreturned_;
    Packet packet = std::move(held_packets_.front());
    held_packets_.pop_front();
    held_bytes_ -= packet.size();
    return packet;
  }
  Flow& flow = *rotation_.select_queue([this](const Flow& idle_flow) { flows_.erase(uint64_t{idle_flow.hash}); });
  flow.deficit -= static_cast<int64_t>(get_cost(flow.packets.front().size()));
  return take_packet(flow);
}

std::optional<BundleQueue::Packet> BundleQueue::take_flow_packet(uint64_t flow_hash) {
  const auto entry = flows_.find(flow_hash);
  if (entry == flows_.end() || entry->second.empty()) return std::nullopt;
  return take_packet(entry->second);
}

bool BundleQueue::may_be_call(uint64_t flow_hash, TimePoint now) const {
  const auto entry = flows_.find(flow_hash);
  if (entry == flows_.end()) return true;
  const Flow& flow = entry->second;
  return !flow.has_bulk_packet && (flow.empty() || now - flow.arrival_time >= min_call_gap);
}

BundleQueue::Packet BundleQueue::take_packet(Flow& flow) {
  Packet packet = std::move(flow.packets.front());
  flow.packets.pop_front();
  const size_t cost = get_cost(packet.size());
  --packet_count_;
  flow.cost -= cost;
  flow_cost_ -= cost;
  return packet;
}

}  // namespace stackbond
