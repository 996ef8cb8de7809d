#include "supervisor/disk_comparison.h"

#include <algorithm>
#include <utility>

namespace stackbond::supervisor {
namespace {

// The time limits assume an fsync of at most 100 ms.
constexpr Duration slow_write_duration = 200ms;
// Members with similar disks must not pass the leadership around.
constexpr int min_speed_ratio = 2;

}  // namespace

void DiskComparison::record_statuses(const std::map<std::string, Status>& statuses) {
  voter_durations_.clear();
  for (const auto& [endpoint, status] : statuses) {
    const auto entry = status.disk().disk_versions().find(endpoint);
    if (entry == status.disk().disk_versions().end()) continue;
    const bool has_written = std::exchange(disk_versions_[endpoint], entry->second) != entry->second;
    if (has_written && status.state() == "voter" && status.has_write_duration_ms())
      voter_durations_[endpoint] = std::chrono::milliseconds(status.write_duration_ms());
  }
}

uint32_t DiskComparison::get_write_duration_ms() const {
  return static_cast<uint32_t>(std::ranges::max(write_durations_) / 1ms);
}

std::optional<std::string> DiskComparison::find_faster_leader(size_t member_count) const {
  const Duration own_duration = std::ranges::min(write_durations_);
  const auto is_faster = [&](const auto& voter) { return voter.second * min_speed_ratio <= own_duration; };
  if (own_duration < slow_write_duration ||
      std::cmp_less_equal(std::ranges::count_if(voter_durations_, is_faster), member_count / 2))
    return std::nullopt;
  return std::ranges::min_element(voter_durations_, {}, [](const auto& voter) { return voter.second; })->first;
}

}  // namespace stackbond::supervisor
