#include "gateway/forwarding/trunk_window.h"

#include <algorithm>

namespace stackbond {
namespace {

// A retransmission timeout or a stall of the owner makes a round or two late, and a smaller window would not help.
constexpr int min_late_round_count = 4;
constexpr double growth_headroom = 1.25;
// A full window grows by this factor in a round in which the owner has emptied it, and shrinks by it otherwise.
constexpr double fine_step = 1.06;
constexpr double free_growth_factor = 1.5;
// Twice the supported round trip between zones. A longer one is a queue in the network, which TCP would fill until the
// hosts' heartbeats time out (journal/distant_trunks.md).
constexpr Duration max_path_round_trip = 60ms;

}  // namespace

void TrunkWindow::record_sent(uint64_t sent_bytes, bool is_limited, TimePoint now) {
  round_.is_limited = round_.is_limited || is_limited;
  if (sent_bytes > std::max(std::exchange(sent_bytes_, sent_bytes), handled_bytes_))
    transmissions_.push_back({sent_bytes, now});
}

bool TrunkWindow::record_credit(const trunk::Credit& credit, TimePoint now) {
  const uint64_t handled_bytes = credit.handled_bytes;
  if (round_.start_time == no_deadline) round_ = {now, handled_bytes};
  handled_bytes_ = handled_bytes;
  for (; !transmissions_.empty() && transmissions_.front().end <= handled_bytes; transmissions_.pop_front()) {
    min_round_trip_ = std::min(min_round_trip_, now - transmissions_.front().time);
  }
  const Duration delay = transmissions_.empty() ? Duration::zero() : now - transmissions_.front().time;
  round_.standing_delay = std::min(round_.standing_delay, delay);
  round_.is_owner_saturated = round_.is_owner_saturated && credit.is_saturated;
  return now - round_.start_time >= 2 * get_target();
}

void TrunkWindow::finish_round(const StreamPathState& path, TimePoint now) {
  path_round_trip_ = std::min(path.round_trip, max_path_round_trip);
  const Duration target = get_target();
  const Duration duration = now - round_.start_time;
  auto size = static_cast<double>(size_);
  const double target_size =
      static_cast<double>(handled_bytes_ - round_.start_bytes) * to_seconds(target) / to_seconds(duration);
  const bool is_path_congested = path.round_trip > target;
  const bool has_bottleneck = is_path_congested || round_.is_owner_saturated || path.unsent_size > size_ / 4;
  late_round_count_ = has_bottleneck && round_.standing_delay > target ? late_round_count_ + 1 : 0;
  if (!has_bottleneck) {
    if (round_.is_limited) size *= free_growth_factor;
  } else if (is_path_congested && late_round_count_ > 0) {
    size = std::min(target_size, size);
    recent_size_ /= 2;
  } else if (late_round_count_ >= min_late_round_count) {
    size = std::clamp(target_size, size / 2, size);
  } else if (round_.is_limited) {
    // The delay shows a larger window only one round later, so the growth follows the owner's rate instead.
    const double min_factor = round_.standing_delay == Duration::zero() ? fine_step : 1 / fine_step;
    size = std::clamp(growth_headroom * target_size, min_factor * size, 2 * size);
  }
  size_ = std::clamp(static_cast<size_t>(size), min_size, max_size);
  recent_size_ = std::max(size_, recent_size_ - recent_size_ / 32);
  round_ = {now, handled_bytes_};
}

}  // namespace stackbond
