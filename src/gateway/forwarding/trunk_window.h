#pragma once

#include <deque>

#include "base/stream_path_state.h"
#include "wire/trunk.h"

namespace stackbond {

// Limits the bytes that a gateway has sent on a trunk and the owner has not handled yet. They wait in kernel buffers,
// where a call cannot overtake a download. While the owner or TCP is the bottleneck, the limit is therefore what the
// owner handles in about `target_delay`. Otherwise it grows until it limits nothing, whatever delays the credits: the
// path's round trip, a retransmission, or the gateway's own iterations.
class TrunkWindow {
 public:
  // Beyond the fabric's round trip. It covers the batching delays of both ends.
  static constexpr Duration target_delay = 10ms;
  static constexpr size_t min_size = trunk::min_window_size;
  static constexpr size_t initial_size = size_t{1} << 20;
  static constexpr size_t max_size = size_t{16} << 20;

  // The byte counts are totals over the life of the trunk.
  [[nodiscard]] bool is_open(uint64_t written_bytes) const { return written_bytes - handled_bytes_ < size_; }
  // Calls may exceed the window by its size.
  [[nodiscard]] bool has_reserve(uint64_t written_bytes) const { return written_bytes - handled_bytes_ < 2 * size_; }
  // `is_limited` means that more packets wait for the window.
  void record_sent(uint64_t sent_bytes, bool is_limited, TimePoint now);
  // Returns whether the caller must call finish_round().
  [[nodiscard]] bool record_credit(const trunk::Credit& credit, TimePoint now);
  void finish_round(const StreamPathState& path, TimePoint now);

  // Returns when the oldest bytes were sent that the owner is not known to have, or no_deadline.
  [[nodiscard]] TimePoint get_unhandled_time() const {
    return transmissions_.empty() ? no_deadline : transmissions_.front().time;
  }
  // Follows a smaller window only within about a second, because a stall of the owner says little about its rate.
  [[nodiscard]] size_t get_recent_size() const { return recent_size_; }
  // Returns the part of that which the trunk carries in `target_delay`. The rest fills the path.
  [[nodiscard]] size_t get_target_delay_size() const {
    return recent_size_ * target_delay.count() / get_target().count();
  }

 private:
  struct Transmission {
    uint64_t end = 0;
    TimePoint time;
  };

  // The observations for one adjustment.
  struct Round {
    TimePoint start_time = no_deadline;
    uint64_t start_bytes = 0;
    // The age of the oldest unhandled byte at its lowest. A stall raises single samples, and only a queue all of them.
    Duration standing_delay = Duration::max();
    bool is_limited = false;
    bool is_owner_saturated = true;
  };

  [[nodiscard]] Duration get_target() const { return std::max(min_round_trip_, path_round_trip_) + target_delay; }

  size_t size_ = initial_size;
  size_t recent_size_ = initial_size;
  uint64_t handled_bytes_ = 0;
  uint64_t sent_bytes_ = 0;
  std::deque<Transmission> transmissions_;
  Duration min_round_trip_ = 1s;
  // As of the latest round. It follows a route that has become longer.
  Duration path_round_trip_{};
  Round round_;
  // The rounds in a row whose standing delay was above the target.
  int late_round_count_ = 0;
};

}  // namespace stackbond
