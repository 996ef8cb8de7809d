#pragma once

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace stackbond::lab {

// Counts durations in buckets whose width is under 1% of their value. The maximum is exact.
class Histogram {
 public:
  void add(Duration value, uint64_t count = 1) {
    if (count == 0) return;
    value = std::max(value, Duration{});
    const auto ticks = static_cast<uint64_t>(value.count());
    const size_t shift = std::max<size_t>(std::bit_width(ticks), precision_bits + 1) - (precision_bits + 1);
    const size_t index = (shift << precision_bits) + (ticks >> shift);
    if (index >= counts_.size()) counts_.resize(index + 1);
    counts_[index] += count;
    total_count_ += count;
    max_ = std::max(max_, value);
  }

  Histogram& operator+=(const Histogram& other) {
    counts_.resize(std::max(counts_.size(), other.counts_.size()));
    for (size_t index = 0; index < other.counts_.size(); ++index) counts_[index] += other.counts_[index];
    total_count_ += other.total_count_;
    max_ = std::max(max_, other.max_);
    return *this;
  }

  // Returns the upper bound of the bucket that holds the nearest-rank percentile, or 0 without samples.
  [[nodiscard]] Duration get_percentile(double percent) const {
    const auto rank = static_cast<uint64_t>(std::ceil(static_cast<double>(total_count_) * percent / 100));
    uint64_t cumulative_count = 0;
    for (size_t index = 0; index < counts_.size(); ++index) {
      cumulative_count += counts_[index];
      if (cumulative_count >= rank) return get_upper_bound(index);
    }
    return max_;
  }

  // Returns the upper bound and the count of each bucket that has samples. Adding them gives an equal histogram.
  [[nodiscard]] std::vector<std::pair<Duration, uint64_t>> list_buckets() const {
    std::vector<std::pair<Duration, uint64_t>> buckets;
    for (size_t index = 0; index < counts_.size(); ++index) {
      if (counts_[index] > 0) buckets.emplace_back(get_upper_bound(index), counts_[index]);
    }
    return buckets;
  }

  [[nodiscard]] uint64_t get_count() const { return total_count_; }
  [[nodiscard]] Duration get_max() const { return max_; }

 private:
  static constexpr size_t precision_bits = 7;

  [[nodiscard]] Duration get_upper_bound(size_t index) const {
    const size_t shift = std::max<size_t>(index >> precision_bits, 1) - 1;
    return std::min(max_, Duration(((index - (shift << precision_bits) + 1) << shift) - 1));
  }

  std::vector<uint64_t> counts_;
  uint64_t total_count_ = 0;
  Duration max_{};
};

}  // namespace stackbond::lab
