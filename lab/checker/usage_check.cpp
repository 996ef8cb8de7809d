#include "lab/checker/usage_check.h"

#include "base/ids.h"

namespace stackbond::lab {
namespace {

bool is_lower(const UsageRead& later, const UsageRead& earlier) {
  return later.packet_count < earlier.packet_count || later.byte_count < earlier.byte_count;
}

// Returns whether counts may still be on their way at `time`, because a fault has just begun or ended.
bool has_recent_fault_change(const DeploymentHistory& history, Duration time) {
  const Interval recent{time - usage_delay, time};
  const auto has_change = [&](const auto& entry) {
    return recent.contains(entry.second.begin) || recent.contains(entry.second.end);
  };
  return std::ranges::any_of(history.server_impairments, has_change) ||
         std::ranges::any_of(history.gateway_impairments, has_change) ||
         std::ranges::any_of(history.outages, [&](const auto& entry) { return entry.second.overlaps(recent); });
}

}  // namespace

void UsageCheck::handle_event(const UsageRead& event, const CheckContext& context) {
  const UsageRead earlier = std::exchange(latest_usage_[event.direction], event);
  if (is_lower(event, earlier)) decreases_[event.direction].push_back({context.time, earlier, event});
}

void UsageCheck::finish(const CountersRead& counters, const ByteTotals& bytes, bool may_lose_counts,
                        const DeploymentHistory& history, const CheckContext& context) const {
  const std::string_view direction = get_name(counters.direction);
  if (counters.billed_bytes > bytes.sent) {
    context.report_violation(ViolationKind::overbilled_bytes, counters.billed_bytes - bytes.sent,
                             "{} bytes are billed {}, but only {} were sent", counters.billed_bytes, direction,
                             bytes.sent);
  }
  // An upstream packet that a failed holder wrote and never confirmed is `unconfirmed`, and not billed.
  const uint64_t unconfirmed_bytes =
      counters.direction == Direction::up ? counters.unconfirmed_count * max_packet_size : 0;
  if (counters.billed_bytes + unconfirmed_bytes < bytes.received && !may_lose_counts &&
      !has_recent_fault_change(history, context.time)) {
    context.report_violation(ViolationKind::unbilled_bytes, bytes.received - counters.billed_bytes,
                             "{} bytes are billed {}, but {} were received", counters.billed_bytes, direction,
                             bytes.received);
  }
  for (const auto& [time, earlier, later] : decreases_[counters.direction]) {
    CheckContext{context.plan, context.findings, context.site_index, time}.report_violation(
        ViolationKind::falling_usage, 1, "the usage {} fell from {} packets and {} bytes to {} and {}", direction,
        earlier.packet_count, earlier.byte_count, later.packet_count, later.byte_count);
  }
}

}  // namespace stackbond::lab
