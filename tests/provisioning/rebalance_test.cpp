#include <gmock/gmock.h>

#include "ctl/maintenance.h"

namespace stackbond {
namespace {

using testing::ElementsAre;

struct Server {
  uint32_t bundle_count = 0;
  uint32_t max_bundles = 100;
  std::string seed_bid = "default";
  // All of its bundles are in the shard of this number, whose holder is on the host of the server of that number.
  uint16_t shard_number = 0;
};

// Returns the bundle counts after the planned moves, followed by the number of moves.
std::vector<uint32_t> apply_plan(const std::vector<Server>& servers, size_t absent_bidder_count = 0) {
  std::vector<ServerLoad> loads;
  std::vector<uint32_t> counts;
  std::map<ShardId, ShardLocations> shards;
  for (const Server& server : servers) {
    ServerLoad load{.server_id = static_cast<ServerId>(loads.size() + 1),
                    .bundle_counts = {{ShardId{server.shard_number}, server.bundle_count}}};
    load.member.set_host(std::to_string(loads.size() + 1));
    shards[static_cast<ShardId>(loads.size() + 1)].holder = get_location(load.member);
    load.member.set_max_bundles(server.max_bundles);
    load.member.set_seed_bid(server.seed_bid);
    loads.push_back(load);
    counts.push_back(server.bundle_count);
  }
  counts.push_back(0);
  const ledger::RebalanceRecord record = plan_rebalance(loads, shards, absent_bidder_count);
  for (const ledger::RebalanceRecord::Transfer& transfer : record.transfers()) {
    counts.at(transfer.source_id() - 1) -= transfer.bundle_count();
    counts.at(transfer.destination_id() - 1) += transfer.bundle_count();
    counts.back() += transfer.bundle_count();
  }
  return counts;
}

TEST(Rebalance, FillsAnEmptyServer) { EXPECT_THAT(apply_plan({{45}, {46}, {0}}), ElementsAre(30, 31, 30, 30)); }

TEST(Rebalance, MovesNothingInABalancedGroup) {
  EXPECT_THAT(apply_plan({{30}, {31}, {31}}), ElementsAre(30, 31, 31, 0));
  EXPECT_THAT(apply_plan({}), ElementsAre(0));
}

TEST(Rebalance, FollowsMaxBundles) { EXPECT_THAT(apply_plan({{40}, {0, 300}}), ElementsAre(10, 30, 30)); }

TEST(Rebalance, FillsTheHighestSeedUpToItsReserveAndSkipsForwardOnly) {
  EXPECT_THAT(apply_plan({{60}, {0, 100, "offload"}, {0, 100, "forward-only"}}), ElementsAre(10, 50, 0, 50));
}

TEST(Rebalance, CountsADrainedServerForTheReserve) {
  EXPECT_THAT(apply_plan({{6, 6}, {2, 6}}, 1), ElementsAre(4, 4, 2));
}

TEST(Rebalance, DoesNotRoundUpAWholeShare) { EXPECT_THAT(apply_plan({{6, 400}, {0}, {0}}), ElementsAre(4, 1, 1, 2)); }

TEST(Rebalance, TakesNoSlotOfTheReserve) { EXPECT_THAT(apply_plan({{100}, {20}}), ElementsAre(70, 50, 30)); }

TEST(Rebalance, MovesNoBundleToTheHostOfItsHolder) {
  EXPECT_THAT(apply_plan({{45, 100, "default", 3}, {45, 100, "default", 1}, {0}}), ElementsAre(45, 30, 15, 15));
}

TEST(Rebalance, FillsAHigherSeedOnTheHostOfTheHolder) {
  EXPECT_THAT(apply_plan({{20, 100, "default", 2}, {0, 100, "offload"}}), ElementsAre(0, 20, 20));
}

}  // namespace
}  // namespace stackbond
