// An owner avoids the host of its holder. journal/owner_placement.md has the design.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

constexpr size_t separated_site_count = 12;

// Each host runs the server and the gateway of its index.
SimulationPlan make_shared_host_plan(size_t host_count, Duration duration, uint64_t seed = 1) {
  SimulationPlan plan = make_test_plan(host_count, separated_site_count, duration);
  plan.scenario.seed = seed;
  plan.scenario.servers.gateway_count = host_count;
  plan.scenario.servers.shard_count = 8;
  plan.scenario.groups[0].dial_start = 5s;
  plan.scenario.traffic.interactive_interval = 50ms;
  plan.configure_server = [](ServerOptions& options) {
    options.host = get_gateway_host(to_underlying(options.server_id) - 1).get_address().to_string();
  };
  return plan;
}

struct SharedHostCounts {
  size_t with_holder = 0;
  size_t with_standby = 0;
};

SharedHostCounts count_shared_hosts(Simulation& simulation) {
  VirtualGroup& group = simulation.get_group();
  SharedHostCounts counts;
  for (size_t index = 0; index < separated_site_count; ++index) {
    const ledger::BundleRecord bundle = group.read_bundle_record(index);
    ledger::ShardRecord shard;
    EXPECT_TRUE(shard.ParseFromString(
        group.infrastructure.ledger.read_key(make_shard_key(ShardId(bundle.gateway_id()))).value));
    EXPECT_NE(bundle.owner_id(), 0);
    counts.with_holder += bundle.owner_id() == shard.holder_id() ? 1 : 0;
    counts.with_standby += bundle.owner_id() == shard.standby_id() ? 1 : 0;
  }
  return counts;
}

size_t sum_colocated_counts(Simulation& simulation) {
  size_t count = 0;
  for (const VirtualServer& server : simulation.get_group().servers)
    count += simulation.query_process(server.get_host()).value().server().colocated_bundle_count();
  return count;
}

class HostSeparationSeedTest : public testing::TestWithParam<uint64_t> {};

TEST_P(HostSeparationSeedTest, NoBundleSharesAHostWithItsHolderBeforeOrAfterAHostCrash) {
  RandomStream random(GetParam());
  const size_t host_count = 3 + random.draw_index(3);
  const size_t failed_index = random.draw_index(host_count);
  const Duration start = 6s + random.draw_duration(1s);
  SimulationPlan plan = make_shared_host_plan(host_count, 26s, GetParam());
  plan.is_crash_announced = random.draw_index(2) == 0;
  add_fault(plan, FaultKind::server_crash, start, 5s, {failed_index});
  add_fault(plan, FaultKind::gateway_crash, start, 5s).gateway_index = failed_index;
  Simulation simulation(plan);

  simulation.run_until(6s);
  EXPECT_EQ(count_shared_hosts(simulation).with_holder, 0);
  EXPECT_EQ(count_shared_hosts(simulation).with_standby, 0);
  simulation.run_until(start + 4s);
  EXPECT_EQ(count_shared_hosts(simulation).with_holder, 0);
  simulation.run_until(25s);
  EXPECT_EQ(count_shared_hosts(simulation).with_holder, 0);
  EXPECT_EQ(sum_colocated_counts(simulation), 0);
  // At most the packet that is in flight at a failed holder.
  const Report report = finish_and_expect_pass(simulation);
  const Report& up = report["traffic"]["up"];
  EXPECT_LE(up["offered_interactive_packets"].get<size_t>() - up["delivered_interactive_packets"].get<size_t>(),
            separated_site_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, HostSeparationSeedTest, testing::Range<uint64_t>(1, 9));

TEST(HostSeparationTest, BundlesLeaveWithoutLossWhenAHandoverBringsTheirShard) {
  Simulation simulation(make_shared_host_plan(3, 14s));
  simulation.run_until(6s);
  for (const uint16_t gateway_number : {1, 2}) {
    simulation.get_group().infrastructure.ledger.apply_transaction(
        {.writes = {{make_drain_key(GatewayId{gateway_number}), ""}}});
    simulation.run_until(6s + gateway_number * 3500ms);
  }
  EXPECT_EQ(simulation.get_group().count_bundles()[2], 0);
  const Report report = finish_and_expect_pass(simulation);
  EXPECT_GT(report["server_counters"]["moves_completed"], 0);
  EXPECT_EQ(report["delivery_ratio"]["up"], 1.0);
  EXPECT_EQ(report["delivery_ratio"]["down"], 1.0);
}

TEST(HostSeparationTest, HigherSeedKeepsItsBundlesAndReportsThem) {
  SimulationPlan plan = make_shared_host_plan(3, 10s);
  prefer_first_server(plan);
  Simulation simulation(plan);
  simulation.run_until(9s);
  EXPECT_EQ(simulation.get_group().count_bundles()[0], separated_site_count);
  EXPECT_GT(count_shared_hosts(simulation).with_holder, 0);
  EXPECT_EQ(sum_colocated_counts(simulation), count_shared_hosts(simulation).with_holder);
  EXPECT_FALSE(simulation.query_process(get_server_host(0)).value().server().is_moving_bundles());
  EXPECT_EQ(finish_and_expect_pass(simulation)["sites"]["owner_changes"], 0);
}

// The second server receives nothing from the sites, and still bids.
TEST(HostSeparationTest, StalledBundleStaysOnTheHostOfItsHolder) {
  SimulationPlan plan = make_shared_host_plan(2, 30s);
  plan.scenario.traffic.rate_mbps = {4, 2};
  Fault& fault = add_fault(plan, FaultKind::port_block, 7s, std::nullopt, {1});
  fault.drop_rule = {.ports = {published_port, tunnel_port}};
  const Report report = run_and_expect_pass(plan);
  EXPECT_GT(report["server_counters"]["stall_moves"], 0);
  EXPECT_EQ(report["server_counters"]["moves_completed"], 0);
}

}  // namespace
}  // namespace stackbond::lab
