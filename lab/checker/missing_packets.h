#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/ids.h"
#include "base/time.h"
#include "multilink/ring_buffer.h"

namespace stackbond::lab {

// An offered packet that has not been delivered.
struct MissingPacket {
  static constexpr uint32_t no_session = UINT32_MAX;
  static constexpr GatewayId unknown_gateway{UINT16_MAX};

  Duration offer_time{};
  uint32_t digest = 0;
  uint8_t flow = 0;
  // Only MissingPackets uses it.
  bool is_present = false;
  // Upstream only: set when the agent numbers the packet.
  uint32_t session_index = no_session;
  // Downstream only: those of PacketRouted.
  GatewayId gateway = unknown_gateway;
  bool has_arrived = false;
  SequenceNumber sequence = 0;
  // Upstream only: when a later packet reached the core, or an acknowledgement called this one undelivered.
  Duration skip_time = Duration::max();
};

// The missing packets of one site and direction, by PacketSummary::id. Most leave in nearly the order of their offers,
// so the latest are in a ring, which costs fewer cache misses than a hash table.
class MissingPackets {
 public:
  using Table = absl::flat_hash_map<uint32_t, MissingPacket>;

  void add_packet(uint32_t id, MissingPacket packet) {
    while (!recent_.empty() && (id != first_id_ + recent_.size() || recent_.size() > 4 * present_count_ + 64)) {
      evict_first_packet();
    }
    if (recent_.empty()) first_id_ = id;
    packet.is_present = true;
    recent_.push_back(packet);
    ++present_count_;
  }

  // The result is valid until the next change.
  MissingPacket* find_packet(uint32_t id) {
    if (is_recent(id)) return recent_[id - first_id_].is_present ? &recent_[id - first_id_] : nullptr;
    const auto entry = older_.find(id);
    return entry == older_.end() ? nullptr : &entry->second;
  }

  // Requires that the packet is missing.
  void remove_packet(uint32_t id) {
    if (!is_recent(id)) return static_cast<void>(older_.erase(id));
    recent_[id - first_id_].is_present = false;
    --present_count_;
    while (!recent_.empty() && !recent_.front().is_present) evict_first_packet();
  }

  const Table& list_packets() {
    while (!recent_.empty()) evict_first_packet();
    return older_;
  }

  // `id` may also be that of the next offer.
  void prefetch_packet(uint32_t id) const {
    is_recent(id) ? prefetch_memory(&recent_[id - first_id_], 2 * sizeof(MissingPacket)) : recent_.prefetch_ends(0, 1);
  }

 private:
  [[nodiscard]] bool is_recent(uint32_t id) const { return id - first_id_ < recent_.size(); }

  void evict_first_packet() {
    if (const MissingPacket packet = recent_.pop_front(); packet.is_present) {
      older_[first_id_] = packet;
      --present_count_;
    }
    ++first_id_;
  }

  RingBuffer<MissingPacket> recent_;
  uint32_t first_id_ = 0;
  uint32_t present_count_ = 0;
  Table older_;
};

}  // namespace stackbond::lab
