#include "multilink/flow_profile.h"

#include <algorithm>
#include <utility>

namespace stackbond {
namespace {

// In bytes per second. A video call in high definition stays below it. A marked flow may exceed it.
constexpr float max_unmarked_rate = 625'000;
// The bytes of this time at the highest rate may arrive at once, as those of a key frame do.
constexpr Duration max_burst_time = 400ms;
// Voice and games send smaller packets.
constexpr size_t min_full_packet_size = 1260;
// A sample of the rate covers at least this time and this many packets.
constexpr Duration min_sample_duration = 120ms;
constexpr uint8_t min_sample_packet_count = 6;
constexpr uint8_t min_call_score = 12;
constexpr Duration speech_pause = 5s;

}  // namespace

void FlowProfile::add_packet(const FlowIdentity& identity, size_t size, float max_rate, TimePoint now) {
  const bool is_first = packet_count_ == 0;
  const ShortDuration gap = is_first ? 0us : std::min<Duration>(now - last_time_, 1s);
  last_time_ = now;
  // The first value lets a flow count as dense only after a few dozen packets.
  mean_gap_ = is_first ? ShortDuration(min_sample_duration) : mean_gap_ + (gap - mean_gap_) / 16;
  if (packet_count_ < slow_start_packet_count) ++packet_count_;
  is_light_ = mean_gap_ >= min_sparse_gap && size <= max_voice_packet_size;
  has_full_packet_ = has_full_packet_ || size >= min_full_packet_size;
  is_tcp_ = identity.is_tcp;
  // A packet of video can look like a handshake.
  is_responsive_ = is_responsive_ || identity.is_tcp || (identity.is_handshake && !is_established());
  // A SYN in a tunnel is as small as the smallest packets of voice, and a stream of video has no such pause.
  has_inner_handshake_ = (is_first || gap >= min_sample_duration) && !is_responsive_ && identity.is_timed &&
                         size < 2 * min_voice_packet_size;
  if (has_inner_handshake_) {
    may_be_tunnel_ = true;
    packet_count_ = 1;
  }
  if (is_responsive_ && !identity.is_expedited) {
    has_priority_ = false;
    steady_score_ = 0;
    return;
  }
  if (!identity.is_expedited) max_rate = std::min(max_rate, max_unmarked_rate);
  update_priority(size, gap, max_rate);
  if (has_priority_) measure_steadiness(size, gap, max_rate);
  if (!is_responsive_) track_period(size, gap);
}

void FlowProfile::update_priority(size_t size, ShortDuration gap, float max_rate) {
  const auto get_bytes = [&](Duration time) { return max_rate * 1e-6F * static_cast<float>(time.count()); };
  excess_bytes_ = std::max(excess_bytes_ - get_bytes(gap), 0.0F) + static_cast<float>(size);
  priority_age_ = std::min<Duration>(Duration(priority_age_) + gap, ShortDuration::max());
  if (excess_bytes_ > get_bytes(max_burst_time)) {
    excess_bytes_ = get_bytes(max_burst_time);
    remove_priority();
  }
  has_priority_ = priority_age_ >= 0us;
  if (priority_age_ > 30s) demotion_count_ = 0;
}

// A DNS query or answer has at most two packets.
uint32_t FlowProfile::get_presumed_rate() const {
  if (steady_score_ > 0 || packet_count_ <= 2 || !has_priority() || demotion_count_ > 0 ||
      priority_age_ > 3 * min_sample_duration)
    return 0;
  if (rate_ > 0) return rate_;
  return static_cast<uint32_t>(sample_bytes_ /
                               to_seconds(std::max<Duration>(sample_duration_, max_voice_interval / 2)));
}

void FlowProfile::handle_backlog() {
  priority_age_ = {};
  demotion_count_ = std::max<uint8_t>(demotion_count_, 1);
}

void FlowProfile::remove_priority() {
  // The wait doubles from 1 to 16 s, so that a transfer whose fair share is low seldom tries again.
  if (has_priority_ && demotion_count_ < 5) ++demotion_count_;
  has_priority_ = false;
  priority_age_ = -500ms * (1 << demotion_count_);
  sample_duration_ = {};
  rate_ = sample_bytes_ = sample_packet_count_ = steady_score_ = 0;
}

// A sender in slow start more than doubles its rate from one sample to the next.
void FlowProfile::measure_steadiness(size_t size, ShortDuration gap, float max_rate) {
  sample_duration_ += gap;
  if (sample_duration_ >= min_sample_duration && sample_packet_count_ == min_sample_packet_count) {
    const auto rate = static_cast<uint32_t>(sample_bytes_ / to_seconds(sample_duration_));
    const bool is_steady = rate < 2 * uint64_t{rate_} && rate > rate_ / 2 &&
                           sample_duration_ < min_sample_packet_count * min_sample_duration;
    if (!is_steady && rate_ > 0 && demotion_count_ > 0 && priority_age_ < 1s) return remove_priority();
    // Two samples in a row above `max_rate` are no key frame.
    if (static_cast<float>(std::min(rate, rate_)) > max_rate) return remove_priority();
    steady_score_ = std::clamp<int>(steady_score_ + (is_steady ? 1 : -1), 0, max_steady_score);
    rate_ = steady_score_ == 0 ? rate : rate_ - rate_ / 4 + rate / 4;
    sample_duration_ = {};
    sample_bytes_ = sample_packet_count_ = 0;
  }
  sample_bytes_ += static_cast<uint32_t>(size);
  if (sample_packet_count_ < min_sample_packet_count) ++sample_packet_count_;
}

// Follows one size for as long as its packets are periodic, and otherwise tries the size of the next packet.
void FlowProfile::track_period(size_t size, ShortDuration gap) {
  periodic_age_ = std::min<Duration>(periodic_age_ + gap, 1s);
  call_memory_ -= std::min(call_memory_, gap);
  if (size < min_voice_packet_size || size > max_voice_packet_size) return;
  const bool is_same_size = 4 * size > 3 * size_t{periodic_size_} && 3 * size < 4 * size_t{periodic_size_};
  if (!is_same_size) {
    // A packet of another size follows sooner than the next one of a call.
    if (periodic_age_ <= max_voice_interval && (periodic_score_ > 0 || period_ >= min_sparse_gap)) return;
    periodic_size_ = static_cast<uint16_t>(size);
    periodic_score_ = 0;
    periodic_age_ = {};
    // Lets the new size keep its turn until its next packet is overdue.
    period_ = max_voice_interval;
    return;
  }
  const ShortDuration interval = std::exchange(periodic_age_, {});
  const bool is_steady = interval >= min_sparse_gap && interval <= max_voice_interval &&
                         std::chrono::abs(interval - period_) <= period_ / 2;
  period_ += (interval - period_) / (periodic_score_ == 0 ? 1 : 8);
  periodic_score_ = is_steady ? std::min<uint8_t>(periodic_score_ + 1, 2 * min_call_score)
                              : periodic_score_ - std::min<uint8_t>(periodic_score_, 3);
  if (periodic_score_ >= min_call_score) call_memory_ = speech_pause;
}

}  // namespace stackbond
