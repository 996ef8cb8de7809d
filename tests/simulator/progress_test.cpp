// A bundle that makes no progress moves, or its site is told why not. journal/health_by_progress.md has the design.

#include <map>
#include <set>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr uint16_t site_port = 4700;
constexpr uint16_t control_port = 4701;
constexpr uint16_t tunnel_port = 4702;
constexpr uint16_t trunk_port = 4703;
constexpr uint16_t ledger_port = 2379;

// Server 5 owns all bundles and hosts no ledger member. The sites also send and receive full-size packets.
SimulationPlan make_progress_plan(Duration duration) {
  SimulationPlan plan = make_test_plan(6, 8, duration);
  plan.scenario.servers.seed_bids = {"50", "50", "50", "50", "50", "offload"};
  plan.scenario.traffic.rate_mbps = {4, 2};
  plan.scenario.stall_limit = 2s;
  return plan;
}

Fault& add_filter(SimulationPlan& plan, FaultKind kind, const DropRule& rule,
                  std::vector<size_t> server_indexes = {5}) {
  Fault& fault = add_fault(plan, kind, 2s, std::nullopt, std::move(server_indexes));
  fault.drop_rule = rule;
  return fault;
}

struct PartialFailure {
  std::string name;
  FaultKind kind{};
  DropRule rule;

  friend std::ostream& operator<<(std::ostream& stream, const PartialFailure& value) { return stream << value.name; }
};

class PartialFailureTest : public testing::TestWithParam<PartialFailure> {};

TEST_P(PartialFailureTest, BundlesResumeWithinTwoSeconds) {
  for (const auto direction : {FaultDirection::both, FaultDirection::inbound, FaultDirection::outbound}) {
    for (const auto publication : {Publication::ecmp, Publication::dns}) {
      SCOPED_TRACE(testing::Message() << get_name(direction) << ' ' << get_name(publication));
      SimulationPlan plan = make_progress_plan(6s);
      plan.scenario.servers.publication = publication;
      add_filter(plan, GetParam().kind, GetParam().rule).direction = direction;
      const Report report = run_and_expect_pass(plan);
      EXPECT_EQ(report["sites"]["sessions"], 8);
      EXPECT_LE(report["sites"]["owner_changes"], 8);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Kinds, PartialFailureTest,
    testing::Values(PartialFailure{"large_packets", FaultKind::fabric_mtu_mismatch, {.mtu_bytes = 1500}},
                    PartialFailure{"site_port", FaultKind::port_block, {.ports = {site_port}}},
                    PartialFailure{
                        "control_port", FaultKind::port_block, {100, 0, {control_port}, TransportProtocol::udp}},
                    PartialFailure{"tunnel_port", FaultKind::port_block, {.ports = {tunnel_port}}},
                    PartialFailure{"trunk_port", FaultKind::port_block, {.ports = {trunk_port}}},
                    PartialFailure{"ledger_port", FaultKind::port_block, {.ports = {ledger_port}}},
                    PartialFailure{"site_and_tunnel_ports", FaultKind::port_block, {.ports = {site_port, tunnel_port}}},
                    PartialFailure{"loss_10", FaultKind::fabric_loss, {.loss_percent = 10}},
                    PartialFailure{"loss_30", FaultKind::fabric_loss, {.loss_percent = 30}},
                    PartialFailure{"loss_50", FaultKind::fabric_loss, {.loss_percent = 50}}));

// The faulty server owns no bundle, so nothing moves and its route stays.
TEST(ProgressTest, IngressServerThatDropsLargePacketsLimitsNoChannel) {
  SimulationPlan plan = make_test_plan(2, 8, 12s);
  prefer_first_server(plan);
  plan.scenario.traffic.rate_mbps = {1, 48};
  plan.scenario.traffic.burst_off = {};
  add_filter(plan, FaultKind::fabric_mtu_mismatch, {.mtu_bytes = 1400}, {1});
  EXPECT_EQ(run_and_expect_pass(plan)["delivery_ratio"]["up"], 1.0);
}

TEST(ProgressTest, ServerThatLosesItsBundlesWinsNoneAndWithdrawsItsRouteForAWhile) {
  SimulationPlan plan = make_progress_plan(10s);
  add_filter(plan, FaultKind::port_block, {.ports = {site_port, tunnel_port}}).duration = 2s;
  add_site_group(plan, 4, 5s);
  Simulation simulation(plan);
  const VirtualServer& server = simulation.get_group().servers[5];

  simulation.run_until(7s);
  EXPECT_EQ(simulation.get_group().count_bundles()[5], 0);
  EXPECT_EQ(server.get_route_state(), RouteState::backup);
  simulation.run_until(9s);
  EXPECT_EQ(server.get_route_state(), RouteState::preferred);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["server_counters"]["stall_moves"], 8);
  EXPECT_EQ(report["eviction_count"], 0);
}

// The isolated servers still reach the core, the sites and the holder, which has lost its lease.
TEST(ProgressTest, ServerThatIsIsolatedWithAHolderLowersItsRouteWhenTheLeaseEnds) {
  for (const size_t first_isolated_index : {5, 4}) {
    SimulationPlan plan = make_progress_plan(10s);
    plan.scenario.servers.gateway_count = 3;
    Simulation simulation(plan);
    simulation.run_until(2s);
    VirtualGroup& group = simulation.get_group();
    const FabricHost holder = get_gateway_host(read_first_shard(simulation).holder_id() - 1);
    std::vector<FabricHost> isolated_hosts{holder};
    std::vector<FabricHost> other_hosts;
    for (const VirtualServer& server : group.servers) {
      (server.get_host().index >= first_isolated_index ? isolated_hosts : other_hosts).push_back(server.get_host());
    }
    for (const VirtualGateway& gateway : group.gateways) {
      if (gateway.get_host() != holder) other_hosts.push_back(gateway.get_host());
    }
    HostPairs pairs;
    for (const FabricHost isolated : isolated_hosts) {
      for (const FabricHost other : other_hosts) pairs.insert({{isolated, other}, {other, isolated}});
    }
    group.infrastructure.fabric.set_blocked_pairs(pairs);

    simulation.run_until(2700ms);
    for (const VirtualServer& server : group.servers) {
      const size_t index = server.get_host().index;
      EXPECT_EQ(server.get_route_state(), index >= first_isolated_index ? RouteState::backup : RouteState::preferred)
          << "server " << index << ", first_isolated_index " << first_isolated_index;
    }
  }
}

// The shards whose holder and standby are both isolated keep their leases.
TEST(ProgressTest, ServersThatAreIsolatedWithAMinorityOfTheLeasesLowerTheirRoutes) {
  SimulationPlan plan = make_progress_plan(20s);
  plan.scenario.servers.gateway_count = 5;
  plan.scenario.servers.shard_count = 32;
  Simulation simulation(plan);
  simulation.run_until(10s);
  VirtualGroup& group = simulation.get_group();
  const ledger::ShardRecord shard = read_first_shard(simulation);
  const std::set isolated_hosts{get_gateway_host(shard.holder_id() - 1), get_gateway_host(shard.standby_id() - 1),
                                get_server_host(4), get_server_host(5)};
  HostPairs pairs;
  const auto block_host = [&](FabricHost other) {
    if (isolated_hosts.contains(other)) return;
    for (const FabricHost isolated : isolated_hosts) pairs.insert({{isolated, other}, {other, isolated}});
  };
  for (const VirtualServer& server : group.servers) block_host(server.get_host());
  for (const VirtualGateway& gateway : group.gateways) block_host(gateway.get_host());
  group.infrastructure.fabric.set_blocked_pairs(pairs);

  for (const Duration time : {10700ms, 13000ms}) {
    simulation.run_until(time);
    for (const VirtualServer& server : group.servers) {
      EXPECT_EQ(server.get_route_state(),
                isolated_hosts.contains(server.get_host()) ? RouteState::backup : RouteState::preferred)
          << "server " << server.get_host().index << ", time_ms " << time / 1ms;
    }
  }
}

// The sites reach only server 4, which is cut off from their owner. No monitor majority evicts either.
SimulationPlan make_partition_plan() {
  SimulationPlan plan = make_progress_plan(8s);
  plan.scenario.groups[0].count = 30;
  plan.scenario.traffic.rate_mbps = {};
  add_partition(plan, 500ms, std::nullopt, {0, 1, 2, 3, 5}, PartitionPeers::sites);
  add_partition(plan, 4s, std::nullopt, {4}, PartitionPeers::listed).peer_indexes = {5};
  return plan;
}

TEST(ProgressTest, BundleLeavesAnOwnerThatItsOnlyIngressServerCannotReach) {
  Simulation simulation(make_partition_plan());
  EXPECT_EQ(finish_and_expect_pass(simulation)["eviction_count"], 0);
  EXPECT_EQ(simulation.get_group().count_bundles()[4], 30);
}

TEST(ProgressTest, RestartedSiteJoinsAnOwnerThatItsOnlyIngressServerCannotReachAndMoves) {
  SimulationPlan plan = make_partition_plan();
  plan.scenario.stall_limit = 3s;
  add_fault(plan, FaultKind::site_power_loss, 4s, 100ms);
  plan.recovery_deadline = 7s;
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["connected"], 30);
}

// Six servers have lost the ledger and are not evicted yet. They are both coordinators of some of the orphans.
TEST(ProgressTest, OrphanResumesAlthoughBothCoordinatorsHaveLostTheLedger) {
  SimulationPlan plan = make_test_plan(12, 100, 6s);
  plan.scenario.servers.max_bundles = 200;
  plan.scenario.servers.seed_bids = {"default", "default", "default", "offload"};
  plan.scenario.traffic.interactive_interval = 100ms;
  plan.scenario.stall_limit = 2s;
  add_filter(plan, FaultKind::port_block, {.ports = {ledger_port}}, {1, 5, 6, 8, 10, 11});
  add_fault(plan, FaultKind::server_crash, 3200ms, std::nullopt, {3});
  EXPECT_GT(run_and_expect_pass(plan)["server_counters"]["stall_moves"], 0);
}

// The owner would be evicted only at 8.3 s.
TEST(ProgressTest, RestartedSiteLeavesAnOwnerThatAloneHasLostTheLedger) {
  SimulationPlan plan = make_progress_plan(6s);
  add_filter(plan, FaultKind::port_block, {.ports = {ledger_port}});
  add_fault(plan, FaultKind::site_power_loss, 2200ms, 100ms);
  plan.recovery_deadline = 5s;
  EXPECT_EQ(run_and_expect_pass(plan)["server_counters"]["stall_moves"], 8);
}

TEST(ProgressTest, LossOnTheWholeFabricMovesNothing) {
  SimulationPlan plan = make_progress_plan(12s);
  plan.scenario.stall_limit = 1s;
  add_filter(plan, FaultKind::fabric_loss, {.loss_percent = 3}, {}).filter_scope = FilterScope::fabric;
  EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 0);
}

TEST(ProgressTest, FaultsThatNoOtherOwnerCuresMoveNothing) {
  const std::map<std::string, std::function<void(SimulationPlan&)>> faults{
      {"power blip", [](auto& plan) { add_fault(plan, FaultKind::site_power_loss, 2s, 2s); }},
      {"channels", [](auto& plan) { add_blackhole(plan, 2s, 4s); }},
      {"channels up", [](auto& plan) { add_blackhole(plan, 2s, 4s, FaultDirection::outbound); }},
      {"channels down", [](auto& plan) { add_blackhole(plan, 2s, 4s, FaultDirection::inbound); }},
      {"all servers",
       [](auto& plan) {
         add_fault(plan, FaultKind::server_pause, 2s, 2s, {0, 1, 2, 3, 4, 5});
       }},
      {"only gateway", [](auto& plan) {
         plan.scenario.servers.gateway_count = 1;
         add_fault(plan, FaultKind::gateway_crash, 2s, 4s);
       }}};
  for (const auto& [name, add_faults] : faults) {
    SimulationPlan plan = make_progress_plan(9s);
    plan.scenario.stall_limit = 3s;
    add_faults(plan);
    EXPECT_EQ(run_and_expect_pass(plan)["sites"]["owner_changes"], 0) << name;
  }
}

// Each server has two bundles and one free slot.
TEST(ProgressTest, OrphansWithoutASlotAreToldWithinTwoSeconds) {
  SimulationPlan plan = make_test_plan(6, 12, 6s);
  plan.scenario.servers.max_bundles = 3;
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {0, 4, 5});
  Simulation simulation(plan);
  std::set<uint32_t> refused_sites;
  simulation.set_event_observer([&](const Event& event) {
    const auto* refusal = std::get_if<ResumptionRefused>(&event.data);
    if (refusal != nullptr && refusal->reason == RefusalReason::server_full && event.time < 4s)
      refused_sites.insert(event.site_index);
  });
  EXPECT_EQ(finish_and_expect_pass(simulation)["sites"]["owner_changes"], 3);
  EXPECT_EQ(refused_sites.size(), 3);
}

TEST(ProgressTest, OneOffloadServerAmongManyTakesEveryBundle) {
  SimulationPlan plan = make_test_plan(96, 200, 1500ms);
  plan.scenario.servers.max_bundles = 300;
  plan.scenario.groups[0].dial_window = 1s;
  plan.scenario.traffic.interactive_sites_percent = 0;
  prefer_first_server(plan);
  Simulation simulation(plan);
  simulation.run_until(1500ms);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 200);
}

}  // namespace
}  // namespace stackbond::lab
