// The bundles leave a server whose link loses datagrams. journal/tunnel_loss.md has the design.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr size_t lossy_site_count = 4;
constexpr Duration loss_duration = 3s;

struct LossCase {
  SimulationPlan plan;
  Duration start{};
};

// Server 0 owns all bundles. Only UDP of the channels and the tunnels is lost, so its heartbeats and trunks work.
LossCase draw_loss_case(uint64_t seed, double min_percent, double max_percent, FilterScope scope) {
  RandomStream random(seed);
  LossCase result{make_test_plan(3 + random.draw_index(5), lossy_site_count, 14s), 1500ms + random.draw_duration(1s)};
  SimulationPlan& plan = result.plan;
  plan.scenario.seed = seed;
  plan.scenario.stall_limit = 2s;
  plan.scenario.servers.worker_count = 1 + random.draw_index(2);
  prefer_first_server(plan);
  Fault& fault = add_fault(plan, FaultKind::fabric_loss, result.start, loss_duration, {0});
  fault.filter_scope = scope;
  fault.direction = static_cast<FaultDirection>(random.draw_index(enumerator_count<FaultDirection>));
  fault.drop_rule = {.loss_percent = min_percent + (max_percent - min_percent) * random.draw_uniform(),
                     .ports = {published_port, tunnel_port},
                     .protocol = TransportProtocol::udp};
  return result;
}

class TunnelLossTest : public testing::TestWithParam<uint64_t> {};

TEST_P(TunnelLossTest, BundlesLeaveALossyServerWithinTwoSeconds) {
  const auto [plan, start] = draw_loss_case(GetParam(), 45, 80, FilterScope::servers);
  SCOPED_TRACE(describe_plan(plan));
  Simulation simulation(plan);
  const auto query_status = [&] { return simulation.query_process(get_server_host(0)).value().server(); };

  simulation.run_until(start + 2s);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  EXPECT_EQ(simulation.get_group().servers[0].get_route_state(), RouteState::backup);
  EXPECT_TRUE(query_status().has_tunnel_loss());
  simulation.run_until(start + loss_duration + 7s);
  EXPECT_FALSE(query_status().has_tunnel_loss());
  EXPECT_FALSE(query_status().is_demoted());
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["server_counters"]["own_demotions"], 1);
  EXPECT_EQ(report["sites"]["owner_changes"], lossy_site_count);
}

// Its heartbeats and its reports are lost too, so it may be evicted and register again. It wins a new bundle if its own
// auction has lost all other bids, and must give that up too.
TEST_P(TunnelLossTest, BundlesLeaveAServerThatLosesAllKindsOfUdp) {
  auto [plan, start] = draw_loss_case(GetParam(), 45, 80, FilterScope::servers);
  plan.scenario.faults[0].drop_rule.ports.clear();
  plan.scenario.faults[0].duration.reset();
  add_site_group(plan, lossy_site_count, 9s);
  SCOPED_TRACE(describe_plan(plan));
  Simulation simulation(plan);
  for (const Duration time : std::array<Duration, 4>{start + 2s, 8900ms, 11s, 14s}) {
    simulation.run_until(time);
    EXPECT_EQ(simulation.get_group().count_bundles()[0], 0) << to_seconds(time);
  }
  finish_and_expect_pass(simulation);
}

TEST_P(TunnelLossTest, BundlesLeaveTheLossyOneOfTwoServers) {
  auto [plan, start] = draw_loss_case(GetParam(), 45, 80, FilterScope::servers);
  plan.scenario.servers.count = 2;
  plan.scenario.faults[0].direction = FaultDirection::inbound;
  SCOPED_TRACE(describe_plan(plan));
  Simulation simulation(plan);
  simulation.run_until(start + 2s);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], 0);
  EXPECT_TRUE(simulation.query_process(get_server_host(0)).value().server().has_tunnel_loss());
  EXPECT_EQ(finish_and_expect_pass(simulation)["server_counters"]["own_demotions"], 1);
}

TEST_P(TunnelLossTest, ChannelsLeaveAServerWhosePublishedPortIsLossy) {
  auto [plan, start] = draw_loss_case(GetParam(), 45, 80, FilterScope::servers);
  plan.scenario.servers.count = 3;
  plan.scenario.groups[0].count = 24;
  plan.scenario.duration = 6s;
  plan.scenario.faults[0].direction = FaultDirection::inbound;
  plan.scenario.faults[0].drop_rule.ports = {published_port};
  SCOPED_TRACE(describe_plan(plan));
  Simulation simulation(plan);
  const auto query_status = [&](Duration time) {
    simulation.run_until(time);
    return simulation.query_process(get_server_host(0)).value().server();
  };
  const auto measure_datagram_rate = [&](Duration time) {
    const uint64_t start_count = query_status(time).counters().at("site_datagrams_received");
    return static_cast<double>(query_status(time + 900ms).counters().at("site_datagrams_received") - start_count);
  };
  const double stay_rate =
      measure_datagram_rate(start - 1s) * (1 - plan.scenario.faults[0].drop_rule.loss_percent / 100);
  EXPECT_TRUE(query_status(start + 2s).has_ingress_loss());
  // The channels that carry no packets have no reason to leave.
  EXPECT_LT(measure_datagram_rate(start + 2s), stay_rate / 5);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_EQ(report["server_counters"]["own_demotions"], 0);
  EXPECT_EQ(report["sites"]["owner_changes"], 0);
}

TEST_P(TunnelLossTest, LossOfTheSitesChannelsDemotesNobody) {
  RandomStream random(GetParam());
  SimulationPlan plan = make_test_plan(2 + random.draw_index(4), 4 + random.draw_index(12), 6s);
  plan.scenario.seed = GetParam();
  for (ChannelProfile& profile : plan.scenario.profiles) profile.loss_percent = 40 * random.draw_uniform();
  SCOPED_TRACE(describe_plan(plan));
  EXPECT_EQ(Simulation(plan).finish()["server_counters"]["own_demotions"], 0);
}

TEST_P(TunnelLossTest, LossOfTheWholeFabricDemotesNobody) {
  const SimulationPlan plan = draw_loss_case(GetParam(), 2, 35, FilterScope::fabric).plan;
  SCOPED_TRACE(describe_plan(plan));
  const Report report = run_and_expect_pass(plan);
  EXPECT_EQ(report["server_counters"]["own_demotions"], 0);
  EXPECT_EQ(report["sites"]["owner_changes"], 0);
  EXPECT_EQ(report["eviction_count"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, TunnelLossTest, testing::Range<uint64_t>(1, 13));

// The same datagrams may be lost on the site's line, so the server must stay ready.
bool is_lossy_ingress_of_only_site_named(uint64_t seed) {
  auto [plan, start] = draw_loss_case(seed, 60, 80, FilterScope::servers);
  plan.scenario.groups[0].count = 1;
  plan.scenario.groups[0].profile_indexes = {dsl_profile};
  plan.scenario.duration = start + 6s;
  Fault& fault = plan.scenario.faults[0];
  fault.direction = FaultDirection::inbound;
  fault.duration.reset();
  fault.drop_rule.ports = {published_port};
  const auto query_status = [](Simulation& simulation, size_t index) {
    return simulation.query_process(get_server_host(index)).value().server();
  };
  Simulation trial(plan);
  trial.run_until(start - 100ms);
  size_t ingress_index = 0;
  while (query_status(trial, ingress_index).channel_count() == 0) ++ingress_index;
  fault.server_indexes = {ingress_index};
  SCOPED_TRACE(describe_plan(plan));

  Simulation simulation(plan);
  simulation.run_until(start + 5s);
  for (size_t index = 0; index < plan.scenario.servers.count; ++index) {
    const management::ServerStatus status = query_status(simulation, index);
    EXPECT_TRUE(!status.has_lossy_site() || index == ingress_index) << index;
    EXPECT_TRUE(status.is_ready()) << index;
  }
  return query_status(simulation, ingress_index).has_lossy_site();
}

// In about 1 of 300 cases the site leaves after a single run of losses, which looks like an interruption.
TEST(IngressLossTest, TheOnlySiteShowsWhichPublishedPortIsLossy) {
  int named_count = 0;
  for (uint64_t seed = 1; seed <= 16; ++seed) named_count += is_lossy_ingress_of_only_site_named(seed) ? 1 : 0;
  EXPECT_GE(named_count, 14);
}

}  // namespace
}  // namespace stackbond::lab
