#include "lab/simulator/profile_rollout.h"
#include "ledger/quota_counts.h"
#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

SimulationPlan make_profile_plan(size_t site_count, Duration duration, const std::string& second_channel_keys) {
  SimulationPlan plan = make_test_plan(3, site_count, duration);
  plan.scenario.has_managed_sites = true;
  plan.changes = {{.kind = ChangeKind::profile,
                   .start = 1s,
                   .profile_text = "[[channels]]\ninterface = 'wan1'\n" + second_channel_keys}};
  prefer_first_server(plan);
  return plan;
}

std::vector<RolloutState> list_rollout_states(Simulation& simulation, size_t site_count, Duration time) {
  simulation.run_until(time);
  std::vector<RolloutState> states;
  for (const SiteView& view : query_site_views(simulation, site_count)) states.push_back(view.state);
  return states;
}

TEST(ProfileSimulationTest, TheLargestProfileArrivesOverAGeostationaryChannelThroughAnOwnersCrash) {
  SimulationPlan plan = make_profile_plan(2, 18s, "#" + std::string(4000, '-'));
  for (ChannelProfile& profile : plan.scenario.profiles) profile.delay = geostationary_delay;
  add_fault(plan, FaultKind::server_crash, 4s, std::nullopt, {0});
  Simulation simulation(plan);
  EXPECT_THAT(list_rollout_states(simulation, 2, 3s), testing::Each(RolloutState::pending));
  EXPECT_THAT(list_rollout_states(simulation, 2, 18s), testing::Each(RolloutState::applied));
  finish_and_expect_pass(simulation);
}

TEST(ProfileSimulationTest, ASiteWithoutAStatusIsUnsupportedAndKeepsItsService) {
  SimulationPlan plan = make_profile_plan(1, 12s, "");
  plan.scenario.has_managed_sites = false;
  plan.is_lossless = true;
  Simulation simulation(plan);
  EXPECT_THAT(list_rollout_states(simulation, 1, 12s), testing::ElementsAre(RolloutState::unsupported));
  finish_and_expect_pass(simulation);
}

}  // namespace
}  // namespace stackbond::lab
