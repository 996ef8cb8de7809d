#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace stackbond {

// The frames that carry the current value of some state. A lost one is repaired by sending the value again.
// StateTimers does not time `attachment` and `document`.
enum class StateItem : uint8_t { settings, report, acknowledgement, hints, payload_floor, attachment, document };

constexpr uint8_t get_item_bit(StateItem item) { return static_cast<uint8_t>(1U << static_cast<unsigned>(item)); }
constexpr bool contains_item(uint8_t items, StateItem item) { return (items & get_item_bit(item)) != 0; }

// Decides when changed state joins a datagram that is sent anyway, and when it needs a datagram of its own.
class StateTimers {
 public:
  void mark_changed(StateItem item, TimePoint now) {
    if ((changed_items_ & get_item_bit(item)) != 0) return;
    changed_items_ |= get_item_bit(item);
    change_times_[static_cast<size_t>(item)] = now;
  }

  // Makes `items` due at once.
  void mark_lost(uint8_t items) {
    changed_items_ |= items;
    for (size_t index = 0; index < item_count; ++index) {
      if ((items >> index & 1) != 0) change_times_[index] = distant_past;
    }
  }

  // Returns the items to add to a datagram, and considers them sent.
  uint8_t take_items(TimePoint now) {
    uint8_t items = 0;
    for (size_t index = 0; changed_items_ >> index != 0; ++index) {
      if (now >= change_times_[index] + delays[index].piggyback) items |= changed_items_ & (1U << index);
    }
    changed_items_ &= ~items;
    return items;
  }

  [[nodiscard]] TimePoint get_deadline() const {
    TimePoint deadline = no_deadline;
    for (size_t index = 0; changed_items_ >> index != 0; ++index) {
      if ((changed_items_ >> index & 1) != 0) deadline = std::min(deadline, change_times_[index] + delays[index].limit);
    }
    return deadline;
  }

 private:
  struct Delays {
    Duration piggyback;
    Duration limit;
  };
  static constexpr size_t item_count = 5;
  // By StateItem.
  static constexpr std::array<Delays, item_count> delays{
      {{0ms, 0ms}, {150ms, 500ms}, {0ms, 150ms}, {0ms, 1s}, {20ms, 200ms}}};

  std::array<TimePoint, item_count> change_times_{};
  uint8_t changed_items_ = 0;
};

}  // namespace stackbond
