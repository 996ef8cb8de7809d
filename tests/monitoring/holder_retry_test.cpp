#include "operations/holder_retry.h"

#include <gtest/gtest.h>

namespace stackbond::ctl {
namespace {

struct HolderAttempt {
  uint32_t holder_id;
  HolderQueryResult result;
};

size_t count_holder_queries(const std::vector<HolderAttempt>& attempts, Duration timeout = 3600s) {
  size_t query_count = 0;
  const auto read_group = [&] {
    GroupView group;
    group.shards[ShardId{1}].set_holder_id(attempts.at(query_count).holder_id);
    return group;
  };
  retry_during_handover(read_group, timeout, [&](const GroupView& group) {
    const HolderAttempt& attempt = attempts.at(query_count++);
    EXPECT_EQ(group.shards.at(ShardId{1}).holder_id(), attempt.holder_id);
    return attempt.result;
  });
  return query_count;
}

TEST(HolderRetryTest, RepeatsUntilTheSuccessorServesTheShard) {
  using enum HolderQueryResult;
  EXPECT_EQ(count_holder_queries({{1, counters_missing}, {1, counters_missing}, {2, counters_missing}, {2, complete}}),
            4U);
}

TEST(HolderRetryTest, RepeatsAFailedQueryOnlyAfterAChangeOfHolder) {
  using enum HolderQueryResult;
  EXPECT_EQ(count_holder_queries({{1, failed}, {2, complete}}), 2U);
  EXPECT_EQ(count_holder_queries({{1, failed}, {1, complete}}), 1U);
}

TEST(HolderRetryTest, StopsAtTheTimeout) {
  EXPECT_EQ(count_holder_queries({{1, HolderQueryResult::counters_missing}}, 0s), 1U);
}

// Gateway 1 is the recorded holder of shard 7. Each sample has the "shards" of gateways 1 and 2.
size_t count_gateway_queries(std::string_view samples_text) {
  const Json samples = Json::parse(samples_text);
  GroupView group;
  group.shards[ShardId{7}].set_holder_id(1);
  size_t query_count = 0;
  retry_until_shards_are_listed(group, 3600s, [&] {
    Json gateways = Json::array();
    for (const Json& shards : samples.at(query_count++))
      gateways.push_back({{"id", gateways.size() + 1}, {"shards", shards}});
    return gateways;
  });
  return query_count;
}

TEST(HolderRetryTest, RepeatsTheGatewayQueriesWhileAShardIsBetweenHolders) {
  EXPECT_EQ(count_gateway_queries("[[[], []], [[], []], [[], [7]]]"), 3U);
  EXPECT_EQ(count_gateway_queries("[[[7], []]]"), 1U);
}

TEST(HolderRetryTest, DoesNotRepeatTheGatewayQueriesForAnUnreachableHolder) {
  EXPECT_EQ(count_gateway_queries("[[null, []]]"), 1U);
}

}  // namespace
}  // namespace stackbond::ctl
