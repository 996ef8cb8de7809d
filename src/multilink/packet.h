#pragma once

#include <array>
#include <memory>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/time.h"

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

// The header of a pool block. The bytes of the packet follow it.
struct Packet {
  PoolAccount* account = nullptr;
  // Sender: when the packet was queued.
  TimePoint enqueue_time;
  // Sender: valid if is_preloaded is set.
  uint64_t payload_id = 0;
  // At a receiver it is 0 until the last fragment has arrived.
  uint16_t size = 0;
  uint16_t capacity = 0;
  // Sender: the packet was given to a slow channel before it had a sequence number.
  bool is_preloaded = false;
  // Sender: FlowIdentity::is_timed.
  bool is_timed = false;
  FragmentSet fragments;

  [[nodiscard]] MutableByteView get_storage() { return {reinterpret_cast<uint8_t*>(this + 1), capacity}; }
  [[nodiscard]] MutableByteView get_bytes() { return get_storage().first(size); }
  [[nodiscard]] bool is_complete() const { return size > 0 && fragments.covers(size); }
};

struct PacketDeleter {
  void operator()(Packet* packet) const;
};

using PacketPtr = std::unique_ptr<Packet, PacketDeleter>;

}  // namespace stackbond
