#include "multilink/share_follower.h"

#include <algorithm>
#include <utility>

#include "base/overload_controller.h"

namespace stackbond {
namespace {

constexpr Duration offered_rate_mean_time = 400ms;
// The share dips for less than this while a thread drains a backlog.
constexpr Duration share_decay_time = 1s;
// At a low share, this many more packets in one mean time are chance.
constexpr double tolerated_packet_count = 4;
// Both backlogs end soon after the overload.
constexpr BacklogLimits light_site_backlog{.target = 400ms, .max_delay = 800ms};
constexpr BacklogLimits heavy_site_backlog{.max_delay = 200ms};

}  // namespace

void ShareFollower::set_share(uint32_t kilobits_per_second, uint32_t packet_rate) {
  share_kbps_ = kilobits_per_second;
  share_packet_rate_ = kilobits_per_second == 0 ? 0 : packet_rate;
  recent_share_packet_rate_ = has_share() ? std::max<double>(recent_share_packet_rate_, packet_rate) : 0;
}

void ShareFollower::count_packet(ByteView packet, TimePoint now) {
  const double gap_seconds = to_seconds(std::max(now - std::exchange(packet_time_, now), Duration::zero()));
  const auto get_weight = [&](Duration mean_time) { return std::min(gap_seconds / to_seconds(mean_time), 1.0); };
  offered_packet_rate_ +=
      1 / to_seconds(offered_rate_mean_time) - offered_packet_rate_ * get_weight(offered_rate_mean_time);
  if (!has_share()) return;
  recent_share_packet_rate_ += (share_packet_rate_ - recent_share_packet_rate_) * get_weight(share_decay_time);
  call_detector_.add_packet(packet, now);
}

double ShareFollower::get_share_fraction() const {
  return get_admitted_share_fraction(offered_packet_rate_ - tolerated_packet_count / to_seconds(offered_rate_mean_time),
                                     recent_share_packet_rate_);
}

uint32_t ShareFollower::get_rate_limit_kbps() const {
  const uint32_t min_kbps = call_detector_.has_call(packet_time_) ? min_call_share_kbps : min_share_kbps;
  return std::min(std::max(static_cast<uint32_t>(get_share_fraction() * share_kbps_), min_kbps), share_kbps_);
}

BacklogLimits ShareFollower::get_backlog_limits() const {
  return get_share_fraction() > min_share_fraction ? light_site_backlog : heavy_site_backlog;
}

}  // namespace stackbond
