#include "ledger/quota_counts.h"

#include <fmt/core.h>

namespace stackbond {
namespace {

// 40,000 sites that use up a cap each month cause 0.8 commits per second.
constexpr uint64_t saved_step_count = 50;
constexpr int64_t max_period_day_count = 31;

int find_alert_percent(const QuotaCount& count) {
  if (count.used_bytes >= count.quota_bytes) return 100;
  return count.used_bytes >= count.quota_bytes - count.quota_bytes / 5 ? 80 : 0;
}

}  // namespace

std::vector<QuotaCount> list_quota_counts(const ledger::BundleRecord& record) {
  std::vector<QuotaCount> counts;
  for (const ledger::QuotaCount& count : record.quota_counts()) {
    if (counts.size() == max_channel_count) break;
    counts.push_back({count.interface(), count.period_start_day(), count.used_bytes(), count.quota_bytes()});
  }
  return counts;
}

const QuotaCount* find_count_of_period(const std::vector<QuotaCount>& counts, const QuotaCount& count) {
  const auto match = std::ranges::find(counts, count.interface, &QuotaCount::interface);
  return match != counts.end() && match->period_start_day == count.period_start_day ? &*match : nullptr;
}

bool is_worth_saving(const QuotaCount* saved, const QuotaCount& count) {
  if (saved == nullptr || saved->quota_bytes != count.quota_bytes) return true;
  return count.used_bytes > saved->used_bytes &&
         count.used_bytes - saved->used_bytes >= count.quota_bytes / saved_step_count;
}

int find_new_alert_percent(const QuotaCount* saved, const QuotaCount& count) {
  const int percent = find_alert_percent(count);
  return percent > (saved == nullptr ? 0 : find_alert_percent(*saved)) ? percent : 0;
}

bool merge_quota_counts(const std::vector<QuotaCount>& reported, WallTime now, ledger::BundleRecord& record) {
  const std::vector<QuotaCount> previous_counts = list_quota_counts(record);
  std::vector<QuotaCount> counts = previous_counts;
  const int64_t today = std::chrono::floor<std::chrono::days>(now).time_since_epoch().count();
  for (QuotaCount count : reported) {
    if (count.period_start_day > today + 1 || count.period_start_day < today - max_period_day_count) continue;
    if (const QuotaCount* const saved = find_count_of_period(counts, count))
      count.used_bytes = std::max(count.used_bytes, saved->used_bytes);
    auto position = std::ranges::find(counts, count.interface, &QuotaCount::interface);
    if (position == counts.end() && counts.size() == max_channel_count)
      position = std::ranges::min_element(counts, {}, &QuotaCount::period_start_day);
    (position == counts.end() ? counts.emplace_back() : *position) = std::move(count);
  }
  record.clear_quota_counts();
  for (const QuotaCount& count : counts) {
    ledger::QuotaCount& stored = *record.add_quota_counts();
    stored.set_interface(count.interface);
    stored.set_period_start_day(count.period_start_day);
    stored.set_used_bytes(count.used_bytes);
    stored.set_quota_bytes(count.quota_bytes);
  }
  return counts != previous_counts;
}

std::vector<std::string> list_quota_alerts(const ledger::BundleRecord& previous, const ledger::BundleRecord& current) {
  const std::vector<QuotaCount> previous_counts = list_quota_counts(previous);
  std::vector<std::string> alerts;
  for (const QuotaCount& count : list_quota_counts(current)) {
    const int percent = find_new_alert_percent(find_count_of_period(previous_counts, count), count);
    if (percent == 0) continue;
    alerts.push_back(fmt::format("interface={} reached={}% used_bytes={} quota_bytes={}", count.interface, percent,
                                 count.used_bytes, count.quota_bytes));
  }
  return alerts;
}

}  // namespace stackbond
