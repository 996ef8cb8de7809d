#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "base/time.h"

namespace stackbond {

// What the flows without priority may send while only rationed channels work (journal/data_caps.md).
class TransferRation {
 public:
  // Nothing removes the limit, and 0 lets no packet pass. Returns whether the limit has changed.
  bool set_rate(std::optional<uint32_t> bytes_per_second) {
    return std::exchange(bytes_per_second_, bytes_per_second) != bytes_per_second;
  }

  [[nodiscard]] bool is_active() const { return bytes_per_second_.has_value(); }
  // The functions below require is_active(). A VPN stays below the first one's bytes per second only by chance. It
  // allows a video call while transfers have a share, and otherwise voice.
  [[nodiscard]] float get_max_real_time_rate() const { return *bytes_per_second_ > 0 ? 250'000 : 48'000; }

  // Returns a time after `now` unless a packet may pass. A held flow is checked again soon, because it may get
  // priority.
  [[nodiscard]] TimePoint get_release_time(TimePoint now) const {
    return *bytes_per_second_ == 0 ? now + max_hold_time : std::min(spent_until_, now + max_hold_time);
  }

  void charge_packet(size_t size, TimePoint now) {
    spent_until_ = std::max(spent_until_, now - burst_duration) +
                   Duration(uint64_t{size} * 1'000'000 / std::max(*bytes_per_second_, 1U));
    // The rate may rise before a debt of minutes is paid.
    spent_until_ = std::min(spent_until_, now + max_debt);
  }

 private:
  static constexpr Duration max_hold_time = 100ms;
  // Lets a small page load at once.
  static constexpr Duration burst_duration = 5s;
  static constexpr Duration max_debt = 60s;

  std::optional<uint32_t> bytes_per_second_;
  TimePoint spent_until_ = distant_past;
};

}  // namespace stackbond
