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
  size_t site_count = 0;
  for (const SiteGroup& group : plan.scenario.groups) site_count += group.count;
  for (double probability = 0.25; random.draw_uniform() < probability; probability = 0.6) {
    const Duration fault_start = fault_starts[random.draw_index(fault_starts.size())];
    plan.scenario.has_managed_sites = true;
    plan.changes.push_back({.kind = ChangeKind::profile,
                            .start = std::max(fault_start + random.draw_duration(1s) - 700ms, Duration::zero()),
                            .site_index = random.draw_index(2) * random.draw_index(site_count),
                            .profile_text = draw_profile_text(random)});
  }
  while (plan.scenario.has_managed_sites && random.draw_uniform() < 0.6) {
    const Duration fault_start = fault_starts[random.draw_index(fault_starts.size())];
    plan.changes.push_back({.kind = ChangeKind::restriction,
                            .start = std::max(fault_start + random.draw_duration(1s) - 700ms, Duration::zero()),
                            .site_index = random.draw_index(2) * random.draw_index(site_count)});
  }
}

}  // namespace stackbond::lab
