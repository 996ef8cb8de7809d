#pragma once

#include "base/time.h"
#include "multilink/ip_packet.h"

namespace stackbond {

// A marked call has the code point for Expedited Forwarding. A tunneled one waits behind the rest of its tunnel. Of
// several calls, the one that is listed last decides how the channels are used.
enum class CallKind : uint8_t { none, plain, marked, tunneled };

// What the sizes and the arrival times of a flow's packets say about the flow.
class FlowProfile {
 public:
  void add_packet(const FlowIdentity& identity, size_t size, TimePoint now);

  [[nodiscard]] TimePoint get_last_time() const { return last_time_; }
  // Returns whether the flow sends as rarely as a call or a game, and did so with its latest packet.
  [[nodiscard]] bool is_sparse() const { return is_last_gap_long_ && mean_gap_ >= min_sparse_gap; }
  // Returns whether the flow is marked as a call, or has the packets of one and no congestion control.
  [[nodiscard]] bool is_call() const {
    return is_expedited_ || (mean_gap_ >= min_sparse_gap && !has_large_packet_ && responsive_count_ == 0);
  }
  // Returns whether small packets of one size keep a steady interval among large ones, as in a VPN with a call inside.
  [[nodiscard]] bool is_tunnel_with_call() const { return has_large_packet_ && last_time_ < periodic_end_time_; }
  // Returns whether the latest packet is among the first of a flow with congestion control.
  [[nodiscard]] bool is_in_slow_start() const {
    return responsive_count_ > 0 && responsive_count_ < slow_start_packet_count;
  }
  // Returns whether the flow's packets may wait for a batch. A short transfer takes a fixed number of round trips.
  [[nodiscard]] bool is_bulk() const {
    const bool is_transfer = has_large_packet_ && packet_count_ > min_transfer_packet_count;
    return (is_transfer || mean_gap_ < min_sparse_gap) && !is_in_slow_start();
  }
  [[nodiscard]] bool is_responsive() const { return responsive_count_ > 0; }

 private:
  // Calls and games send at most one packet in this time.
  static constexpr Duration min_sparse_gap = 7ms;
  // High enough that a flow counts as dense only after a few dozen packets.
  static constexpr Duration initial_mean_gap = 100ms;
  static constexpr uint16_t slow_start_packet_count = 1000;
  static constexpr uint8_t min_transfer_packet_count = 8;

  void track_period(size_t size, TimePoint now);

  TimePoint last_time_ = distant_past;
  // The moving average of the time between packets.
  Duration mean_gap_ = initial_mean_gap;
  // The latest packet of the series that may be a call, the interval before it, and the size of the series' packets.
  TimePoint periodic_time_ = distant_past;
  Duration period_{};
  TimePoint periodic_end_time_ = distant_past;
  uint16_t periodic_size_ = 0;
  // Rises with each interval that equals the previous one, and falls with any other.
  uint8_t periodic_score_ = 0;
  // These two stop above their thresholds.
  uint8_t packet_count_ = 0;
  uint16_t responsive_count_ = 0;
  bool has_large_packet_ = false;
  bool is_last_gap_long_ = false;
  bool is_expedited_ = false;
};

}  // namespace stackbond
