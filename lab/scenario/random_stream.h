#pragma once

#include <cmath>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/random.h"
#include "base/time.h"

namespace stackbond::lab {

// Returns the seed of the independent stream `index` below `seed`.
constexpr uint64_t derive_seed(uint64_t seed, uint64_t index) { return mix_bits(mix_bits(seed) + mix_bits(~index)); }

// SplitMix64 with distributions that, unlike those of <random>, are the same in every standard library.
class RandomStream {
 public:
  explicit RandomStream(uint64_t seed) : state_(seed) {}

  uint64_t draw_uint64() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  // Returns a number in [0, 1).
  double draw_uniform() { return static_cast<double>(draw_uint64() >> 11) * 0x1p-53; }
  size_t draw_index(size_t count) { return draw_uint64() % count; }
  double draw_exponential(double mean) { return -mean * std::log(1 - draw_uniform()); }
  Duration draw_duration(Duration max) { return std::chrono::duration_cast<Duration>(max * draw_uniform()); }
  Duration draw_log_uniform(Duration min, Duration max) {
    return std::chrono::duration_cast<Duration>(min * std::pow(to_seconds(max) / to_seconds(min), draw_uniform()));
  }

  template <typename T>
  void shuffle(std::vector<T>& values) {
    for (size_t count = values.size(); count > 1; --count) std::swap(values[count - 1], values[draw_index(count)]);
  }

 private:
  uint64_t state_;
};

}  // namespace stackbond::lab
