#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/prefetch.h"

namespace stackbond {

// A double-ended queue that allocates nothing while it is unused and nothing in steady state.
template <typename T>
class RingBuffer {
 public:
  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }

  T& operator[](size_t index) { return elements_[(head_ + index) & (capacity_ - 1)]; }
  const T& operator[](size_t index) const { return elements_[(head_ + index) & (capacity_ - 1)]; }
  T& front() { return (*this)[0]; }
  [[nodiscard]] const T& front() const { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }

  // Starts to load up to `front_count` elements from the front, and the storage of `push_count` calls of push_back().
  void prefetch_ends(size_t front_count, size_t push_count = 1) const {
    constexpr size_t step = std::max<size_t>(cache_line_size / sizeof(T), 1);
    if (capacity_ == 0) return;
    for (size_t index = 0; index < std::min(front_count, size()); index += step) prefetch_line(&(*this)[index]);
    for (size_t index = 0; index < push_count; index += step) prefetch_line(&(*this)[size_ + index]);
  }

  void push_back(T value) { append_element() = std::move(value); }

  // Returns the new element, whose value is unspecified. Filling it in place is faster than a copy of a value that was
  // just built field by field, which waits until those stores have completed.
  T& append_element() {
    if (size_ == capacity_) grow();
    return (*this)[size_++];
  }

  T pop_front() {
    T value = std::move(front());
    head_ = (head_ + 1) & (capacity_ - 1);
    --size_;
    return value;
  }

  // Removes `count` elements from the front. An empty buffer starts at the same storage each time.
  void discard_front(size_t count) requires std::is_trivially_destructible_v<T> {
    size_ -= static_cast<uint32_t>(count);
    head_ = size_ == 0 ? 0 : (head_ + count) & (capacity_ - 1);
  }

  T pop_back() { return std::move((*this)[--size_]); }

  // Removes all elements and frees the storage.
  void clear() { *this = RingBuffer(); }

  // Frees the storage that a burst has left behind, if the buffer is empty.
  void trim() {
    if (empty() && capacity_ > initial_capacity) clear();
  }

 private:
  static constexpr uint32_t initial_capacity = 4;

  [[gnu::noinline]] void grow() {
    const uint32_t capacity = capacity_ == 0 ? initial_capacity : 2 * capacity_;
    auto elements = std::make_unique<T[]>(capacity);  // NOLINT(*-avoid-c-arrays)
    for (uint32_t index = 0; index < size_; ++index) elements[index] = std::move((*this)[index]);
    elements_ = std::move(elements);
    capacity_ = capacity;
    head_ = 0;
  }

  std::unique_ptr<T[]> elements_;  // NOLINT(*-avoid-c-arrays)
  uint32_t capacity_ = 0;
  uint32_t head_ = 0;
  uint32_t size_ = 0;
};

}  // namespace stackbond
