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

// The first channel fails, and the download then reaches the second one's share of the quota.
TEST(ProfileSimulationTest, ADataCapHoldsThroughAnOwnersCrashAndAPowerCut) {
  constexpr double quota_bytes = 40e6;
  // The period ends with the emulated date, so all of the quota is available.
  SimulationPlan plan = make_profile_plan(1, 60s, "quota_gb = 0.04\nquota_reserve_gb = 0.004\nquota_reset_day = 16");
  // Each of the bursts' UDP flows is too fast for a call.
  plan.scenario.traffic.rate_mbps = {10, 4};
  plan.scenario.traffic.interactive_interval = 100ms;
  add_fault(plan, FaultKind::channel_blackhole, 3s, std::nullopt).profile_index = dsl_profile;
  add_fault(plan, FaultKind::server_crash, 8s, 1s, {0});
  add_fault(plan, FaultKind::site_power_loss, 15s, 1s);
  Simulation simulation(plan);
  std::vector<Duration> call_times;
  simulation.set_event_observer([&](const Event& event) {
    const auto* delivery = std::get_if<PacketDelivered>(&event.data);
    if (delivery != nullptr && delivery->packet.size == 200) call_times.push_back(event.time);
  });
  simulation.run_until(60s);
  const QuotaStatus quota = query_site_views(simulation, 1).at(0).status.value().quotas.at(0);
  EXPECT_EQ(quota.state, QuotaState::reserve);
  EXPECT_NEAR(static_cast<double>(quota.count.used_bytes), 0.9 * quota_bytes, 0.02 * quota_bytes);
  EXPECT_NEAR(std::ranges::count_if(call_times, [](Duration time) { return time > 50s; }), 200, 2);
  const ledger::BundleRecord record = simulation.get_group().read_bundle_record(0);
  EXPECT_GE(static_cast<double>(list_quota_counts(record).at(0).used_bytes), 0.8 * quota_bytes);
  EXPECT_EQ(simulation.get_group().infrastructure.ledger.read_prefix(audit_prefix).size(), 1);
  finish_and_expect_pass(simulation);
}

}  // namespace
}  // namespace stackbond::lab
