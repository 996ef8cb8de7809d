#pragma once

#include <deque>
#include <vector>

#include "base/bytes.h"
#include "base/prefetch.h"
#include "base/timer_wheel.h"

namespace stackbond::lab {

// Holds datagrams, each with a Label, until their arrival times. Equal times keep their order. Buffers are reused.
template <typename Label>
class DelayQueue {
 public:
  // The timer carries all of it, so that only the bytes are cold when it is due.
  struct Entry {
    uint64_t append_index = 0;
    Label label;
    MutableByteView datagram;

    friend auto operator<=>(const Entry& left, const Entry& right) { return left.append_index <=> right.append_index; }
  };

  // The caller fills the result before its next call.
  MutableByteView append(TimePoint arrival_time, const Label& label, size_t size) {
    const MutableByteView datagram(allocate_buffer(count_blocks(size)), size);
    TimePoint queued_time = no_deadline;
    timers_.schedule({append_count_++, label, datagram}, arrival_time, queued_time);
    return datagram;
  }

  // Returns the earliest datagram that is due. Its bytes stay valid until release().
  std::optional<Entry> pop_due(TimePoint now) {
    const auto timer = timers_.pop_expired(now);
    return timer ? std::optional(timer->second) : std::nullopt;
  }

  void release(const Entry& entry) {
    free_buffers_[count_blocks(entry.datagram.size())].push_back(entry.datagram.data());
  }

  [[nodiscard]] TimePoint get_next_deadline() const { return timers_.get_next_deadline(); }

 private:
  struct alignas(cache_line_size) Block {
    std::array<uint8_t, 4 * cache_line_size> bytes;
  };

  static size_t count_blocks(size_t size) { return size / sizeof(Block) + 1; }

  uint8_t* allocate_buffer(size_t block_count) {
    if (block_count >= free_buffers_.size()) free_buffers_.resize(block_count + 1);
    std::vector<uint8_t*>& buffers = free_buffers_[block_count];
    if (buffers.empty()) return reinterpret_cast<uint8_t*>(buffers_.emplace_back(block_count).data());
    uint8_t* const buffer = buffers.back();
    buffers.pop_back();
    // A copy into a cold buffer would stall the stores behind it.
    if (!buffers.empty()) prefetch_memory(buffers.back(), block_count * sizeof(Block) - cache_line_size);
    return buffer;
  }

  std::deque<std::vector<Block>> buffers_;
  // Indexed by the number of blocks.
  std::vector<std::vector<uint8_t*>> free_buffers_;
  TimerWheel<Entry> timers_;
  uint64_t append_count_ = 0;
};

}  // namespace stackbond::lab
