#include "gateway/shard/shard_placement.h"

#include <gmock/gmock.h>

namespace stackbond {
namespace {

std::map<ShardId, GatewayId> make_homeless_shards(uint16_t count) {
  std::map<ShardId, GatewayId> home_ids;
  for (uint16_t id = 1; id <= count; ++id) home_ids[ShardId{id}] = {};
  return home_ids;
}

// Returns how many shards each gateway holds while `failed_id` is down.
std::map<GatewayId, int> count_held_shards(const std::map<ShardId, GatewayRanking>& rankings, GatewayId failed_id) {
  std::map<GatewayId, int> counts;
  for (const auto& [shard_id, ranking] : rankings) ++counts[ranking[ranking[0] == failed_id ? 1 : 0]];
  return counts;
}

// The parameters are the numbers of gateways and of threads per gateway.
class EvenPlacementTest : public testing::TestWithParam<std::tuple<uint16_t, uint32_t>> {};

TEST_P(EvenPlacementTest, FailureAddsAnEqualShareToEachSurvivor) {
  const auto [gateway_count, thread_count] = GetParam();
  std::map<GatewayId, GatewayDescription> gateways;
  for (uint16_t id = 1; id <= gateway_count; ++id) gateways[GatewayId{id}] = {std::to_string(id), thread_count};
  const auto rankings = rank_gateways(make_homeless_shards(32), gateways);
  std::map<GatewayId, int> counts = count_held_shards(rankings, {});
  for (const auto& [failed_id, failed_count] : counts) {
    EXPECT_LT(std::abs(failed_count - 32.0 / gateway_count), 1);
    for (const auto& [id, count] : count_held_shards(rankings, failed_id)) {
      EXPECT_LT(std::abs(count - counts[id] - failed_count / (gateway_count - 1.0)), 1);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Sizes, EvenPlacementTest,
                         testing::Combine(testing::Values(2, 3, 4, 6, 9), testing::Values(1, 2, 4)));

TEST(ShardPlacementTest, StandbyIsOnAnotherHostIfThereIsOne) {
  const std::map<GatewayId, GatewayDescription> gateways{
      {GatewayId{1}, {"a"}}, {GatewayId{2}, {"a"}}, {GatewayId{3}, {"a"}}, {GatewayId{4}, {"b"}}};
  for (const auto& [shard_id, ranking] : rank_gateways(make_homeless_shards(16), gateways)) {
    EXPECT_NE(gateways.at(ranking[0]).host, gateways.at(ranking[1]).host);
  }
}

TEST(ShardPlacementTest, SharesFollowTheThreadCounts) {
  const auto rankings = rank_gateways(make_homeless_shards(32), {{GatewayId{1}, {"a", 2}}, {GatewayId{2}, {"b", 6}}});
  EXPECT_NEAR(count_held_shards(rankings, {}).at(GatewayId{1}), 8, 1);
}

TEST(ShardPlacementTest, HomeGatewayRanksFirstWhileItIsRegistered) {
  const auto rankings =
      rank_gateways({{ShardId{1}, GatewayId{2}}, {ShardId{2}, GatewayId{2}}, {ShardId{3}, GatewayId{7}}},
                    {{GatewayId{1}, {"a"}}, {GatewayId{2}, {"b"}}});
  EXPECT_EQ(rankings.at(ShardId{1}).front(), GatewayId{2});
  EXPECT_EQ(rankings.at(ShardId{2}).front(), GatewayId{2});
  EXPECT_EQ(rankings.at(ShardId{3}).front(), GatewayId{1});
}

}  // namespace
}  // namespace stackbond
