#include "gateway/bundle_queue.h"

#include "multilink/ip_packet.h"

namespace stackbond {
namespace {

// Flows below their part are admitted until the bundle has this multiple of its share.
constexpr size_t max_share_multiple = 4;

}  // namespace

bool BundleQueue::add_flow_packet(ByteView packet, size_t share) {
  if (flow_cost_ / max_share_multiple >= share) return false;
  const uint64_t hash = identify_flow(packet).hash;
  const auto [entry, is_new] = flows_.try_emplace(hash, hash, flows_.get_allocator().resource());
  Flow& flow = entry->second;
  if (is_new) rotation_.add_queue(flow);
  if (flow_cost_ >= share && flow.cost > share / flows_.size() / 2) return false;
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
  --packet_count_;
  if (!held_packets_.empty()) {
    if (first_unreturned_ == held_packets_.begin()) ++first_unreturned_;
    Packet packet = std::move(held_packets_.front());
    held_packets_.pop_front();
    held_bytes_ -= packet.size();
    return packet;
  }
  Flow& flow = *rotation_.select_queue([this](const Flow& idle_flow) { flows_.erase(uint64_t{idle_flow.hash}); });
  Packet packet = std::move(flow.packets.front());
  flow.packets.pop_front();
  const size_t cost = get_cost(packet.size());
  flow.deficit -= static_cast<int64_t>(cost);
  flow.cost -= cost;
  flow_cost_ -= cost;
  return packet;
}

}  // namespace stackbond
