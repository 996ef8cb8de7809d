#include "operations/carrier_health.h"

#include <absl/strings/str_join.h>
#include <fmt/core.h>

#include "operations/group_view.h"

namespace stackbond::ctl {
namespace {

using TallyMap = std::map<TallyKey, SiteTally>;

// Sites also fail one by one, and a few per cent of them are down at any time. Only those that have failed together
// count. In a large group, 2% are as significant as a fifth is in a small one.
uint32_t compute_outage_threshold(uint32_t site_count) {
  const uint32_t min_count = std::clamp(site_count, 2U, 3U);
  return std::clamp((site_count + 4) / 5, min_count, std::max(site_count / 50, 100U));
}

TallyMap sum_over_regions(const SiteTallies& tallies) {
  TallyMap sums;
  for (const auto& [key, tally] : tallies.get_tallies()) sums[{key.carrier, key.kind, key.interface}].add_tally(tally);
  return sums;
}

Json describe_tally_key(const TallyKey& key) {
  return {{"carrier", to_nullable(key.carrier)},
          {"kind", to_nullable(key.kind)},
          {"interface", to_nullable(key.interface)}};
}

// Returns null without an outage.
Json find_common_outage(const TallyKey& key, const SiteTally& tally) {
  std::pair<uint32_t, uint32_t> highest_count_and_interval;
  const std::map<uint32_t, uint32_t>& counts = tally.down_counts_by_interval;
  for (const auto& [interval, count] : counts) {
    const auto next = counts.find(interval + 1);
    highest_count_and_interval =
        std::max(highest_count_and_interval, {count + (next != counts.end() ? next->second : 0), interval});
  }
  const auto [count, interval] = highest_count_and_interval;
  if (count < compute_outage_threshold(tally.site_count)) return nullptr;
  std::vector<std::string> words{key.carrier, key.kind, key.interface, key.region.empty() ? "" : "in " + key.region};
  std::erase(words, "");
  Json outage{{"subject", absl::StrJoin(words, " ")}};
  outage.update(describe_tally_key(key));
  outage.update({{"region", to_nullable(key.region)},
                 {"since", describe_log_time(interval * tally_interval_s)},
                 {"down", count},
                 {"sites", tally.site_count}});
  return outage;
}

std::string format_outage(const Json& outage, const std::string& amount) {
  const std::string region = outage["region"].is_null() ? "" : " in " + format_value(outage["region"]);
  if (is_outage_of_sites(outage)) return fmt::format("{} sites{} have gone offline", amount, region);
  const std::string subject = outage["subject"];
  return fmt::format("{} is down at {} sites{}", subject.substr(0, subject.size() - region.size()), amount, region);
}

}  // namespace

Json describe_carriers(const SiteTallies& tallies) {
  Json rows = Json::array();
  for (const auto& [key, tally] : sum_over_regions(tallies)) {
    if (!key.is_whole_site())
      rows.emplace_back(describe_tally_key(key)).update({{"sites", tally.site_count}, {"down", tally.down_count}});
  }
  return rows;
}

// An outage of one region is named as such, even if it is large enough for the whole group.
Json list_common_outages(const SiteTallies& tallies) {
  std::map<TallyKey, std::vector<Json>> regional_outages;
  for (const auto& [key, tally] : tallies.get_tallies()) {
    if (Json outage = key.region.empty() ? Json() : find_common_outage(key, tally); !outage.is_null())
      regional_outages[{key.carrier, key.kind, key.interface}].push_back(std::move(outage));
  }
  Json outages = Json::array();
  for (const auto& [key, tally] : sum_over_regions(tallies)) {
    const std::vector<Json>& regional = regional_outages[key];
    const Json outage = find_common_outage(key, tally);
    const bool is_one_region = !outage.is_null() && regional.size() == 1 &&
                               4 * regional.front()["down"].get<uint32_t>() >= 3 * outage["down"].get<uint32_t>();
    if (outage.is_null() || is_one_region) {
      for (const Json& element : regional) outages.push_back(element);
    } else {
      outages.push_back(outage);
    }
  }
  return outages;
}

std::string format_outage_problem(const Json& outage) {
  return fmt::format("{}; see `stackbondctl show {}`", format_outage(outage, "many"),
                     is_outage_of_sites(outage) ? "sites --state offline" : "channels --state down");
}

std::string format_outage_summary(const Json& outage) {
  return fmt::format("{} since about {}",
                     format_outage(outage, fmt::format("{} of {}", outage["down"].dump(), outage["sites"].dump())),
                     format_value(outage["since"]));
}

}  // namespace stackbond::ctl
