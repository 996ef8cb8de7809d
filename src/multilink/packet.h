#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"
#include "multilink/payload_arena.h"

namespace stackbond {

class PoolAccount;

// A receiver stores no sequence number or payload identifier that is this far above the lowest one that it expects.
inline constexpr uint64_t max_window_packets = 1 << 16;

// The byte ranges of a packet that have arrived.
class FragmentSet {
 public:
  // Adds [begin, end). Returns false and changes nothing if the set would have too many disjoint ranges.
  bool insert(uint16_t begin, uint16_t end);
  // Returns whether the set includes [0, size).
  [[nodiscard]] bool covers(uint16_t size) const {
    return count_ > 0 && ranges_[0].begin == 0 && ranges_[0].end >= size;
  }

 private:
  struct Range {
    uint16_t begin;
    uint16_t end;
  };
  static constexpr size_t max_range_count = 4;

  std::array<Range, max_range_count> ranges_{};
  uint8_t count_ = 0;
};

// A packet that a receiver stores. It is the header of a pool block, and the bytes of the packet follow it.
struct Packet {
  PoolAccount* account = nullptr;
  // It is 0 until the last fragment has arrived.
  uint16_t size = 0;
  uint16_t capacity = 0;
  FragmentSet fragments;

  [[nodiscard]] MutableByteView get_storage() { return {reinterpret_cast<uint8_t*>(this + 1), capacity}; }
  [[nodiscard]] MutableByteView get_bytes() { return get_storage().first(size); }
  [[nodiscard]] bool is_complete() const { return size > 0 && fragments.covers(size); }
};

struct PacketDeleter {
  void operator()(Packet* packet) const;
};

using PacketPtr = std::unique_ptr<Packet, PacketDeleter>;

// A packet that a sender stores. Queues hold descriptors by value, so only sending loads the packet's memory. Whoever
// holds the last copy passes it to PoolAccount::release_packet().
struct PacketDescriptor {
  uint8_t* data = nullptr;
  uint16_t size = 0;
  // It is `none` if `data` is a pool block.
  PayloadArena::ChunkId chunk_id = PayloadArena::ChunkId::none;
  // The low bits of its identifier in the PayloadTable, if it has one.
  uint16_t payload_id = 0;

  [[nodiscard]] MutableByteView get_bytes() const { return {data, size}; }
  explicit operator bool() const { return data != nullptr; }
};

// A packet that has no sequence number yet.
struct QueuedPacket : PacketDescriptor {
  uint16_t flow_index = 0;
  // It was given to a slow channel.
  bool is_preloaded = false;
  // It belongs to a transfer whose sender measures the round trip by it.
  bool is_timed = false;
  // The value of FlowProfile::is_established().
  bool may_be_duplicated = false;
  TimePoint enqueue_time;
};

}  // namespace stackbond
