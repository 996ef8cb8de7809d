#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/timing.h"

namespace stackbond {

// Decides which of the sites' datagrams a late worker drops unread. Sites whose answers are late search for service
// from new ports, at many times their usual rate, which would keep the worker late (journal/late_workers.md).
class BacklogShedder {
 public:
  // Beyond this delay a falling share of the searches is admitted.
  static constexpr Duration max_search_delay = 100ms;

  enum class Kind : uint8_t {
    // Data of a channel that has a slot.
    established,
    // A join request or a confirmation.
    handshake,
    // A stall report, or data from a new port, which costs three tunnel hops and a move of its channel.
    search,
  };

  bool try_admit_datagram(Kind kind, Duration queue_delay) {
    if (queue_delay <= max_search_delay) [[likely]]
      return true;
    unestablished_share_ += ((kind == Kind::established ? 0.0F : 1.0F) - unestablished_share_) / sample_count;
    if (queue_delay > (unestablished_share_ > max_unestablished_share ? max_searched_delay : max_delay)) return false;
    if (kind != Kind::search) return true;
    const double ratio = to_seconds(max_search_delay) / to_seconds(queue_delay);
    return static_cast<double>(mix_bits(++draw_count_)) * 0x1p-64 < std::max(ratio * ratio, min_search_share);
  }

 private:
  static constexpr double min_search_share = 1.0 / 8;
  // While the sites wait for a late owner, a drop only causes a repair. Once many of them search, the delay must fall
  // below that owner's shortest timeouts.
  static constexpr Duration max_delay = timing::resume_limit;
  static constexpr Duration max_searched_delay = 300ms;
  static constexpr float max_unestablished_share = 1.0F / 8;
  static constexpr float sample_count = 1024;

  // Of the latest late datagrams.
  float unestablished_share_ = 0;
  uint64_t draw_count_ = 0;
};

}  // namespace stackbond
