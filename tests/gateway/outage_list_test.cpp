#include "gateway/counters/outage_list.h"

#include <gmock/gmock.h>

#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

ledger::ShardOutage make_listed_outage(int64_t start_unix_ms, int64_t end_unix_ms, uint32_t gateway_id = 1) {
  ledger::ShardOutage outage;
  outage.set_gateway_id(gateway_id);
  outage.set_start_unix_ms(start_unix_ms);
  outage.set_end_unix_ms(end_unix_ms);
  return outage;
}

TEST(OutageListTest, OutageWithoutAStartOverwritesNoEarlierOne) {
  ledger::ShardRecord record;
  merge_outage(make_listed_outage(1000, 1258), record);
  for (const int64_t end_unix_ms : {9000, 20'000}) {
    EXPECT_TRUE(merge_outage(make_listed_outage(0, end_unix_ms), record));
    EXPECT_FALSE(merge_outage(make_listed_outage(0, end_unix_ms), record));
  }
  ASSERT_EQ(record.outages_size(), 3);
  EXPECT_EQ(record.outages(0).start_unix_ms(), 1000);
  EXPECT_EQ(record.outages(0).end_unix_ms(), 1258);
  EXPECT_EQ(record.unobserved_ms(), 258);
}

TEST(OutageListTest, SumCountsEachMillisecondOnceAndSurvivesTheEviction) {
  SeededRandom random(4);
  ledger::ShardRecord record;
  std::set<int64_t> covered_times;
  for (int64_t time = 1000; time < 100'000; time += 100) {
    const int64_t start = time + static_cast<int64_t>(random.generate_uint64() % 100);
    const int64_t end = start + static_cast<int64_t>(random.generate_uint64() % 120);
    merge_outage(make_listed_outage(start, end, 1 + random.generate_uint64() % 2), record);
    for (int64_t unix_ms = start; unix_ms < end; ++unix_ms) covered_times.insert(unix_ms);
    ASSERT_EQ(record.unobserved_ms(), covered_times.size());
  }
  EXPECT_EQ(record.outages_size(), max_outage_count);
}

// Gateway 1 holds the only shard, and gateway 2 is its standby.
class UnobservedTimeTest : public testing::Test {
 protected:
  UnobservedTimeTest() {
    group.add_pool("100.64.0.0/12", 1);
    group.run_for(2s);
  }

  GatewayGroup group;
  GatewayGroup::Node& first = group.start_gateway(1);
  GatewayGroup::Node& second = group.start_gateway(2);
};

TEST_F(UnobservedTimeTest, IncludesEveryPauseAndListsNone) {
  for (int count = 0; count < 10; ++count) {
    first.is_paused = true;
    group.run_for(100ms);
    first.is_paused = false;
    // More frequent pauses would drain the gateway.
    group.run_for(2s);
  }
  group.run_for(10s);
  EXPECT_THAT(group.read_shard().unobserved_ms(), testing::AllOf(testing::Ge(1000), testing::Le(1250)));
  EXPECT_THAT(group.read_shard().outages(), testing::IsEmpty());
}

TEST_F(UnobservedTimeTest, IncludesARouteLossThatNoProbeHasSeen) {
  first.core_port.route_loss = {group.now - 13ms, group.now};
  group.run_for(3s);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  EXPECT_EQ(group.read_shard().outages(0).start_unix_ms() * 1ms,
            first.core_port.route_loss->start_time.time_since_epoch());
  EXPECT_THAT(group.read_shard().unobserved_ms(), testing::AllOf(testing::Ge(13), testing::Le(100)));
}

TEST_F(UnobservedTimeTest, TakeoverStaysOpenAndUnservedUntilTheProbesReturn) {
  first.gateway.reset();
  second.core_port.foreign_routes = {{0, IpAddress::parse("100.64.0.0").value()}};
  group.run_for(60s);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  EXPECT_TRUE(group.read_shard().outages(0).is_open());
  EXPECT_TRUE(group.query_gateway(second, {}).gateway().shards(0).is_core_path_down());
  second.core_port.foreign_routes.clear();
  group.run_for(1s);
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  EXPECT_FALSE(group.read_shard().outages(0).is_open());
  EXPECT_FALSE(group.query_gateway(second, {}).gateway().shards(0).is_core_path_down());
  EXPECT_THAT(group.read_shard().unobserved_ms(), testing::AllOf(testing::Ge(60'000), testing::Le(60'250)));
}

}  // namespace
}  // namespace stackbond
