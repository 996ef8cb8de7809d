#include "lab/simulator/liveness_check.h"

#include <fmt/core.h>

#include <utility>

namespace stackbond::lab {

// A lossy channel may hold the stream for the gap timeout, and the next packet may take a slower channel.
constexpr Duration max_stall = 1400ms;

LivenessCheck::LivenessCheck(const RunPlan& plan, Duration recovery_deadline)
    : recovery_deadline_(recovery_deadline),
      traffic_end_(plan.scenario.duration),
      max_gap_(plan.scenario.traffic.interactive_interval + max_stall),
      last_deliveries_(plan.sites.size()) {}

void LivenessCheck::handle_event(const Event& event) {
  if (const auto* delivery = std::get_if<PacketDelivered>(&event.data)) {
    end_gap(event.site_index, delivery->direction, event.time);
  }
}

std::vector<std::string> LivenessCheck::finish() {
  for (size_t index = 0; index < last_deliveries_.size(); ++index) {
    for (const Direction direction : both_directions) end_gap(index, direction, traffic_end_);
  }
  return failures_;
}

size_t LivenessCheck::count_unrecovered_flows() const {
  size_t count = 0;
  for (const PerDirection<Duration>& times : last_deliveries_) {
    for (const Direction direction : both_directions) count += times[direction] < recovery_deadline_ ? 1 : 0;
  }
  return count;
}

void LivenessCheck::end_gap(size_t site_index, Direction direction, Duration time) {
  const Duration start = std::exchange(last_deliveries_[site_index][direction], time);
  if (std::min(time, traffic_end_) <= std::max(start + max_gap_, recovery_deadline_)) return;
  failures_.push_back(
      fmt::format("site-{} delivered nothing {} from {:.3f} s to {:.3f} s; it had to recover by {:.3f} s", site_index,
                  get_name(direction), to_seconds(start), to_seconds(time), to_seconds(recovery_deadline_)));
}

}  // namespace stackbond::lab
