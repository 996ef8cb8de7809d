#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace stackbond {

// Decides how long the queued packets of a link wait for more, so that they share datagrams and a system call
// (journal/send_batching.md).
class BatchTimer {
 public:
  // 0 disables batching.
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }

  // A packet arrived that must not wait, which ends the batch.
  void add_urgent_packet() { batch_time_ = distant_past; }

  // A packet of a bulk flow arrived. `queued_bytes` is what the queue held before it.
  void add_bulk_packet(size_t queued_bytes, bool is_queue_empty, bool is_responsive, TimePoint now) {
    const Duration gap = std::min(now - std::exchange(last_arrival_time_, now), 2 * max_delay_);
    mean_gap_ += (gap - mean_gap_) / 4;
    // The wait lengthens the round trip, in which a responsive flow sends no more than its window.
    const Duration delay = is_responsive ? max_delay_ / 4 : max_delay_;
    // Waiting pays only if more will arrive in that time.
    if (mean_gap_ >= max_delay_ || queued_bytes >= max_batch_bytes) {
      batch_time_ = distant_past;
    } else if (is_queue_empty) {
      batch_time_ = now + delay;
    }
  }

  [[nodiscard]] TimePoint get_batch_time() const { return batch_time_; }

 private:
  static constexpr size_t max_batch_bytes = 16'000;

  Duration max_delay_{};
  // The moving average of the time between bulk packets.
  Duration mean_gap_{};
  TimePoint last_arrival_time_ = distant_past;
  TimePoint batch_time_ = distant_past;
};

}  // namespace stackbond
