#pragma once

#include <algorithm>
#include <utility>

#include "base/overload_controller.h"

namespace stackbond {

// Turns an upstream FairShare into the rate limit that the owner tells one site, in place of a higher rate plan. The
// excess then waits in the site's flow queue, behind its calls. An idle site has the limit too, because it could
// otherwise send for a round trip without one. Each change costs a datagram, so only a site near its limit gets small
// ones.
class UpstreamThrottle {
 public:
  void count_packet(size_t size) {
    ++packet_count_;
    voice_share_ += ((size > min_voice_size && size <= max_voice_size ? 1.0F : 0.0F) - voice_share_) / 32;
    max_size_ = std::max(static_cast<float>(size), max_size_ * (1 - 1 / max_size_count));
    mean_size_ += (static_cast<float>(size) - mean_size_) / (size_count_ += size_count_ < max_size_count ? 1 : 0);
  }

  // Returns whether get_kbps() has changed.
  bool update_limit(uint32_t packet_rate, TimePoint now) {
    if (packet_rate == 0) return std::exchange(kbps_, 0) != 0;
    const bool is_near_limit = packet_count_ >= min_packet_count && measure_kbps(now) >= kbps_ / 2.0;
    const double call_kbps = std::max<double>(min_call_kbps, max_size_ * 8 / to_milliseconds(max_call_delay));
    const auto kbps = static_cast<uint32_t>(std::clamp<double>(
        packet_rate * mean_size_ / 125.0, voice_share_ >= min_voice_share ? call_kbps : min_kbps, INT32_MAX));
    const bool is_cut = kbps_ == 0 || kbps < kbps_ / 2;
    const bool is_different = std::max(kbps, kbps_) - std::min(kbps, kbps_) > (is_near_limit ? kbps_ / 16 : kbps_);
    if (!is_cut && (!is_different || now < change_time_ + min_change_interval)) return false;
    kbps_ = kbps;
    change_time_ = now;
    return true;
  }

  // 0 means no limit.
  [[nodiscard]] uint32_t get_kbps() const { return kbps_; }

 private:
  // Returns the rate since the previous call.
  double measure_kbps(TimePoint now) {
    const double seconds = std::max(to_seconds(now - std::exchange(update_time_, now)), 1e-3);
    return std::exchange(packet_count_, 0) * static_cast<double>(mean_size_) / 125 / seconds;
  }

  static constexpr uint32_t min_packet_count = 6;
  static constexpr float max_size_count = 64;
  // A large packet takes under 400 ms at this rate.
  static constexpr double min_kbps = 32;
  // A site has a call if packets of these sizes are this share of its packets. A call goes first, so a limit raises it.
  static constexpr size_t min_voice_size = 64;
  static constexpr size_t max_voice_size = 400;
  static constexpr float min_voice_share = 0.27F;
  // A call gets two thirds of it.
  static constexpr double min_call_kbps = 128;
  // A call waits at the site for as long as the previous packet takes at the limit.
  static constexpr Duration max_call_delay = 30ms;
  static constexpr Duration min_change_interval = 50ms;

  // Since `update_time_`.
  uint32_t packet_count_ = 0;
  uint32_t kbps_ = 0;
  // A moving average.
  float voice_share_ = 0;
  // The moving average of the latest `size_count_` packets.
  float mean_size_ = 500;
  float size_count_ = 0;
  // Falls as slowly.
  float max_size_ = 0;
  TimePoint update_time_ = distant_past;
  TimePoint change_time_ = distant_past;
};

}  // namespace stackbond
