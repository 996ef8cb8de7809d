#pragma once

#include <algorithm>
#include <vector>

#include "base/time.h"
#include "wire/frames.h"

namespace stackbond {

// Selects a worker's batch level from the number of its active bundles. A batch costs as much as three packets, and
// each active bundle causes one per batch delay whatever its rate. Unlike the busy time, that number does not fall when
// the level rises, so the level does not oscillate (journal/batch_level.md).
class BatchLevelMeter {
 public:
  // Makes the indexes below `count` valid.
  void reserve_indexes(size_t count) { event_counts_.resize(std::max(event_counts_.size(), count)); }
  // Call it for each packet and each datagram of the bundle at `index`.
  void count_event(size_t index) { event_counts_[index] += event_counts_[index] < min_event_count ? 1 : 0; }

  // Call it at least every few sample intervals. An overloaded worker gets the highest level.
  uint8_t update_level(bool is_overloaded, TimePoint now) {
    if (now >= sample_end_time_) {
      sample_end_time_ = now + sample_interval;
      const auto active_count = static_cast<size_t>(std::ranges::count(event_counts_, min_event_count));
      level_ = static_cast<uint8_t>(std::min<size_t>(active_count / bundles_per_level, max_batch_level));
      std::ranges::fill(event_counts_, 0);
    }
    return is_overloaded ? max_batch_level : level_;
  }

 private:
  static constexpr Duration sample_interval = 250ms;
  // An idle bundle has fewer in one sample.
  static constexpr uint8_t min_event_count = 8;
  // At the default batch delay, this many bundles take about a tenth of a CPU for their batches.
  static constexpr size_t bundles_per_level = 100;

  std::vector<uint8_t> event_counts_;
  TimePoint sample_end_time_ = distant_past;
  uint8_t level_ = 0;
};

}  // namespace stackbond
