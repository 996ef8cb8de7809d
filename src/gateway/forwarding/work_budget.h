#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace stackbond {

// Gives each direction the same part of a gateway thread's iteration. A thread that is short of CPU time takes fewer
// packets per iteration, so that its leases, probes and credits stay on time.
class WorkBudget {
 public:
  // A write to the core takes about as long as this many downstream packets.
  static constexpr size_t upstream_packet_cost = 4;

  void count_downstream_packets(size_t count) { spent_cost_ += count; }
  void count_upstream_packet() { spent_cost_ += upstream_packet_cost; }

  // `busy_time` is that of the iteration whose packets were counted since the previous call.
  void finish_iteration(Duration busy_time) {
    const size_t spent_cost = std::exchange(spent_cost_, 0);
    if (busy_time <= max_duration) {
      direction_cost_ = std::min(direction_cost_ + direction_cost_ / 16, max_direction_cost);
    } else if (spent_cost >= min_direction_cost) {
      const auto fitting_cost =
          static_cast<size_t>(static_cast<double>(spent_cost) * to_seconds(max_duration) / to_seconds(busy_time) / 2);
      direction_cost_ = std::clamp(fitting_cost, min_direction_cost, direction_cost_);
    }
  }

  [[nodiscard]] size_t get_downstream_count() const { return direction_cost_; }
  [[nodiscard]] size_t get_upstream_count() const { return direction_cost_ / upstream_packet_cost; }

 private:
  static constexpr Duration max_duration = 12ms;
  // An iteration reads a limited amount from each stream, and credits once. More packets from the core would starve the
  // packets that a previous holder forwards, and fill the trunks' windows.
  static constexpr size_t max_direction_cost = 2048;
  static constexpr size_t min_direction_cost = max_direction_cost / 4;

  size_t direction_cost_ = max_direction_cost;
  size_t spent_cost_ = 0;
};

}  // namespace stackbond
