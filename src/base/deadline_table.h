#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace stackbond {

// One deadline for each of some thousand dense indexes. Setting one costs three stores, so it suits deadlines that
// move far more often than they expire. A search visits only the blocks of indexes that may have an expired one.
class DeadlineTable {
 public:
  // Makes the indexes below `count` valid. A new one has no deadline.
  void reserve_indexes(size_t count) {
    block_bounds_.resize(std::max(block_bounds_.size(), (count + block_size - 1) / block_size), no_deadline);
    deadlines_.resize(block_bounds_.size() * block_size, no_deadline);
  }

  void set_deadline(size_t index, TimePoint deadline) {
    deadlines_[index] = deadline;
    block_bounds_[index / block_size] = std::min(block_bounds_[index / block_size], deadline);
    bound_ = std::min(bound_, deadline);
  }

  void lower_deadline(size_t index, TimePoint deadline) { set_deadline(index, std::min(deadlines_[index], deadline)); }

  void prefetch_deadline(size_t index) const { prefetch_line(&deadlines_[index]); }

  // Clears each deadline that has expired and calls handle_index(index), which must not change the table.
  template <typename Handler>
  void remove_expired(TimePoint now, Handler handle_index) {
    if (now < bound_) return;
    bound_ = no_deadline;
    for (size_t block = 0; block < block_bounds_.size(); ++block) {
      if (block_bounds_[block] <= now) block_bounds_[block] = search_block(block, now, handle_index);
      bound_ = std::min(bound_, block_bounds_[block]);
    }
  }

  // No deadline precedes the result. It is after the time of the latest search, unless an earlier one was set since.
  [[nodiscard]] TimePoint get_lower_bound() const { return bound_; }

 private:
  static constexpr size_t block_size = 16;

  // Returns the earliest remaining deadline.
  template <typename Handler>
  TimePoint search_block(size_t block, TimePoint now, Handler& handle_index) {
    TimePoint bound = no_deadline;
    for (size_t index = block * block_size; index < (block + 1) * block_size; ++index) {
      if (deadlines_[index] <= now) {
        deadlines_[index] = no_deadline;
        handle_index(index);
      }
      bound = std::min(bound, deadlines_[index]);
    }
    return bound;
  }

  std::vector<TimePoint> deadlines_;
  std::vector<TimePoint> block_bounds_;
  TimePoint bound_ = no_deadline;
};

}  // namespace stackbond
