#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/timer_queue.h"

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
    Slot& slot = slots_[index];
    slot.label = label;
    slot.size = size;
    if (slot.buffer.size() < size) slot.buffer.resize(size);
    TimePoint queued_time = no_deadline;
    timers_.schedule({append_count_++, index}, arrival_time, queued_time);
    return MutableByteView(slot.buffer).first(size);
  }

  // Calls `handle_arrival(Label, ByteView)` for each datagram that is due, and `prefetch_label(Label)` one datagram
  // earlier. The handler may append.
  template <typename Prefetcher, typename Handler>
  void deliver_due(TimePoint now, Prefetcher prefetch_label, Handler handle_arrival) {
    due_indexes_.clear();
    while (const auto entry = timers_.pop_expired(now)) {
      due_indexes_.push_back(entry->second.second);
      prefetch_object(slots_[due_indexes_.back()]);
    }
    for (size_t position = 0; position < due_indexes_.size(); ++position) {
      if (position + 1 < due_indexes_.size()) {
        const Slot& next = slots_[due_indexes_[position + 1]];
        prefetch_memory(next.buffer.data(), next.size);
        prefetch_label(next.label);
      }
      const uint32_t index = due_indexes_[position];
      const Label label = slots_[index].label;
      handle_arrival(label, ByteView(slots_[index].buffer).first(slots_[index].size));
      free_indexes_.push_back(index);
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct Slot {
    Label label;
    size_t size = 0;
    Bytes buffer;
  };

  std::vector<Slot> slots_;
  std::vector<uint32_t> free_indexes_;
  std::vector<uint32_t> due_indexes_;
  // The key is the position in the order of append() and the index of the slot.
  TimerQueue<std::pair<uint64_t, uint32_t>> timers_;
  uint64_t append_count_ = 0;
};

}  // namespace stackbond::lab
