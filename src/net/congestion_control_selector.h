#pragma once

#include <cstdint>
#include <utility>

#include "base/time.h"

namespace stackbond {

// Chooses the congestion control of one TCP connection between hosts (journal/distant_trunks.md). CUBIC costs the least
// and recovers fastest on a short path, but carries about 15 Mbit/s at 30 ms and 0.1% loss. BBR ignores such loss.
class CongestionControlSelector {
 public:
  static constexpr Duration sample_interval = 100ms;

  // From TCP_INFO.
  struct Sample {
    Duration round_trip{};
    // The kernel keeps it for net.ipv4.tcp_min_rtt_wlen, and a start of BBR begins with it.
    Duration min_round_trip{};
    uint32_t retransmission_count = 0;
  };

  enum class Action : uint8_t { none, start_bbr, start_cubic };

  [[nodiscard]] bool is_sample_due(TimePoint now) const { return now >= sample_time_ + sample_interval; }

  Action select_action(const Sample& sample, TimePoint now) {
    sample_time_ = now;
    if (std::exchange(retransmission_count_, sample.retransmission_count) != sample.retransmission_count) {
      lossy_sample_count_ = now - loss_time_ < max_loss_gap ? lossy_sample_count_ + 1 : 1;
      loss_time_ = now;
    }
    const bool needs_bbr = sample.min_round_trip >= min_distant_round_trip &&
                           lossy_sample_count_ >= min_lossy_sample_count && now - loss_time_ < max_loss_gap;
    if (!needs_bbr)
      return std::exchange(bbr_start_time_, no_deadline) == no_deadline ? Action::none : Action::start_cubic;
    // After the route has become much longer, only BBR's own measurement replaces the minimum.
    const bool is_restart_due =
        now - restart_interval >= bbr_start_time_ && sample.round_trip < 2 * sample.min_round_trip;
    if (bbr_start_time_ != no_deadline && !is_restart_due) return Action::none;
    bbr_start_time_ = now;
    return Action::start_bbr;
  }

 private:
  // Below it, CUBIC carries 500 Mbit/s at 0.1% loss.
  static constexpr Duration min_distant_round_trip = 1ms;
  // A change of the route causes one burst of retransmissions.
  static constexpr int min_lossy_sample_count = 3;
  static constexpr Duration max_loss_gap = 3s;
  // 10 s after its start, BBR would halt the stream for 200 ms to measure the round trip.
  static constexpr Duration restart_interval = 8s;

  TimePoint sample_time_ = distant_past;
  uint32_t retransmission_count_ = 0;
  // The latest samples with a retransmission.
  int lossy_sample_count_ = 0;
  TimePoint loss_time_ = distant_past;
  // no_deadline with CUBIC.
  TimePoint bbr_start_time_ = no_deadline;
};

}  // namespace stackbond
