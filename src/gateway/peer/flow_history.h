#pragma once

#include <algorithm>
#include <array>
#include <vector>

#include "base/prefetch.h"
#include "base/time.h"

namespace stackbond {

// When each downstream flow of a thread last had a packet pass. It has a fixed size and no keys: a flow writes two
// slots of one cache line, and reads the lower one. The result is too late only if other flows write both, which
// happens to 2% of 10,000 simultaneous flows, and is never too early.
class FlowHistory {
 public:
  // `flow_hash` is that of identify_flow().
  void record_time(uint64_t flow_hash, TimePoint time) {
    Line& line = lines_[flow_hash % line_count];
    for (const size_t index : get_slot_indexes(flow_hash)) line.times[index] = std::max(line.times[index], time);
  }

  void prefetch_flow(uint64_t flow_hash) const { prefetch_line(&lines_[flow_hash % line_count]); }

  // Returns an upper bound of the times that were recorded for `flow_hash`.
  [[nodiscard]] TimePoint get_time(uint64_t flow_hash) const {
    const Line& line = lines_[flow_hash % line_count];
    const auto [first_index, second_index] = get_slot_indexes(flow_hash);
    return std::min(line.times[first_index], line.times[second_index]);
  }

 private:
  static constexpr size_t line_count = size_t{1} << 15;

  struct alignas(64) Line {
    Line() { times.fill(distant_past); }

    std::array<TimePoint, 8> times;
  };

  static std::array<size_t, 2> get_slot_indexes(uint64_t flow_hash) {
    return {flow_hash >> 62, 4 + (flow_hash >> 60) % 4};
  }

  std::vector<Line> lines_{line_count};
};

}  // namespace stackbond
