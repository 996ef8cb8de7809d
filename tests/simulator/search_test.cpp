// Regression tests for the search of a working server and for the join limit. journal/simulator.md describes each.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

// Returns the time of the latest event of type `Data`.
template <typename Data>
Duration find_latest_event(SimulationPlan plan) {
  Simulation simulation(std::move(plan));
  Duration time{};
  simulation.set_event_observer([&](const Event& event) {
    if (std::holds_alternative<Data>(event.data)) time = event.time;
  });
  finish_and_expect_pass(simulation);
  return time;
}

// The owner and two more of six servers fail at `fault_start`. Under DNS publication no router takes them out of the
// search.
SimulationPlan make_satellite_search_plan(Duration fault_start, Duration duration) {
  SimulationPlan plan = make_satellite_plan(20, duration);
  plan.scenario.servers.count = 6;
  plan.scenario.servers.publication = Publication::dns;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::server_crash, fault_start, std::nullopt, {0});
  add_partition(plan, fault_start, std::nullopt, {1, 2}, PartitionPeers::sites);
  return plan;
}

TEST(SearchTest, SatelliteSiteProbesSeveralServersAtOnce) {
  EXPECT_EQ(run_and_expect_pass(make_satellite_search_plan(3s, 9s))["sites"]["owner_changes"], 20);
}

// The owner fails before the sites have measured a round trip, and no channel works for the next 6 s.
TEST(SearchTest, ChannelOfUnknownDelayDoesNotBackOffInASearch) {
  SimulationPlan plan = make_satellite_search_plan(700ms, 12s);
  add_blackhole(plan, 700ms, 6s);
  EXPECT_LT(to_milliseconds(find_latest_event<TermStarted>(plan)), 8200);
}

// The cellular channels are still joining when every second address fails, the owner's included. Without a quorum only
// a request gets an answer, so requests must not skip every second port.
TEST(SearchTest, JoiningChannelSendsARequestFromEachPortOfASearch) {
  // The delay shifts the port changes against the requests.
  for (const Duration delay : {12ms, 45ms, 75ms}) {
    SimulationPlan plan = make_test_plan(4, 20, 10s);
    plan.scenario.servers.publication = Publication::dns;
    plan.scenario.groups[0].dial_window = {};
    plan.scenario.profiles[dsl_profile].delay = delay;
    plan.scenario.profiles[cellular_profile].delay = delay + 30ms;
    prefer_first_server(plan);
    add_fault(plan, FaultKind::server_crash, delay + 20ms, 5s, {0, 2});
    run_and_expect_pass(plan);
  }
}

// The router sends a sixth of the ports to the crashed server for another second.
TEST(SearchTest, SatelliteJoinsAreAnsweredWithinOneSecondDuringAServersCrash) {
  SimulationPlan plan = make_satellite_plan(30, 3s);
  plan.scenario.servers.count = 6;
  add_fault(plan, FaultKind::server_crash, {}, std::nullopt, {0});
  EXPECT_LT(run_and_expect_pass(plan)["raw_join_ms"]["max"], 1000);
}

TEST(SearchTest, JoinIsRefusedWhileEveryServerLacksTheLedgerAndTheGateway) {
  SimulationPlan plan = make_test_plan(3, 1, 10s);
  plan.scenario.servers.gateway_count = 1;
  plan.scenario.groups[0].dial_start = 4s;
  add_fault(plan, FaultKind::ledger_stop, {}, 7s);
  add_fault(plan, FaultKind::gateway_crash, {}, 7s);
  EXPECT_GT(run_and_expect_pass(plan)["refusals"]["no_quorum"], 0);
  add_fault(plan, FaultKind::server_crash, {}, 7s, {0, 1});
  EXPECT_GT(run_and_expect_pass(plan)["refusals"]["no_quorum"], 0);
}

// The channels' queues deliver the owner's direct datagrams for another 1.5 s after it has lost its way to the site.
TEST(SearchTest, QueuedDirectDatagramsDoNotCancelARelayRequest) {
  SimulationPlan plan = make_test_plan(4, 8, 8s);
  prefer_first_server(plan);
  plan.scenario.traffic.rate_mbps.down = 4;
  plan.scenario.traffic.interactive_interval = 100ms;
  for (ChannelProfile& profile : plan.scenario.profiles) {
    profile.rate_mbps = {0.5, 0.25};
    profile.queue_duration = 200ms;
  }
  for (const size_t profile_index : {dsl_profile, cellular_profile}) {
    Fault& fault = add_fault(plan, FaultKind::channel_slowdown, 2s, 2s);
    fault.profile_index = profile_index;
    fault.rate_percent = 6;
    fault.direction = FaultDirection::inbound;
  }
  add_partition(plan, 2250ms, std::nullopt, {0}, PartitionPeers::sites);
  EXPECT_LT(run_and_expect_pass(plan)["longest_stall_ms"], 2200);
}

// Each new port of the only channel reaches an isolated server with a probability of 2 in 5.
TEST(SearchTest, LongSearchChangesPortsFaster) {
  SimulationPlan plan = make_test_plan(5, 400, 5s);
  plan.scenario.servers.max_bundles = 500;
  plan.scenario.groups[0].profile_indexes = {dsl_profile};
  plan.scenario.traffic.interactive_interval = 200ms;
  prefer_first_server(plan);
  add_partition(plan, 1s, std::nullopt, {0, 1}, PartitionPeers::servers);
  EXPECT_LT(run_and_expect_pass(plan)["orphan_stall_ms"]["max"], 1700);
}

// The acceptances of the new sessions have left when three of the four ingress servers fail.
TEST(SearchTest, ConfirmationLeavesAFailedIngress) {
  SimulationPlan plan = make_satellite_plan(20, 9s);
  plan.scenario.servers.count = 4;
  plan.scenario.servers.publication = Publication::dns;
  prefer_first_server(plan);
  add_fault(plan, FaultKind::site_power_loss, 2s, 100ms);
  add_partition(plan, 2600ms, std::nullopt, {1, 2, 3}, PartitionPeers::sites);
  EXPECT_LT(find_latest_event<TermStarted>(plan), 4300ms);
}

// The slower channel carries nothing, and its next keepalive is 25 s away.
TEST(SearchTest, IdleChannelLeavesAnEvictedIngress) {
  SimulationPlan plan = make_test_plan(3, 10, 6s);
  prefer_first_server(plan);
  plan.scenario.traffic.interactive_sites_percent = 0;
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {1});
  Simulation simulation(plan);
  const auto count_channels_at_second_server = [&](Duration time) {
    simulation.run_until(time);
    const std::vector<size_t> site_indexes{0, 1, 2, 3, 4, 5, 6, 7, 8, 9};
    const management::Response response = simulation.query_process(get_server_host(0), site_indexes).value();
    size_t count = 0;
    for (const management::OwnedBundle& bundle : response.owned_bundles()) {
      count += std::ranges::count(bundle.channels(), 2U, &management::Channel::server_id);
    }
    return count;
  };
  EXPECT_GT(count_channels_at_second_server(1s), 3);
  EXPECT_EQ(count_channels_at_second_server(4s), 0);
  finish_and_expect_pass(simulation);
}

// Servers 1, 2, 5 and 6 lose the ledger hosts and nothing else. They are both coordinators of some of the orphans.
TEST(SearchTest, CoordinatorsWithoutTheLedgerAreEvicted) {
  SimulationPlan plan = make_test_plan(20, 100, 13s);
  plan.scenario.servers.seed_bids = {"default", "default", "default", "offload"};
  plan.scenario.traffic.interactive_sites_percent = 0;
  add_partition(plan, 1s, std::nullopt, {1, 2, 5, 6}, PartitionPeers::listed).peer_indexes = list_ledger_hosts(20);
  add_fault(plan, FaultKind::server_crash, 9s, std::nullopt, {3});
  EXPECT_EQ(run_and_expect_pass(plan)["eviction_count"], 5);
}

// Server 0 is at its limit for new bundles, and the second site is refused just before server 1 returns.
TEST(SearchTest, RefusedSiteReturnsSoonAfterASlotDoes) {
  SimulationPlan plan = make_test_plan(2, 1, 9s);
  plan.scenario.servers.max_bundles = 2;
  prefer_first_server(plan);
  add_partition(plan, 1s, 2s, {1}, PartitionPeers::all);
  add_site_group(plan, 1, 2800ms);
  EXPECT_LT(find_latest_event<SessionStarted>(plan), 5800ms);
}

// An outage of 250 ms, the round trip and the usual wait for the group add up to 1,010 ms.
TEST(SearchTest, LateSatelliteRequestIsRefusedWithoutWaitingForTheGroup) {
  SimulationPlan plan = make_satellite_plan(1, 4s);
  for (ChannelProfile& profile : plan.scenario.profiles) profile.delay = 330ms;
  add_fault(plan, FaultKind::ledger_stop, {}, 2s);
  add_blackhole(plan, {}, 240ms, FaultDirection::outbound);
  const Report report = run_and_expect_pass(plan);
  EXPECT_GT(report["refusals"]["timeout"], 0);
  EXPECT_EQ(report["joins"]["excused"], 0);
}

// The channels carry 12.5 kbit/s, and no answer arrives for 2 s.
TEST(SearchTest, RepeatedRequestsDoNotFillASlowChannel) {
  SimulationPlan plan = make_test_plan(3, 1, 4s);
  plan.scenario.groups[0].dial_window = {};
  plan.scenario.traffic.interactive_interval = 1s;
  for (ChannelProfile& profile : plan.scenario.profiles) {
    profile.rate_mbps.up = 0.0125;
    profile.queue_duration = 4s;
  }
  add_blackhole(plan, {}, 2s, FaultDirection::inbound);
  run_and_expect_pass(plan);
}

// The idle timeout releases the bundles while the channels are down, and only one server has slots when they return.
TEST(SearchTest, ReleasedBundlesResumeInAGroupWithoutSpareSlots) {
  SimulationPlan plan = make_test_plan(2, 4, 16s);
  plan.scenario.servers.max_bundles = 5;
  plan.configure_server = [](ServerOptions& options) { options.idle_timeout = 3s; };
  add_blackhole(plan, 1s, 7s);
  add_partition(plan, 7s, 2s, {1}, PartitionPeers::all);
  plan.recovery_deadline = 12s;
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["server_counters"]["bundles_released"], 4);
  EXPECT_EQ(report["sites"]["sessions"], 4);
}

}  // namespace
}  // namespace stackbond::lab
