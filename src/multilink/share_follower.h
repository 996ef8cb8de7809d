#pragma once

#include "multilink/call_detector.h"

namespace stackbond {

// The lowest rates under a fair share. A large packet takes under 400 ms at the first. A call gets two thirds of the
// second, and at an agent of release 0.3.0 it waits for as long as the previous packet takes.
inline constexpr uint32_t min_share_kbps = 32;
inline constexpr uint32_t min_call_share_kbps = 192;

// How long upstream packets may wait for a fair share.
struct BacklogLimits {
  // Without a congestion signal.
  Duration target{};
  Duration max_delay{};
};

// Applies an upstream fair share at the site. A site that offers no more than the share keeps its packets while the
// share varies. One that offers more sends less than the share and keeps a short backlog, which leaves room for a
// higher share (journal/light_sites_under_overload.md).
class ShareFollower {
 public:
  // Both values state the same share, for the owner's estimate of the packet size. A `packet_rate` of 0 means none.
  void set_share(uint32_t kilobits_per_second, uint32_t packet_rate);
  [[nodiscard]] bool has_share() const { return share_packet_rate_ != 0; }
  // Call it for each offered packet.
  void count_packet(ByteView packet, TimePoint now);

  // These two require has_share().
  [[nodiscard]] uint32_t get_rate_limit_kbps() const;
  [[nodiscard]] BacklogLimits get_backlog_limits() const;

 private:
  // Returns the fraction of the share that the site may use.
  [[nodiscard]] double get_share_fraction() const;

  uint32_t share_kbps_ = 0;
  uint32_t share_packet_rate_ = 0;
  // Both are as of `packet_time_`. The first rises to the share at once and falls to it slowly, and the second is a
  // moving average.
  double recent_share_packet_rate_ = 0;
  double offered_packet_rate_ = 0;
  TimePoint packet_time_ = distant_past;
  CallDetector call_detector_;
};

}  // namespace stackbond
