#pragma once

#include <bitset>
#include <cstdint>

namespace stackbond {

// Accepts each datagram number once. Numbers more than `Size` below the highest one are rejected.
template <size_t Size>
class ReplayWindow {
 public:
  [[nodiscard]] bool is_new(uint64_t number) const {
    return number >= end_ || (end_ - number <= Size && !received_[number % Size]);
  }

  // Requires is_new(number). Call it only for an authentic datagram.
  void insert(uint64_t number) {
    if (number >= end_ && number - end_ >= Size) {
      received_.reset();
      end_ = number;
    }
    for (; end_ <= number; ++end_) received_[end_ % Size] = false;
    received_[number % Size] = true;
  }

  // Returns the highest inserted number plus one.
  [[nodiscard]] uint64_t get_end() const { return end_; }

 private:
  uint64_t end_ = 0;
  std::bitset<Size> received_;
};

}  // namespace stackbond
