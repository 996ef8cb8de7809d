// Hosts that stall drain themselves, and returned ones fill up. journal/slow_hosts.md has the design.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr Duration first_stall_time = 2s;

// Pauses of 50 to 300 ms take `share` of the time.
void add_stalls(SimulationPlan& plan, FabricHost host, double share, Duration duration) {
  RandomStream random(plan.scenario.seed + host.index);
  for (Duration time = first_stall_time; time < first_stall_time + duration;) {
    const Duration pause = 50ms + random.draw_duration(250ms);
    const size_t thread_count = host.role == FabricHost::Role::server ? 2 : 1;
    for (size_t index = 0; index < thread_count; ++index) {
      plan.disturbances.push_back({.kind = DisturbanceKind::thread_pause,
                                   .start = time,
                                   .duration = pause,
                                   .host = host,
                                   .thread_index = index});
    }
    time += std::chrono::duration_cast<Duration>(pause / share);
  }
}

SimulationPlan make_slow_host_plan(uint64_t seed, Duration duration) {
  SimulationPlan plan = make_test_plan(4, 8, duration);
  plan.scenario.seed = seed;
  plan.scenario.servers.worker_count = 1;
  plan.scenario.servers.gateway_count = 3;
  plan.scenario.servers.shard_count = 4;
  plan.scenario.traffic.interactive_interval = 100ms;
  plan.is_lossless = true;
  return plan;
}

management::Response query_host(Simulation& simulation, FabricHost host) {
  for (int count = 0; count < 20; ++count) {
    if (const auto response = simulation.query_process(host)) return *response;
  }
  ADD_FAILURE() << get_host_name(host) << " does not answer";
  return {};
}

class SlowHostTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SlowHostTest, ServerAndGatewayThatStallAFifthOfTheTimeAreEmptyAfterTenSeconds) {
  SimulationPlan plan = make_slow_host_plan(GetParam(), 14s);
  prefer_first_server(plan);
  for (const FabricHost host : {get_server_host(0), get_gateway_host(0)}) add_stalls(plan, host, 0.2, 12s);
  Simulation simulation(plan);
  simulation.run_until(first_stall_time);
  EXPECT_GT(simulation.get_group().count_bundles()[0], 0);
  simulation.run_until(first_stall_time + 10s);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  EXPECT_EQ(simulation.get_group().servers[0].get_route_state(), RouteState::backup);
  EXPECT_TRUE(query_host(simulation, get_server_host(0)).server().is_slow());
  const management::GatewayStatus gateway = query_host(simulation, get_gateway_host(0)).gateway();
  EXPECT_TRUE(gateway.is_slow());
  EXPECT_EQ(gateway.shards_size(), 0);
  finish_and_expect_pass(simulation);
}

TEST_P(SlowHostTest, StallsOfEveryServerDrainNone) {
  SimulationPlan plan = make_slow_host_plan(GetParam(), 12s);
  for (size_t index = 0; index < 4; ++index) add_stalls(plan, get_server_host(index), 0.2, 10s);
  EXPECT_EQ(run_and_expect_pass(plan)["server_counters"]["moves_completed"], 0);
}

TEST_P(SlowHostTest, SlowServerTakesTheChannelsOfItsOnlyPeerIfThatIsLossy) {
  constexpr Duration loss_start_time = first_stall_time + 8s;
  SimulationPlan plan = make_slow_host_plan(GetParam(), 16s);
  plan.scenario.servers.count = 2;
  plan.scenario.traffic.interactive_interval = 20ms;
  plan.is_lossless = false;
  add_stalls(plan, get_server_host(1), 0.2, 14s);
  Fault& fault = add_fault(plan, FaultKind::fabric_loss, loss_start_time, std::nullopt, {0});
  fault.filter_scope = FilterScope::servers;
  fault.direction = FaultDirection::inbound;
  fault.drop_rule = {.loss_percent = 70, .ports = {published_port, tunnel_port}, .protocol = TransportProtocol::udp};
  Simulation simulation(plan);
  const auto& servers = simulation.get_group().servers;
  simulation.run_until(loss_start_time);
  EXPECT_EQ(servers[1].get_route_state(), RouteState::backup);
  simulation.run_until(loss_start_time + 3s);
  EXPECT_EQ(servers[0].get_route_state(), RouteState::backup);
  EXPECT_EQ(servers[1].get_route_state(), RouteState::preferred);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  finish_and_expect_pass(simulation);
}

TEST_P(SlowHostTest, OnlyHostThatCanServeDoesNotDrainItself) {
  SimulationPlan plan = make_slow_host_plan(GetParam(), 12s);
  plan.is_lossless = false;
  plan.scenario.servers.seed_bids = {"default", "forward-only", "forward-only", "forward-only"};
  for (const size_t index : {1, 2})
    add_fault(plan, FaultKind::gateway_crash, 500ms, std::nullopt).gateway_index = index;
  for (const FabricHost host : {get_server_host(0), get_gateway_host(0)}) add_stalls(plan, host, 0.2, 10s);
  Simulation simulation(plan);
  simulation.run_until(first_stall_time + 9s);
  EXPECT_FALSE(query_host(simulation, get_server_host(0)).server().is_slow());
  EXPECT_FALSE(query_host(simulation, get_gateway_host(0)).gateway().is_slow());
}

TEST_P(SlowHostTest, SlowGatewayPreventsTheDrainOfAnotherOnlyWhileItRuns) {
  SimulationPlan plan = make_slow_host_plan(GetParam(), 65s);
  plan.scenario.groups[0].count = 1;
  plan.scenario.traffic.interactive_interval = 1s;
  add_stalls(plan, get_gateway_host(0), 0.2, 38s);
  const size_t first_index = plan.disturbances.size();
  add_stalls(plan, get_gateway_host(1), 0.2, 50s);
  for (Disturbance& pause : std::span(plan.disturbances).subspan(first_index)) pause.start += 12s;
  add_fault(plan, FaultKind::gateway_crash, 41s, std::nullopt);
  Simulation simulation(plan);
  simulation.run_until(38s);
  EXPECT_TRUE(query_host(simulation, get_gateway_host(0)).gateway().is_slow());
  EXPECT_FALSE(query_host(simulation, get_gateway_host(1)).gateway().is_slow());
  simulation.run_until(62s);
  EXPECT_TRUE(query_host(simulation, get_gateway_host(1)).gateway().is_slow());
}

TEST_P(SlowHostTest, SlowHostsTakeTheWorkOfTheirOnlyPeersThatRestart) {
  SimulationPlan plan = make_slow_host_plan(GetParam(), 26s);
  plan.scenario.servers.count = 2;
  plan.scenario.servers.gateway_count = 2;
  for (const FabricHost host : {get_server_host(1), get_gateway_host(1)}) add_stalls(plan, host, 0.2, 10s);
  Simulation simulation(plan);
  simulation.run_until(14s);
  ASSERT_TRUE(query_host(simulation, get_server_host(1)).server().is_slow());
  ASSERT_TRUE(query_host(simulation, get_gateway_host(1)).gateway().is_slow());
  VirtualGroup& group = simulation.get_group();
  group.gateways[0].start_shutdown();
  simulation.run_until(19s);
  EXPECT_TRUE(group.gateways[0].is_finished());
  EXPECT_EQ(read_first_shard(simulation).holder_id(), 2);
  EXPECT_EQ(read_first_shard(simulation).source(), ledger::ShardRecord::HANDOVER);
  group.servers[0].start_shutdown();
  finish_and_expect_pass(simulation);
  EXPECT_EQ(group.count_bundles()[0], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowHostTest, testing::Range<uint64_t>(1, 4));

TEST(RefillTest, ReturnedServersGetTheirShareWithinTwentySecondsAndKeepIt) {
  constexpr size_t site_count = 200;
  SimulationPlan plan = make_test_plan(4, site_count, 30s);
  plan.scenario.groups[0].dial_window = 1s;
  plan.scenario.servers.max_bundles = 200;
  plan.scenario.traffic.interactive_interval = 1s;
  add_fault(plan, FaultKind::server_crash, 2s, 2s, {2, 3});
  Simulation simulation(plan);
  simulation.run_until(4s);
  EXPECT_THAT(simulation.get_group().count_bundles(), testing::ElementsAre(testing::_, testing::_, 0, 0));
  simulation.run_until(24s);
  const auto counts = simulation.get_group().count_bundles();
  EXPECT_THAT(counts, testing::Each(testing::AllOf(testing::Ge(40), testing::Le(60))));
  simulation.run_until(30s);
  EXPECT_EQ(simulation.get_group().count_bundles(), counts);
  EXPECT_EQ(finish_and_expect_pass(simulation)["server_counters"]["moves_completed"], counts[2] + counts[3]);
}

}  // namespace
}  // namespace stackbond::lab
