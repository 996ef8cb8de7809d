// The cost and the time margin of joins. journal/join_cost.md describes the mechanisms.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// One site with a DSL and a geostationary channel.
SimulationPlan make_mixed_plan(Duration duration) {
  SimulationPlan plan = make_test_plan(3, 1, duration);
  plan.scenario.profiles[cellular_profile].delay = geostationary_delay;
  plan.scenario.groups[0].dial_window = {};
  return plan;
}

// Returns the times of the events of type `Data`.
template <typename Data>
std::vector<Duration> list_event_times(SimulationPlan plan) {
  Simulation simulation(std::move(plan));
  std::vector<Duration> times;
  simulation.set_event_observer([&](const Event& event) {
    if (std::holds_alternative<Data>(event.data)) times.push_back(event.time);
  });
  finish_and_expect_pass(simulation);
  return times;
}

TEST(JoinTest, SlowChannelJoinsByAReceiptOnAFastOne) {
  EXPECT_LT(run_and_expect_pass(make_mixed_plan(2s))["raw_join_ms"]["max"], 400);
}

TEST(JoinTest, RepeatsFromOtherPortsMoveNoChannelAndCostTwoMessagesEach) {
  SimulationPlan plan = make_mixed_plan(2s);
  plan.scenario.servers.count = 6;
  plan.scenario.groups[0].count = 100;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["server_counters"].value("channel_moves", 0), 0);
  // An award and its response, three messages for each channel's first request, and seven repeats.
  EXPECT_LT(report["control_messages_per_session"], 2 + 2 * 3 + 7 * 2);
}

TEST(JoinTest, DialStormForwardsFewRepeatsAndIsAnsweredInTimeDuringACrash) {
  SimulationPlan plan = make_mixed_plan(3s);
  plan.scenario.servers = {.count = 8, .max_bundles = 300};
  plan.scenario.groups[0].count = 1500;
  plan.scenario.groups[0].dial_window = 1s;
  plan.scenario.traffic.interactive_sites_percent = 0;
  add_fault(plan, FaultKind::server_crash, 700ms, std::nullopt, {7});
  EXPECT_LT(run_and_expect_pass(plan)["control_messages_per_session"], 18);
}

// Neither coordinator answers a stall report, so only the repeats of a join request can find the last server.
TEST(JoinTest, OrphansOfThreeOfFourServersAreToldWhy) {
  SimulationPlan plan = make_test_plan(4, 40, 12s);
  plan.scenario.servers.publication = Publication::dns;
  add_fault(plan, FaultKind::server_crash, 2s, 5s, {1, 2, 3});
  EXPECT_GE(list_event_times<ResumptionRefused>(plan).size(), 30);
}

// Server 0 keeps sending to its sites, and the ledger has no quorum.
TEST(JoinTest, SiteThatStillHearsItsStalledOwnerIsToldWhy) {
  SimulationPlan plan = make_test_plan(3, 30, 12s);
  add_partition(plan, 2s, 5s, {0}, PartitionPeers::all, FaultDirection::inbound);
  add_fault(plan, FaultKind::server_pause, 2s, 5s, {1});
  EXPECT_GE(list_event_times<ResumptionRefused>(plan).size(), 20);
}

// The trunk times out at 3.5 s, and the site's next datagram gets the refusal.
TEST(JoinTest, OwnerWithoutAGatewayTellsItsSite) {
  SimulationPlan plan = make_satellite_plan(1, 14s);
  plan.scenario.servers.gateway_count = 1;
  add_fault(plan, FaultKind::gateway_pause, 2s, 5s);
  const std::vector<Duration> times = list_event_times<ResumptionRefused>(plan);
  ASSERT_FALSE(times.empty());
  EXPECT_LT(times.front(), 4100ms);
}

// The holder keeps its trunk to the owner, and has neither enough voters nor the ledger.
TEST(JoinTest, OwnerWhoseGatewayHasNoLeaseTellsItsSite) {
  SimulationPlan plan = make_test_plan(3, 1, 8s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_pause, 2s, 5s, {1, 2});
  add_fault(plan, FaultKind::gateway_crash, 2s, 5s).gateway_index = 1;
  Simulation simulation(plan);
  size_t refusal_count = 0;
  simulation.set_event_observer(
      [&](const Event& event) { refusal_count += std::holds_alternative<ResumptionRefused>(event.data) ? 1 : 0; });
  simulation.run_until(4500ms);
  EXPECT_GT(refusal_count, 0);
}

TEST(JoinTest, SlowChannelJoinsInTimeAfterHalfASecondOfLoss) {
  SimulationPlan plan = make_mixed_plan(3s);
  add_fault(plan, FaultKind::channel_blackhole, {}, 500ms).profile_index = cellular_profile;
  EXPECT_LT(run_and_expect_pass(plan)["raw_join_ms"]["max"], 950);
}

// The acceptance leaves at 2.42 s, and its confirmation is due at 3.05 s.
TEST(JoinTest, SiteDialsAgainIfItsPendingSessionIsLostWithTheOwner) {
  SimulationPlan plan = make_satellite_plan(1, 7s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::site_power_loss, 2s, 100ms);
  add_fault(plan, FaultKind::server_crash, 2500ms, std::nullopt, {0});
  EXPECT_EQ(list_event_times<SessionStarted>(plan).size(), 3);
  EXPECT_LT(list_event_times<TermStarted>(plan).back(), 5500ms);
}

// The owner fails after the acceptance, so the site has a second session before the satellite's first answer arrives.
TEST(JoinTest, AnswerToAReplacedPendingSessionEndsTheJoinOfASlowChannel) {
  SimulationPlan plan = make_mixed_plan(5s);
  plan.scenario.servers.count = 12;
  plan.scenario.profiles[cellular_profile].delay = 340ms;
  plan.scenario.groups[0].count = 10;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::site_power_loss, 2s, 100ms);
  add_fault(plan, FaultKind::server_crash, 2120ms, std::nullopt, {0});
  EXPECT_GT(run_and_expect_pass(plan)["sites"]["sessions"], 20);
}

// The owner accepts the restarted site before it has noticed that the ledger is gone.
TEST(JoinTest, PendingSessionIsRefusedOnceTheLedgerIsKnownToBeDown) {
  SimulationPlan plan = make_test_plan(3, 1, 9s);
  add_fault(plan, FaultKind::site_power_loss, 2s, 100ms);
  add_fault(plan, FaultKind::ledger_stop, 2050ms, 4s);
  const std::vector<Duration> times = list_event_times<JoinRefused>(plan);
  ASSERT_FALSE(times.empty());
  EXPECT_LT(times.front(), 4500ms);
}

TEST(JoinTest, PendingSessionOfASlowSiteSurvivesItsOwnerAfterTheCommitDelay) {
  SimulationPlan plan = make_satellite_plan(1, 7s);
  prefer_first_server(plan);
  add_fault(plan, FaultKind::site_power_loss, 2s, 100ms);
  add_fault(plan, FaultKind::server_crash, 2700ms, std::nullopt, {0});
  EXPECT_EQ(list_event_times<SessionStarted>(plan).size(), 2);
}

TEST(JoinTest, ChannelsOfARefusedSiteTakeTurnsAndAllJoinWhenTheLedgerReturns) {
  SimulationPlan plan = make_test_plan(3, 1, 37s);
  plan.scenario.groups[0].dial_start = 3s;
  plan.scenario.groups[0].profile_indexes.assign(4, dsl_profile);
  add_fault(plan, FaultKind::ledger_stop, 1s, 32s);
  // Four independent channels would be refused about 96 times.
  EXPECT_LT(list_event_times<JoinRefused>(plan).size(), 30);
  const std::vector<Duration> times = list_event_times<JoinAccepted>(plan);
  ASSERT_EQ(times.size(), 4);
  EXPECT_LT(times.back() - times.front(), 100ms);
}

// Server 0 resigns its bundles to server 1 and cannot reach it. The two are the coordinators of some of those bundles.
TEST(JoinTest, SiteFindsANewOwnerThatThePreviousOneCannotReach) {
  SimulationPlan plan = make_test_plan(5, 60, 6s);
  plan.scenario.servers.seed_bids = {"9999", "9000"};
  add_partition(plan, 1500ms, std::nullopt, {0}, PartitionPeers::listed).peer_indexes = {1};
  add_partition(plan, 2s, std::nullopt, {0}, PartitionPeers::core);
  const std::vector<Duration> times = list_event_times<TermStarted>(plan);
  EXPECT_EQ(times.size(), 120);
  EXPECT_LT(times.back(), 3700ms);
}

}  // namespace
}  // namespace stackbond::lab
