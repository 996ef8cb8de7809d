#include "lab/simulator/plan_reducer.h"

#include "lab/simulator/plan_file.h"
#include "lab/simulator/random_plan.h"

namespace stackbond::lab {
namespace {

constexpr uint64_t seed_variation_count = 4;

using PlanEdit = std::function<void(SimulationPlan&)>;

size_t count_sites(const Scenario& scenario) {
  size_t count = 0;
  for (const SiteGroup& group : scenario.groups) count += group.count;
  return count;
}

// Keeps each site's share of the traffic.
void remove_site(SimulationPlan& plan, size_t group_index) {
  Scenario& scenario = plan.scenario;
  const size_t site_count = count_sites(scenario);
  if (site_count == 1 || group_index >= scenario.groups.size()) return;
  if (--scenario.groups[group_index].count == 0)
    scenario.groups.erase(scenario.groups.begin() + static_cast<ptrdiff_t>(group_index));
  for (const Direction direction : both_directions)
    scenario.traffic.rate_mbps[direction] *= static_cast<double>(site_count - 1) / static_cast<double>(site_count);
  for (OperatorChange& change : plan.changes) change.site_index = std::min(change.site_index, site_count - 2);
}

// Adds the removal of each element, from the last to the first, so that one removal does not move the next.
template <typename GetVector>
void add_removals(std::vector<PlanEdit>& edits, const SimulationPlan& plan, GetVector get_vector) {
  for (auto index = std::ssize(get_vector(plan)) - 1; index >= 0; --index) {
    edits.emplace_back([=](SimulationPlan& edited) { get_vector(edited).erase(get_vector(edited).begin() + index); });
  }
}

std::vector<PlanEdit> list_edits(const SimulationPlan& original) {
  std::vector<PlanEdit> edits;
  add_removals(
      edits, original, [](auto& plan) -> auto& { return plan.changes; });
  add_removals(
      edits, original, [](auto& plan) -> auto& { return plan.disturbances; });
  add_removals(
      edits, original, [](auto& plan) -> auto& { return plan.scenario.faults; });
  edits.emplace_back([](SimulationPlan& plan) {
    if (plan.recovery_deadline && !plan.is_lossless) set_run_end(plan);
  });
  for (size_t index = original.scenario.groups.size(); index-- > 0;) {
    edits.insert(edits.end(), original.scenario.groups[index].count,
                 [index](SimulationPlan& plan) { remove_site(plan, index); });
  }
  edits.insert(edits.end(), {
                                [](SimulationPlan& plan) { plan.scenario.traffic.rate_mbps = {}; },
                                [](SimulationPlan& plan) { plan.scenario.traffic.has_ipv6 = false; },
                                [](SimulationPlan& plan) { plan.scenario.servers.shard_count.reset(); },
                                [](SimulationPlan& plan) { plan.scenario.servers.seed_bids.clear(); },
                                [](SimulationPlan& plan) { plan.scenario.servers.max_channels.reset(); },
                                [](SimulationPlan& plan) { plan.scenario.servers.max_buffer_mib.reset(); },
                                [](SimulationPlan& plan) { plan.scenario.servers.has_shared_hosts = false; },
                                [](SimulationPlan& plan) { plan.idle_timeout.reset(); },
                                [](SimulationPlan& plan) { plan.max_term_datagram_count.reset(); },
                                [](SimulationPlan& plan) { plan.max_clock_drift = 0; },
                                [](SimulationPlan& plan) { plan.extra_core_delays.clear(); },
                                [](SimulationPlan& plan) {
                                  if (std::ranges::none_of(plan.disturbances, &Disturbance::is_core_fault))
                                    plan.router_count = 1;
                                },
                            });
  return edits;
}

// Returns whether `edit` has changed the plan and kept the failure.
bool try_edit(SimulationPlan& plan, const PlanEdit& edit, const FailureSearch& find_failure) {
  SimulationPlan edited = plan;
  edit(edited);
  if (format_plan(edited) == format_plan(plan)) return false;
  std::vector<SimulationPlan> candidates(seed_variation_count, edited);
  for (size_t index = 0; index < candidates.size(); ++index) candidates[index].scenario.seed += index;
  const std::optional<size_t> index = find_failure(candidates);
  if (index) plan = candidates[*index];
  return index.has_value();
}

}  // namespace

SimulationPlan reduce_plan(SimulationPlan plan, const FailureSearch& find_failure) {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (const PlanEdit& edit : list_edits(plan)) has_changed |= try_edit(plan, edit, find_failure);
  }
  return plan;
}

}  // namespace stackbond::lab
