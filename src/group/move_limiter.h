#pragma once

#include <deque>
#include <map>

#include "base/ids.h"
#include "base/timing.h"

namespace stackbond {

// Limits how often one coordinator moves stalled bundles, so that a cause that no move cures cannot feed on them.
class MoveLimiter {
 public:
  // A bundle's window starts with its first move.
  static constexpr Duration window_duration = 10 * timing::stall_timeout;
  static constexpr int max_moves_per_bundle = 3;

  // Returns whether the bundle may leave the owner of `epoch`, and then counts that move once. At most
  // `max_bundle_count` bundles have a window at a time.
  bool try_admit_move(BundleId bundle_id, Epoch epoch, size_t max_bundle_count, TimePoint now) {
    for (; !window_ends_.empty() && window_ends_.front().first <= now; window_ends_.pop_front())
      windows_.erase(window_ends_.front().second);
    if (!windows_.contains(bundle_id)) {
      if (windows_.size() >= max_bundle_count) return false;
      window_ends_.emplace_back(now + window_duration, bundle_id);
    }
    Window& window = windows_[bundle_id];
    if (window.latest_epoch == epoch) return true;
    if (window.move_count == max_moves_per_bundle) return false;
    window = {epoch, window.move_count + 1};
    return true;
  }

 private:
  struct Window {
    Epoch latest_epoch{};
    int move_count = 0;
  };

  std::map<BundleId, Window> windows_;
  std::deque<std::pair<TimePoint, BundleId>> window_ends_;
};

}  // namespace stackbond
