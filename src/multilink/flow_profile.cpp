#include "multilink/flow_profile.h"

#include <algorithm>
#include <utility>

namespace stackbond {
namespace {

// Calls and games send smaller packets.
constexpr size_t min_transfer_packet_size = 1260;
// Voice codecs send a packet of this size at least this often, including the headers of a tunnel.
constexpr size_t min_voice_packet_size = 100;
constexpr size_t max_voice_packet_size = 500;
constexpr Duration max_voice_interval = 70ms;
constexpr uint8_t min_call_score = 12;
// Covers a pause in speech.
constexpr Duration call_memory = 5s;

}  // namespace

void FlowProfile::add_packet(const FlowIdentity& identity, size_t size, TimePoint now) {
  const Duration gap = std::min(now - std::exchange(last_time_, now), initial_mean_gap);
  mean_gap_ += (gap - mean_gap_) / 16;
  is_last_gap_long_ = gap >= min_sparse_gap;
  is_expedited_ = identity.is_expedited;
  has_large_packet_ = has_large_packet_ || size >= min_transfer_packet_size;
  if (packet_count_ <= min_transfer_packet_count) ++packet_count_;
  if (identity.is_responsive) {
    if (responsive_count_ < slow_start_packet_count) ++responsive_count_;
  } else if (size >= min_voice_packet_size && size <= max_voice_packet_size) {
    track_period(size, now);
  }
}

// Follows one size for as long as its packets are periodic, and otherwise tries the size of the next packet.
void FlowProfile::track_period(size_t size, TimePoint now) {
  const bool is_same_size = 4 * size > 3 * size_t{periodic_size_} && 3 * size < 4 * size_t{periodic_size_};
  if (!is_same_size) {
    // A packet of another size follows sooner than the next one of a call.
    if (now - periodic_time_ <= max_voice_interval && (periodic_score_ > 0 || period_ >= min_sparse_gap)) return;
    periodic_size_ = static_cast<uint16_t>(size);
    periodic_score_ = 0;
    periodic_time_ = now;
    // Lets the new size keep its turn until its next packet is overdue.
    period_ = max_voice_interval;
    return;
  }
  const Duration interval = now - std::exchange(periodic_time_, now);
  const bool is_steady = interval >= min_sparse_gap && interval <= max_voice_interval &&
                         std::chrono::abs(interval - period_) <= period_ / 4;
  period_ = interval;
  periodic_score_ = is_steady ? std::min<uint8_t>(periodic_score_ + 1, 2 * min_call_score)
                              : periodic_score_ - std::min<uint8_t>(periodic_score_, 2);
  if (periodic_score_ >= min_call_score) periodic_end_time_ = now + call_memory;
}

}  // namespace stackbond
