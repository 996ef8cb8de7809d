#pragma once

#include <algorithm>
#include <utility>

#include "base/overload_controller.h"
#include "multilink/rate_limiter.h"
#include "multilink/share_follower.h"
#include "wire/trunk.h"

namespace stackbond {

// Turns an upstream FairShare into the rate limit that the owner tells one site, in place of a higher rate plan. The
// excess then waits in the site's flow queue, behind its calls. An idle site has the limit too, because it could
// otherwise send for a round trip without one. Each change costs a datagram, so only a site near its limit gets small
// ones.
class UpstreamThrottle {
 public:
  void count_packet(ByteView packet, TimePoint now) {
    ++packet_count_;
    call_detector_.add_packet(packet, now);
    size_count_ += size_count_ < max_size_count ? 1 : 0;
    mean_size_ += (static_cast<float>(packet.size()) - mean_size_) / size_count_;
    if (kbps_ == 0 || now < enforcement_time_) return;
    policer_.charge_packet(packet.size(), now);
    policer_.limit_debt(max_debt, now);
  }

  // `sent_count` is the term's total of downstream packets. Returns whether get_kbps() has changed.
  bool update_limit(uint32_t packet_rate, uint64_t sent_count, TimePoint now) {
    if (packet_rate == 0) return std::exchange(kbps_, 0) != 0;
    measure_downstream_rate(sent_count, now);
    const bool is_near_limit = packet_count_ >= min_packet_count && measure_kbps(now) >= kbps_ * min_share_fraction / 2;
    const auto kbps = static_cast<uint32_t>(
        std::clamp<double>((packet_rate * mean_size_ + down_packet_rate_ * acknowledgement_size) / 125.0,
                           call_detector_.has_call(now) ? min_call_share_kbps : min_share_kbps, INT32_MAX));
    const bool is_cut = kbps_ == 0 || kbps < kbps_ / 2;
    const bool is_different = std::max(kbps, kbps_) - std::min(kbps, kbps_) > (is_near_limit ? kbps_ / 8 : kbps_);
    if (!is_cut && (!is_different || now < change_time_ + min_change_interval)) return false;
    if (is_cut) enforcement_time_ = now + enforcement_delay;
    kbps_ = kbps;
    packet_rate_ = static_cast<uint32_t>(std::min(kbps * 125.0 / mean_size_, double{INT32_MAX}));
    policer_.set_rate(kbps + kbps / 8);
    change_time_ = now;
    return true;
  }

  // 0 means no limit.
  [[nodiscard]] uint32_t get_kbps() const { return kbps_; }
  // Returns the packets per second that a limit is meant for.
  [[nodiscard]] uint32_t get_packet_rate() const { return packet_rate_; }
  // Returns whether the site has ignored its limit. The owner then drops its datagrams, which it must repair.
  [[nodiscard]] bool is_exceeded(TimePoint now) const { return kbps_ != 0 && now < policer_.get_release_time(); }

  [[nodiscard]] bool has_call(TimePoint now) const { return call_detector_.has_call(now); }
  [[nodiscard]] bool has_call_packet(TimePoint time) const { return call_detector_.has_call_packet(time); }
  // Returns true once per trunk::call_notice_interval while the site has a call and follows its limit.
  bool take_call_notice(TimePoint now) {
    if (!call_detector_.has_call(now)) return false;
    if (is_exceeded(now)) notice_time_ = now;
    if (now < notice_time_ + trunk::call_notice_interval) return false;
    notice_time_ = now;
    return true;
  }

 private:
  // Returns the rate since the previous call.
  double measure_kbps(TimePoint now) {
    const double seconds = std::max(to_seconds(now - std::exchange(update_time_, now)), 1e-3);
    return std::exchange(packet_count_, 0) * static_cast<double>(mean_size_) / 125 / seconds;
  }

  void measure_downstream_rate(uint64_t sent_count, TimePoint now) {
    if (now < down_sample_time_ + min_change_interval) return;
    const uint64_t count = sent_count - std::min(std::exchange(sent_count_, sent_count), sent_count);
    const double seconds = to_seconds(now - std::exchange(down_sample_time_, now));
    down_packet_rate_ = kbps_ == 0 ? 0 : static_cast<float>(static_cast<double>(count) / seconds);
  }

  // The limit rises by this for each downstream packet. A download must not wait for its acknowledgements.
  static constexpr float acknowledgement_size = 32;
  static constexpr uint32_t min_packet_count = 6;
  static constexpr float max_size_count = 64;
  static constexpr Duration min_change_interval = 100ms;
  // What a site has sent before a cut arrives within this time, and a repair releases no more than this much at once.
  static constexpr Duration enforcement_delay = 2s;
  // Below the time after which a site reports a stall.
  static constexpr Duration max_debt = 200ms;

  // Since `update_time_`.
  uint32_t packet_count_ = 0;
  uint32_t kbps_ = 0;
  uint32_t packet_rate_ = 0;
  // The moving average of the latest `size_count_` packets. The first few alone would be chance.
  float mean_size_ = 500;
  float size_count_ = 16;
  CallDetector call_detector_;
  TimePoint notice_time_ = distant_past;
  // As of `down_sample_time_`.
  uint64_t sent_count_ = 0;
  float down_packet_rate_ = 0;
  TimePoint down_sample_time_ = distant_past;
  TimePoint update_time_ = distant_past;
  TimePoint change_time_ = distant_past;
  TimePoint enforcement_time_ = distant_past;
  RateLimiter policer_{enforcement_delay};
};

}  // namespace stackbond
