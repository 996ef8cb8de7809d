#pragma once

#include <cstdint>

#include "base/time.h"

namespace stackbond {

// Decides when the unmetered channels are full, so that the metered ones may carry data (journal/metered_channels.md).
// That takes seconds of load at their capacity, which a sender without a backlog also causes, and the segments of a
// video that fits them do not.
class SaturationMeter {
 public:
  struct Observation {
    // The data on all channels so far.
    uint64_t sent_bytes = 0;
    // The bytes per second of the unmetered channels that any sender reaches.
    double capacity = 0;
    // How long the unmetered channels need for the queue, and for that of a flow that may have no congestion control.
    Duration backlog_time{};
    Duration unresponsive_backlog_time{};
  };

  void update(const Observation& observation, TimePoint now);

  [[nodiscard]] bool is_full() const { return is_full_; }

 private:
  void end_burst(double capacity, TimePoint now);

  TimePoint sample_time_ = distant_past;
  uint64_t sample_start_bytes_ = 0;
  Duration min_backlog_time_{};
  // Rises with the time at the capacity, and falls much faster without load. A burst lasts until it is 0 again.
  Duration level_{};
  uint64_t burst_start_bytes_ = 0;
  // What the longest of the recent short bursts would have taken on the unmetered channels, and when the latest ended.
  Duration segment_time_{};
  TimePoint segment_end_time_ = distant_past;
  bool is_full_ = false;
};

}  // namespace stackbond
