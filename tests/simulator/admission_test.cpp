#include <numeric>

#include "tests/simulator/test_plan.h"

namespace stackbond::lab {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Gt;

std::vector<size_t> count_bundles_after_joins(SimulationPlan plan) {
  Simulation simulation(std::move(plan));
  finish_and_expect_pass(simulation);
  return simulation.get_group().count_bundles();
}

std::vector<size_t> count_bundles_with_seed_bids(std::vector<std::string> seed_bids) {
  SimulationPlan plan = make_test_plan(3, 12, 1s);
  plan.scenario.groups[0].dial_window = 900ms;
  plan.scenario.servers.max_bundles = 15;
  plan.scenario.servers.seed_bids = std::move(seed_bids);
  return count_bundles_after_joins(plan);
}

TEST(SeedBidTest, DefaultSpreadsBundles) { EXPECT_THAT(count_bundles_with_seed_bids({}), Each(Gt(0))); }

TEST(SeedBidTest, ForwardOnlyOwnsNothing) {
  EXPECT_THAT(count_bundles_with_seed_bids({"forward-only"}), ElementsAre(0, Gt(0), Gt(0)));
}

// New bundles may fill 2/3 of the 15 slots.
TEST(SeedBidTest, OffloadWinsUntilItIsFull) { EXPECT_EQ(count_bundles_with_seed_bids({"default", "offload"})[1], 10); }

TEST(SeedBidTest, HighestNumberWinsAndTheNextTakesTheRest) {
  EXPECT_THAT(count_bundles_with_seed_bids({"60", "10", "9999"}), ElementsAre(2, 0, 10));
}

TEST(AdmissionTest, FullGroupRefusesExplicitlyAndStillAdoptsOrphans) {
  SimulationPlan plan = make_test_plan(3, 6, 6s);
  plan.scenario.servers.max_bundles = 3;
  add_site_group(plan, 2, 1s);
  add_fault(plan, FaultKind::server_crash, 2s, std::nullopt, {1});
  Simulation simulation(plan);

  simulation.run_until(1900ms);
  EXPECT_THAT(simulation.get_group().count_bundles(), ElementsAre(2, 2, 2));
  const Report report = finish_and_expect_pass(simulation);

  EXPECT_THAT(simulation.get_group().count_bundles(), ElementsAre(3, 0, 3));
  EXPECT_EQ(report["sites"]["connected"], 6);
  EXPECT_EQ(report["sites"]["refused"], 2);
  EXPECT_EQ(report["sites"]["sessions"], 6);
  EXPECT_GT(report["refusals"]["server_full"], 0);
}

TEST(AdmissionTest, ChannelRefusedAtMaxChannelsJoinsElsewhere) {
  SimulationPlan plan = make_test_plan(3, 10, 8s);
  plan.configure_server = [](ServerOptions& options) { options.max_channels = options.name == "server-0" ? 1 : 100; };
  Simulation simulation(plan);
  simulation.run_until(8s);

  std::vector<uint32_t> channel_counts;
  for (size_t index = 0; index < 3; ++index) {
    channel_counts.push_back(simulation.query_process(get_server_host(index)).value().server().channel_count());
  }
  EXPECT_EQ(channel_counts[0], 1);
  EXPECT_EQ(std::reduce(channel_counts.begin(), channel_counts.end()), 20);
  EXPECT_GT(finish_and_expect_pass(simulation)["refusals"]["channel_limit"], 0);
}

TEST(AdmissionTest, WithoutQuorumBundlesLoseNothingAndJoinsAreRefused) {
  SimulationPlan plan = make_test_plan(3, 2, 66s);
  add_site_group(plan, 1, 5s);
  add_fault(plan, FaultKind::ledger_stop, 1s, 60s);
  plan.recovery_deadline = 64s;

  const Report report = run_and_expect_pass(plan);

  EXPECT_GT(report["refusals"]["no_quorum"], 0);
  EXPECT_EQ(report["delivery_ratio"], Report({{"down", 1.0}, {"up", 1.0}}));
  EXPECT_EQ(report["eviction_count"], 0);
}

}  // namespace
}  // namespace stackbond::lab
