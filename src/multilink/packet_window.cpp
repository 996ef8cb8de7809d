#include "multilink/packet_window.h"

#include <bit>

namespace stackbond {
namespace {

constexpr size_t bits_per_word = 64;
constexpr size_t small_ring_size = 4;

void assign_bit(std::vector<uint64_t>& words, size_t index, bool is_set) {
  const uint64_t bit = uint64_t{1} << index % bits_per_word;
  uint64_t& word = words[index / bits_per_word];
  word = is_set ? word | bit : word & ~bit;
}

// Returns the index of the first set bit from `index` on, or SIZE_MAX.
size_t find_set_bit(const std::vector<uint64_t>& words, size_t index) {
  for (; index / bits_per_word < words.size(); index += bits_per_word - index % bits_per_word) {
    if (const uint64_t bits = words[index / bits_per_word] >> index % bits_per_word; bits != 0)
      return index + std::countr_zero(bits);
  }
  return SIZE_MAX;
}

}  // namespace

uint64_t PacketWindow::find_next_number(uint64_t number) const {
  // The second iteration searches the part behind the ring's wrap.
  for (number = std::max(number, begin_); number < end_;) {
    const size_t index = get_index(number);
    if (slots_[index]) return number;
    number += find_occupied_index(index) - index;
  }
  return UINT64_MAX;
}

size_t PacketWindow::find_occupied_index(size_t index) const {
  if (slot_bits_.empty()) {
    while (index < slots_.size() && !slots_[index]) ++index;
    return index;
  }
  if (slot_bits_[index / bits_per_word] >> index % bits_per_word != 0) return find_set_bit(slot_bits_, index);
  const size_t word_index = find_set_bit(word_bits_, index / bits_per_word + 1);
  return word_index == SIZE_MAX ? slots_.size() : find_set_bit(slot_bits_, word_index * bits_per_word);
}

void PacketWindow::set_occupied(size_t index, bool is_occupied) {
  if (slot_bits_.empty()) return;
  assign_bit(slot_bits_, index, is_occupied);
  assign_bit(word_bits_, index / bits_per_word, slot_bits_[index / bits_per_word] != 0);
}

void PacketWindow::store_packet(uint64_t number, PacketPtr packet) {
  if (number - begin_ >= slots_.size()) grow_slots(number - begin_ + 1);
  end_ = std::max(end_, number + 1);
  slots_[get_index(number)] = std::move(packet);
  set_occupied(get_index(number), true);
}

PacketPtr PacketWindow::take_packet(uint64_t number) {
  if (number >= end_) return nullptr;
  set_occupied(get_index(number), false);
  return std::move(slots_[get_index(number)]);
}

void PacketWindow::discard_below(uint64_t number) {
  for (uint64_t next = find_next_number(begin_); next < number; next = find_next_number(next + 1)) take_packet(next);
  begin_ = std::max(begin_, number);
  end_ = std::max(end_, number);
}

void PacketWindow::trim() {
  if (begin_ == end_ && slots_.size() > small_ring_size) *this = PacketWindow(begin_);
}

[[gnu::noinline]] void PacketWindow::grow_slots(size_t min_count) {
  const size_t count = std::max(std::bit_ceil(min_count), small_ring_size);
  std::vector<PacketPtr> previous = std::exchange(slots_, std::vector<PacketPtr>(count));
  if (count > small_ring_size) {
    slot_bits_.assign((count + bits_per_word - 1) / bits_per_word, 0);
    word_bits_.assign((slot_bits_.size() + bits_per_word - 1) / bits_per_word, 0);
  }
  for (uint64_t number = begin_; number < end_; ++number) {
    const size_t index = get_index(number);
    slots_[index] = std::move(previous[number & (previous.size() - 1)]);
    set_occupied(index, slots_[index] != nullptr);
  }
}

}  // namespace stackbond
