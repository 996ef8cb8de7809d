#pragma once

#include <algorithm>
#include <utility>

#include "gateway/core_port.h"

namespace stackbond {

// Derives the kernel's limit on one bundle's downstream packets from its owner's checkpoints, so that a flood which the
// owner would drop costs neither the gateway nor the owner.
class FloodLimit {
 public:
  // The kernel's drops do not spare the bundle's calls, so it leaves a smaller flood to the owner's fair queue.
  static constexpr uint32_t min_packet_rate = CorePort::max_bundle_packet_rate / 10;

  FloodLimit() = default;

  void start_term(uint64_t handed_count, TimePoint now) { *this = FloodLimit(handed_count, 0, now); }

  // A shorter interval would measure single bursts. It is below the interval of an owner's periodic checkpoints.
  [[nodiscard]] bool is_update_due(TimePoint now) const { return now >= time_ + 400ms; }

  // The counts are those of the term, and `dropped_count` is that of the owner's queue. Returns packets per second.
  uint32_t update_limit(uint64_t handed_count, uint64_t dropped_count, TimePoint now) {
    constexpr double rate_multiple = 4;
    const FloodLimit previous = std::exchange(*this, FloodLimit(handed_count, dropped_count, now));
    const auto dropped = static_cast<double>(dropped_count - previous.dropped_count_);
    const double forwarded = static_cast<double>(handed_count) - static_cast<double>(previous.handed_count_) - dropped;
    // No sender with congestion control loses half of its packets.
    if (dropped <= std::max(forwarded, 0.0) || now <= previous.time_) return CorePort::max_bundle_packet_rate;
    return static_cast<uint32_t>(std::clamp<double>(rate_multiple * forwarded / to_seconds(now - previous.time_),
                                                    min_packet_rate, CorePort::max_bundle_packet_rate));
  }

 private:
  FloodLimit(uint64_t handed_count, uint64_t dropped_count, TimePoint time)
      : handed_count_(handed_count), dropped_count_(dropped_count), time_(time) {}

  uint64_t handed_count_ = 0;
  uint64_t dropped_count_ = 0;
  TimePoint time_;
};

}  // namespace stackbond
