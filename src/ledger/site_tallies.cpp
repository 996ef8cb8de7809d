#include "ledger/site_tallies.h"

#include <boost/container/static_vector.hpp>

#include "ledger/site_log.h"

namespace stackbond {
namespace {

// With these, a census takes at most about 600 KB.
constexpr size_t max_tally_count = 1024;
constexpr size_t max_census_interval_count = 20'000;

std::string find_region(const ledger::BundleRecord& record) {
  for (const std::string& label : record.labels()) {
    if (label.starts_with(region_label_prefix)) return label.substr(region_label_prefix.size());
  }
  return "";
}

}  // namespace

void SiteTally::add_tally(const SiteTally& other) {
  site_count += other.site_count;
  down_count += other.down_count;
  for (const auto& [interval, count] : other.down_counts_by_interval) down_counts_by_interval[interval] += count;
}

void SiteTallies::add_record(const ledger::BundleRecord& record, BundleState state) {
  if (state == BundleState::suspended || state == BundleState::removed || !record.has_session()) return;
  const ledger::SiteLog& log = record.site_log();
  const std::string region = find_region(record);
  count_site({.region = region}, log.offline_time());
  // Each sort of channel, with the start of the outage of any such channel.
  boost::container::static_vector<std::pair<TallyKey, uint32_t>, max_channel_count> sorts;
  for (const ledger::ChannelRecord& channel : log.channels()) {
    if (sorts.size() == max_channel_count) break;
    const bool is_named = !channel.carrier().empty() || !channel.kind().empty();
    const TallyKey key{channel.carrier(), channel.kind(), is_named ? "" : channel.interface(), region};
    if (key.is_whole_site() || (channel.failure() != 0 && channel.outage_start_time() == 0)) continue;
    auto sort = std::ranges::find(sorts, key, &std::pair<TallyKey, uint32_t>::first);
    if (sort == sorts.end()) sort = sorts.emplace(sort, key, 0);
    sort->second = std::max(sort->second, channel.outage_start_time());
  }
  const bool is_offline = state == BundleState::offline || log.offline_time() != 0;
  if (is_offline && sorts.size() > 1) return;
  for (const auto& [key, start_time] : sorts) count_site(key, start_time != 0 ? start_time : log.offline_time());
}

void SiteTallies::count_site(const TallyKey& key, uint32_t outage_start_time) {
  SiteTally* const tally = find_or_add_tally(key);
  if (tally == nullptr) return;
  ++tally->site_count;
  if (outage_start_time == 0) return;
  ++tally->down_count;
  ++tally->down_counts_by_interval[outage_start_time / tally_interval_s];
}

SiteTally* SiteTallies::find_or_add_tally(const TallyKey& key) {
  return tallies_.size() < max_tally_count || tallies_.contains(key) ? &tallies_[key] : nullptr;
}

void SiteTallies::add_census(const management::BundleCensus& census) {
  for (const management::SiteTally& entry : census.site_tallies()) {
    SiteTally* const tally = find_or_add_tally({entry.carrier(), entry.kind(), entry.interface(), entry.region()});
    const auto& counts = entry.down_counts_by_interval();
    if (tally != nullptr) tally->add_tally({entry.site_count(), entry.down_count(), {counts.begin(), counts.end()}});
  }
}

void SiteTallies::fill_census(management::BundleCensus& census) const {
  for (const auto& [key, tally] : tallies_) {
    management::SiteTally& entry = *census.add_site_tallies();
    entry.set_carrier(key.carrier);
    entry.set_kind(key.kind);
    entry.set_interface(key.interface);
    entry.set_region(key.region);
    entry.set_site_count(tally.site_count);
    entry.set_down_count(tally.down_count);
    auto& counts = *entry.mutable_down_counts_by_interval();
    const size_t max_count = max_census_interval_count / tallies_.size();
    for (auto interval = tally.down_counts_by_interval.rbegin();
         interval != tally.down_counts_by_interval.rend() && counts.size() < max_count; ++interval)
      counts[interval->first] = interval->second;
  }
}

}  // namespace stackbond
