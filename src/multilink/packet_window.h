#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "multilink/packet.h"

namespace stackbond {

// The packets that a receiver stores, by their numbers in [get_begin(), get_end()). The peer chooses the numbers, so no
// operation takes time for the missing ones.
class PacketWindow {
 public:
  explicit PacketWindow(uint64_t begin = 0) : begin_(begin), end_(begin) {}

  [[nodiscard]] uint64_t get_begin() const { return begin_; }
  [[nodiscard]] uint64_t get_end() const { return end_; }
  // Requires number >= get_begin(). Returns null if the packet is missing.
  [[nodiscard]] Packet* find_packet(uint64_t number) const {
    return number < end_ ? slots_[get_index(number)].get() : nullptr;
  }
  [[nodiscard]] bool is_front_complete() const {
    const Packet* const packet = find_packet(begin_);
    return packet != nullptr && packet->is_complete();
  }
  // Returns the lowest number of a stored packet from `number` on, or UINT64_MAX.
  [[nodiscard]] uint64_t find_next_number(uint64_t number) const;

  // Requires get_begin() <= number < get_begin() + max_window_packets. Replaces a packet with the same number.
  void store_packet(uint64_t number, PacketPtr packet);
  // Requires number >= get_begin(). Returns null if the packet is missing.
  PacketPtr take_packet(uint64_t number);
  PacketPtr pop_front() {
    PacketPtr packet = begin_ < end_ ? take_packet(begin_) : nullptr;
    end_ = std::max(end_, ++begin_);
    return packet;
  }
  // Raises get_begin() to `number`.
  void discard_below(uint64_t number);

  // Returns whether get_begin() has reached the value that get_end() had at the previous call.
  bool check_progress() { return begin_ >= std::exchange(checked_end_, end_); }
  // Frees the storage that a burst has left behind, if the window is empty.
  void trim();
  void prefetch_front() const {
    if (!slots_.empty()) prefetch_line(&slots_[get_index(begin_)]);
  }

 private:
  [[nodiscard]] size_t get_index(uint64_t number) const { return number & (slots_.size() - 1); }
  // Returns the first occupied slot from `index` on, or slots_.size().
  [[nodiscard]] size_t find_occupied_index(size_t index) const;
  void set_occupied(size_t index, bool is_occupied);
  void grow_slots(size_t min_count);

  // A ring whose size is 0 or a power of two.
  std::vector<PacketPtr> slots_;
  uint64_t begin_;
  uint64_t end_;
  // One bit for each occupied slot, and one for each nonzero word of those. Both are empty while the ring is small.
  std::vector<uint64_t> slot_bits_;
  std::vector<uint64_t> word_bits_;
  uint64_t checked_end_ = 0;
};

}  // namespace stackbond
