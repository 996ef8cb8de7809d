#include "lab/simulator/random_profiles.h"

#include <fmt/core.h>

#include "lab/scenario/random_stream.h"

namespace stackbond::lab {
namespace {

constexpr uint64_t profile_stream_index = 0x70726f66;

// Every site has wan0 and wan1.
std::string draw_profile_text(RandomStream& random) {
  constexpr std::array second_channel_keys{"", "policy = 'metered'", "policy = 'backup'", "quota_gb = 1000",
                                           "quota_gb = 0.001\nover_quota = 'backup'"};
  // The comment makes some documents longer than one part.
  return fmt::format(
      "#{}\nbatch_delay_ms = {}\n[[channels]]\ninterface = 'wan0'\nkind = 'dsl'\n[[channels]]\ninterface = "
      "'wan1'\n{}\n",
      std::string(random.draw_index(2) * 500, '-'), random.draw_index(9),
      second_channel_keys.at(random.draw_index(second_channel_keys.size())));
}

}  // namespace

void add_random_profiles(SimulationPlan& plan) {
  RandomStream random(derive_seed(plan.scenario.seed, profile_stream_index));
  std::vector<Duration> fault_starts{0s};
  for (const Fault& fault : plan.scenario.faults) fault_starts.push_back(fault.start);
  for (const Disturbance& disturbance : plan.disturbances) fault_starts.push_back(disturbance.start);
  std::vector<const SiteGroup*> site_groups;
  for (const SiteGroup& group : plan.scenario.groups) site_groups.insert(site_groups.end(), group.count, &group);
  const auto add_change = [&](ChangeKind kind) -> OperatorChange& {
    const Duration fault_start = fault_starts[random.draw_index(fault_starts.size())];
    return plan.changes.emplace_back(
        OperatorChange{.kind = kind,
                       .start = std::max(fault_start + random.draw_duration(1s) - 700ms, Duration::zero()),
                       .site_index = random.draw_index(2) * random.draw_index(site_groups.size())});
  };
  for (double probability = 0.25; random.draw_uniform() < probability; probability = 0.6) {
    plan.scenario.has_managed_sites = true;
    OperatorChange& change = add_change(ChangeKind::profile);
    change.profile_text = draw_profile_text(random);
  }
  if (!plan.scenario.has_managed_sites) return;
  while (random.draw_uniform() < 0.6) add_change(ChangeKind::restriction);
  if (random.draw_uniform() < 0.5) plan.scenario.servers.ipv6_length = 56;
  while (random.draw_uniform() < 0.3) add_change(ChangeKind::pool);
  while (random.draw_uniform() < 0.5) {
    OperatorChange& change = add_change(ChangeKind::speed_test);
    const std::vector<size_t>& profile_indexes = site_groups[change.site_index]->profile_indexes;
    change.channel_index = random.draw_index(profile_indexes.size());
    change.is_upstream = random.draw_index(2) == 0;
    const ChannelProfile& line = plan.scenario.profiles[profile_indexes[change.channel_index]];
    change.rate_kbps = static_cast<uint32_t>(1400 * (change.is_upstream ? line.rate_mbps.up : line.rate_mbps.down));
  }
}

}  // namespace stackbond::lab
