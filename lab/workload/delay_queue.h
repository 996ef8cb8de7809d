#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/timer_wheel.h"

namespace stackbond::lab {

// Holds datagrams, each with a Label, until their arrival times. Equal times keep their order. Buffers are reused.
template <typename Label>
class DelayQueue {
 public:
  // The caller fills the result before its next call.
  MutableByteView append(TimePoint arrival_time, const Label& label, size_t size) {
    if (free_indexes_.empty()) {
      free_indexes_.push_back(static_cast<uint32_t>(slots_.size()));
      slots_.emplace_back();
    }
    const uint32_t index = free_indexes_.back();
    free_indexes_.pop_back();
    if (!free_indexes_.empty()) prefetch_object(slots_[free_indexes_.back()]);
    Slot& slot = slots_[index];
    slot.label = label;
    slot.size = size;
    if (slot.buffer.size() < size) slot.buffer.resize(size);
    TimePoint queued_time = no_deadline;
    timers_.schedule({append_count_++, index}, arrival_time, queued_time);
    return MutableByteView(slot.buffer).first(size);
  }

  // Returns the handle of the earliest datagram that is due. The datagram stays valid until release().
  std::optional<uint32_t> pop_due(TimePoint now) {
    const auto entry = timers_.pop_expired(now);
    if (!entry) return std::nullopt;
    prefetch_object(slots_[entry->second.second]);
    return entry->second.second;
  }

  [[nodiscard]] Label get_label(uint32_t handle) const { return slots_[handle].label; }
  [[nodiscard]] ByteView get_datagram(uint32_t handle) const {
    return ByteView(slots_[handle].buffer).first(slots_[handle].size);
  }
  void release(uint32_t handle) { free_indexes_.push_back(handle); }

  [[nodiscard]] TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Slot {
    Label label;
    size_t size = 0;
    Bytes buffer;
  };

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_indexes_;
  // The key is the position in the order of append() and the index of the slot.
  TimerWheel<std::pair<uint64_t, uint32_t>> timers_;
  uint64_t append_count_ = 0;
};

}  // namespace stackbond::lab
