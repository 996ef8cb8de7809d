#include "lab/scenario/plan.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "base/config_file.h"
#include "lab/scenario/random_stream.h"
#include "lab/scenario/site_rates.h"

namespace stackbond::lab {
namespace {

enum class StreamKind { site, interactive_selection, ranks, fault };

uint64_t derive_stream_seed(const Scenario& scenario, StreamKind kind, uint64_t index) {
  return derive_seed(derive_seed(scenario.seed, to_underlying(kind)), index);
}

// Rounds up, but not because of a floating-point error: 7% of 100 is 7.
size_t compute_share(size_t count, double percent) {
  return static_cast<size_t>(std::ceil(static_cast<double>(count) * percent / 100 * (1 - 1e-12)));
}

// Returns the share of interactive sites that keeps their packet rate within max_interactive_pps.
double limit_interactive_percent(const Scenario& scenario) {
  const auto is_within_limit = [&](double percent) {
    size_t site_count = 0;
    for (const SiteGroup& group : scenario.groups) site_count += compute_share(group.count, percent);
    const double packet_rate = static_cast<double>(site_count) / to_seconds(scenario.traffic.interactive_interval);
    return !scenario.max_interactive_pps || packet_rate <= *scenario.max_interactive_pps * (1 + 1e-12);
  };
  double low = 0;
  double high = scenario.traffic.interactive_sites_percent;
  if (is_within_limit(high)) return high;
  for (int iteration = 0; iteration < 50; ++iteration) {
    const double middle = (low + high) / 2;
    (is_within_limit(middle) ? low : high) = middle;
  }
  return low;
}

ChannelPlan plan_channel(const Scenario& scenario, size_t profile_index, uint64_t seed) {
  const ChannelProfile& profile = scenario.profiles[profile_index];
  RandomStream random(seed);
  const auto draw_factor = [&] { return 1 + profile.spread_percent / 100 * (2 * random.draw_uniform() - 1); };
  const double rate_factor = draw_factor();
  return {.profile_index = profile_index,
          .rate_mbps = {profile.rate_mbps.down * rate_factor, profile.rate_mbps.up * rate_factor},
          .delay = std::chrono::round<Duration>(profile.delay * draw_factor()),
          .outage_phase = random.draw_duration(profile.outage_period),
          .nat_rebind_phase = random.draw_duration(profile.nat_rebind_period),
          .seed = random.draw_uint64()};
}

SitePlan plan_site(const Scenario& scenario, size_t group_index, size_t index_in_group) {
  const SiteGroup& group = scenario.groups[group_index];
  RandomStream random(derive_seed(derive_stream_seed(scenario, StreamKind::site, group_index), index_in_group));
  SitePlan site{.group_index = group_index,
                .dial_time = group.dial_start + random.draw_duration(group.dial_window),
                .interactive_phase = random.draw_duration(scenario.traffic.interactive_interval),
                .seed = random.draw_uint64()};
  for (const size_t profile_index : group.profile_indexes) {
    site.channels.push_back(plan_channel(scenario, profile_index, random.draw_uint64()));
  }
  const double bulk_count = std::max(1.0, std::floor(static_cast<double>(group.count) * scenario.traffic_scale + 0.5));
  if (static_cast<double>(index_in_group) < bulk_count) site.has_bulk_tcp = group.has_bulk_tcp;
  return site;
}

void select_random_share(std::vector<size_t>& indexes, double percent, RandomStream& random) {
  random.shuffle(indexes);
  indexes.resize(compute_share(indexes.size(), percent));
  std::ranges::sort(indexes);
}

// `ranked_indexes` lists the sites that share the traffic, the heaviest first.
void assign_rates(const TrafficModel& traffic, Direction direction, std::span<const size_t> ranked_indexes,
                  std::span<SitePlan> sites) {
  std::vector<double> weights;
  std::vector<double> caps;
  for (const size_t index : ranked_indexes) {
    double channel_rate = 0;
    for (const ChannelPlan& channel : sites[index].channels) channel_rate += channel.rate_mbps[direction] * 1e6;
    caps.push_back(std::max(0.0, compute_site_cap(traffic, direction, channel_rate, sites[index].is_interactive)));
    weights.push_back(std::max(1e-200, std::pow(static_cast<double>(caps.size()), -traffic.zipf_exponent)));
  }
  const double total = traffic.rate_mbps[direction] * 1e6;
  const double total_cap = std::accumulate(caps.begin(), caps.end(), 0.0);
  if (total > total_cap * (1 + 1e-9)) {
    throw ConfigError(fmt::format("traffic: scaled {}_mbps={} exceeds the summed site caps of {:.1f}",
                                  get_name(direction), total / 1e6, total_cap / 1e6));
  }
  const std::vector<double> rates = distribute_rate(total, weights, caps);
  for (size_t rank = 0; rank < rates.size(); ++rank) {
    sites[ranked_indexes[rank]].bursts[direction] = plan_bursts(traffic, rates[rank], caps[rank]);
  }
}

uint8_t compute_channel_mask(const SitePlan& site, std::optional<size_t> profile_index) {
  unsigned mask = 0;
  for (size_t channel = 0; channel < site.channels.size(); ++channel) {
    if (site.channels[channel].profile_index == profile_index) mask |= 1U << channel;
  }
  return static_cast<uint8_t>(mask);
}

bool matches_selector(ServerSelector selector, const ServerCandidate& server) {
  if (server.has_active_fault) return false;
  if (selector == ServerSelector::ledger_leader) return server.ledger_role == LedgerRole::leader;
  if (selector == ServerSelector::ledger_follower) return server.ledger_role == LedgerRole::follower;
  return selector == ServerSelector::most_bundles || server.ledger_role == LedgerRole::none;
}

}  // namespace

std::vector<SitePlan> plan_sites(const Scenario& scenario) {
  const double interactive_percent = limit_interactive_percent(scenario);
  std::vector<SitePlan> sites;
  std::vector<size_t> ranked_indexes;
  for (size_t group_index = 0; group_index < scenario.groups.size(); ++group_index) {
    const SiteGroup& group = scenario.groups[group_index];
    std::vector<size_t> indexes(group.count);
    std::iota(indexes.begin(), indexes.end(), sites.size());
    for (size_t index = 0; index < group.count; ++index) sites.push_back(plan_site(scenario, group_index, index));
    if (!group.has_bulk_tcp.down && !group.has_bulk_tcp.up) {
      ranked_indexes.insert(ranked_indexes.end(), indexes.begin(), indexes.end());
    }
    RandomStream random(derive_stream_seed(scenario, StreamKind::interactive_selection, group_index));
    select_random_share(indexes, interactive_percent, random);
    for (const size_t index : indexes) sites[index].is_interactive = true;
  }
  RandomStream(derive_stream_seed(scenario, StreamKind::ranks, 0)).shuffle(ranked_indexes);
  for (const Direction direction : both_directions) assign_rates(scenario.traffic, direction, ranked_indexes, sites);
  return sites;
}

std::vector<FaultTarget> select_fault_targets(const Scenario& scenario, size_t fault_index,
                                              std::span<const SitePlan> sites) {
  const Fault& fault = scenario.faults[fault_index];
  std::vector<size_t> indexes;
  for (size_t index = 0; index < sites.size(); ++index) {
    if (fault.group_index && sites[index].group_index != *fault.group_index) continue;
    if (!fault.profile_index || compute_channel_mask(sites[index], fault.profile_index) != 0) indexes.push_back(index);
  }
  RandomStream random(derive_stream_seed(scenario, StreamKind::fault, fault_index));
  select_random_share(indexes, fault.sites_percent, random);
  std::vector<FaultTarget> targets;
  targets.reserve(indexes.size());
  for (const size_t index : indexes) {
    targets.push_back(
        {index, compute_channel_mask(sites[index], fault.profile_index), random.draw_duration(fault.redial_window)});
  }
  return targets;
}

RunPlan make_run_plan(Scenario scenario) {
  RunPlan plan{.scenario = std::move(scenario)};
  plan.sites = plan_sites(plan.scenario);
  plan.site_faults.resize(plan.sites.size());
  for (size_t fault_index = 0; fault_index < plan.scenario.faults.size(); ++fault_index) {
    if (!plan.scenario.faults[fault_index].is_site_fault()) continue;
    for (const FaultTarget& target : select_fault_targets(plan.scenario, fault_index, plan.sites)) {
      plan.site_faults[target.site_index].push_back({fault_index, target});
    }
  }
  return plan;
}

std::vector<size_t> select_fault_servers(const Fault& fault, std::span<const ServerCandidate> servers,
                                         size_t zone_count) {
  std::vector<size_t> selected;
  if (fault.is_zone_fault()) {
    for (size_t index = 0; index < servers.size(); ++index) {
      if (get_zone_index(index, servers.size(), zone_count) == fault.zone_index) selected.push_back(index);
    }
    return selected;
  }
  if (fault.server_selector == ServerSelector::listed) return fault.server_indexes;
  for (size_t index = 0; index < servers.size(); ++index) {
    if (!matches_selector(fault.server_selector, servers[index])) continue;
    if (selected.empty() || servers[index].bundle_count > servers[selected[0]].bundle_count) selected = {index};
  }
  return selected;
}

}  // namespace stackbond::lab
