// Groups that are large enough for several cells. journal/cells.md has the design.

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

SimulationPlan make_cell_plan(size_t server_count, size_t site_count, Duration duration) {
  SimulationPlan plan = make_test_plan(server_count, site_count, duration);
  plan.scenario.servers.worker_count = 1;
  plan.scenario.servers.gateway_count = server_count / 4;
  plan.scenario.servers.shard_count = 16;
  plan.scenario.groups[0].dial_window = 1s;
  plan.scenario.traffic.interactive_interval = 500ms;
  return plan;
}

using OwnerAndHolder = std::pair<uint32_t, uint32_t>;

std::vector<OwnerAndHolder> list_bundle_trunks(const VirtualGroup& group, size_t site_count) {
  std::vector<OwnerAndHolder> trunks;
  for (size_t index = 0; index < site_count; ++index) {
    const ledger::BundleRecord bundle = group.read_bundle_record(index);
    trunks.emplace_back(bundle.owner_id(),
                        group.read_shard_record(static_cast<ShardId>(bundle.gateway_id())).holder_id());
  }
  return trunks;
}

TEST(CellTest, OrphansLeaveTheirCellAndReturn) {
  constexpr size_t site_count = 960;
  SimulationPlan plan = make_cell_plan(16, site_count, 30s);
  plan.scenario.traffic.interactive_sites_percent = 10;
  add_fault(plan, FaultKind::server_crash, 3s, 2s, {2, 3});
  Simulation simulation(plan);
  const VirtualGroup& group = simulation.get_group();
  const auto is_balanced = testing::Each(testing::AllOf(testing::Ge(48), testing::Le(72)));
  simulation.run_until(3s);
  const std::vector<OwnerAndHolder> first_trunks = list_bundle_trunks(group, site_count);
  const std::set<OwnerAndHolder> cell_trunks(first_trunks.begin(), first_trunks.end());
  const auto count_strays = [&] {
    return std::ranges::count_if(list_bundle_trunks(group, site_count),
                                 [&](const OwnerAndHolder& trunk) { return !cell_trunks.contains(trunk); });
  };
  EXPECT_EQ(cell_trunks.size(), 16);
  EXPECT_THAT(group.count_bundles(), is_balanced);
  simulation.run_until(5s);
  EXPECT_GT(count_strays(), 30);
  simulation.run_until(25s);
  EXPECT_LT(count_strays(), 10);
  const std::vector<size_t> counts = group.count_bundles();
  EXPECT_THAT(counts, is_balanced);
  simulation.run_until(30s);
  EXPECT_EQ(group.count_bundles(), counts);
  EXPECT_LT(finish_and_expect_pass(simulation)["server_counters"]["moves_completed"], 200);
}

// A gateway has trunks from its monitors, its own cell, and the cells of the up to three shards for which it stands
// by. A cell has at most five servers.
TEST(CellTest, LargeGroupHasFewConnectionsAndSurvivesARack) {
  constexpr size_t server_count = 64;
  SimulationPlan plan = make_cell_plan(server_count, 2 * server_count, 3500ms);
  plan.scenario.servers.shard_count = server_count / 2;
  add_fault(plan, FaultKind::server_crash, 1500ms, std::nullopt, {1, 2, 3, 4, 5, 6, 7, 8, 9, 10});
  add_fault(plan, FaultKind::gateway_crash, 1500ms, std::nullopt);
  Simulation simulation(plan);
  simulation.run_until(1200ms);
  for (size_t index = 0; index < server_count / 4; ++index) {
    const management::GatewayStatus status = simulation.query_process(get_gateway_host(index)).value().gateway();
    EXPECT_THAT(status.trunk_count(), testing::AllOf(testing::Ge(8), testing::Le(8 + 4 * 5)));
    ASSERT_EQ(status.shards_size(), 2);
    EXPECT_EQ(status.shards(0).witness_ids_size(), 24);
  }
  EXPECT_LT(finish_and_expect_pass(simulation)["longest_stall_ms"], 2000);
}

}  // namespace
}  // namespace stackbond::lab
