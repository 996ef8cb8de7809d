#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace stackbond {

// Decides how long the queued packets of a link wait for more, so that they share datagrams and a system call
// (journal/send_batching.md). An owner with many active bundles raises the *batch level*, which lengthens the batches
// of both directions (journal/batch_level.md).
class BatchTimer {
 public:
  // The first two are packets of bulk flows, and `responsive` means TCP or QUIC. At level 0 the third ends the batch.
  enum class PacketKind : uint8_t { bulk, responsive, urgent };

  // 0 disables batching.
  void set_max_delay(Duration max_delay) { max_delay_ = max_delay; }
  // Each level adds `max_delay` once more.
  void set_level(uint8_t level) { level_ = level; }
  // Returns the level that applies, which is 0 beside a real-time flow.
  [[nodiscard]] uint8_t get_level(TimePoint now) const { return now < real_time_end_time_ ? 0 : level_; }

  // Call it before add_packet() for a packet of a real-time flow.
  void record_real_time_packet(TimePoint now) { real_time_end_time_ = now + real_time_memory; }

  // `queued_bytes` is what the queue held before the packet.
  void add_packet(PacketKind kind, size_t queued_bytes, bool is_queue_empty, TimePoint now) {
    const Duration delay = get_delay(kind, now);
    if (delay == Duration::zero()) {
      batch_time_ = distant_past;
      return;
    }
    const Duration max_gap = get_delay(PacketKind::bulk, now);
    const Duration gap = std::min(now - std::exchange(last_arrival_time_, now), 2 * max_gap);
    mean_gap_ += (gap - mean_gap_) / 4;
    // Waiting pays only if more will arrive in that time.
    const bool is_sparse = mean_gap_ >= max_gap || (kind == PacketKind::urgent && gap >= max_gap);
    if (is_sparse || queued_bytes >= std::min(1 + get_level(now), max_size_factor) * max_batch_bytes) {
      batch_time_ = distant_past;
    } else {
      batch_time_ = is_queue_empty ? now + delay : std::min(batch_time_, now + delay);
    }
  }

  // Returns the longest wait of a packet.
  [[nodiscard]] Duration get_delay(PacketKind kind, TimePoint now) const {
    if (kind == PacketKind::urgent) return get_added_delay(now) / 4;
    // The wait lengthens the round trip, in which a responsive flow sends no more than its window.
    return (max_delay_ + get_added_delay(now)) / (kind == PacketKind::responsive ? 4 : 1);
  }
  // Returns by how much the level lengthens a batch.
  [[nodiscard]] Duration get_added_delay(TimePoint now) const { return get_level(now) * max_delay_; }
  [[nodiscard]] TimePoint get_batch_time() const { return batch_time_; }

 private:
  static constexpr size_t max_batch_bytes = 16'000;
  static constexpr int max_size_factor = 3;
  static constexpr Duration real_time_memory = 1s;

  Duration max_delay_{};
  // The moving average of the time between bulk packets.
  Duration mean_gap_{};
  TimePoint last_arrival_time_ = distant_past;
  TimePoint batch_time_ = distant_past;
  TimePoint real_time_end_time_ = distant_past;
  uint8_t level_ = 0;
};

}  // namespace stackbond
