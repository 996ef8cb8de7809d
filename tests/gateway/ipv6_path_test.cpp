#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"
#include "wire/readiness.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, whose pool has both families, and gateway 2 is its standby.
class Ipv6PathTest : public testing::Test {
 protected:
  Ipv6PathTest() {
    group.add_pool("100.64.0.0/16", 1, 0, "2001:db8::/48");
    group.run_for(2s);
    group.take_transcript();
  }

  Duration measure_until_serving(GatewayGroup::Node& node) {
    const TimePoint start_time = group.now;
    while (node.gateway->get_role_name(ShardId{1}) != "holder" && group.now < start_time + 10s) group.run_for(5ms);
    return group.now - start_time;
  }

  GatewayGroup group;
  GatewayGroup::Node& first = group.start_gateway(1);
  GatewayGroup::Node& second = group.start_gateway(2);
};

TEST_F(Ipv6PathTest, HolderWithoutIpv6YieldsUntilIpv6Returns) {
  const TimePoint start_time = group.now;
  first.core_port.drops_ipv6 = true;
  const Duration duration = measure_until_serving(second);
  EXPECT_LT(duration, 500ms);
  group.take_transcript();
  group.run_for(10s);
  EXPECT_THAT(group.take_transcript(), testing::IsEmpty());
  EXPECT_EQ(group.read_shard().standby_id(), 1);
  EXPECT_TRUE(find_unreadiness_cause(group.query_gateway(first, {}).gateway()));
  ASSERT_EQ(group.read_shard().outages_size(), 1);
  const ledger::ShardOutage outage = group.read_shard().outages(0);
  EXPECT_LE(outage.start_unix_ms() * 1ms, start_time.time_since_epoch());
  EXPECT_NEAR(outage.end_unix_ms(), (start_time + duration).time_since_epoch() / 1ms, 50);
  first.core_port.drops_ipv6 = false;
  EXPECT_LT(measure_until_serving(first), 1s);
}

TEST_F(Ipv6PathTest, GatewaysWithoutIpv6MoveNothingUntilADrain) {
  first.core_port.drops_ipv6 = second.core_port.drops_ipv6 = true;
  group.run_for(10s);
  EXPECT_THAT(group.take_transcript(), testing::IsEmpty());
  EXPECT_TRUE(group.query_gateway(first, {}).gateway().shards(0).lacks_ipv6());
  EXPECT_TRUE(group.read_shard().outages(0).is_open());
  group.store.write_key(make_drain_key(GatewayId{1}), "");
  EXPECT_LT(measure_until_serving(second), 500ms);
}

TEST_F(Ipv6PathTest, ThirdGatewayReplacesHolderAndStandbyWithoutIpv6) {
  GatewayGroup::Node& third = group.start_gateway(3);
  group.run_for(5s);
  const bool is_second_standby = group.read_shard().standby_id() == 2;
  first.core_port.drops_ipv6 = (is_second_standby ? second : third).core_port.drops_ipv6 = true;
  EXPECT_LT(measure_until_serving(is_second_standby ? third : second), 3s);
  group.run_for(5s);
  group.take_transcript();
  group.run_for(10s);
  EXPECT_THAT(group.take_transcript(), testing::IsEmpty());
}

TEST_F(Ipv6PathTest, GatewayWithoutIpv6ReplacesAStandbyWithoutTheLedger) {
  GatewayGroup::Node& third = group.start_gateway(3);
  group.run_for(5s);
  const bool is_second_standby = group.read_shard().standby_id() == 2;
  GatewayGroup::Node& standby = is_second_standby ? third : second;
  GatewayGroup::Node& other = is_second_standby ? second : third;
  other.core_port.drops_ipv6 = true;
  group.run_for(4s);
  ASSERT_EQ(group.read_shard().standby_id(), to_underlying(standby.options.gateway_id));
  standby.has_ledger_link = standby.reports_quorum = false;
  for (int count = 0; count < 3; ++count) {
    group.run_for(2500ms);
    EXPECT_EQ(group.read_shard().standby_id(), to_underlying(other.options.gateway_id));
  }
}

TEST(Ipv6GroupTest, GatewaysWithoutIpv6ShareTheShards) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 0, 8, "2001:db8::/48");
  group.start_gateway(1).core_port.drops_ipv6 = true;
  group.run_for(5s);
  for (uint16_t id = 2; id <= 4; ++id) group.start_gateway(id).core_port.drops_ipv6 = true;
  group.run_for(20s);
  std::multiset<uint32_t> holder_ids;
  for (uint16_t id = 1; id <= 8; ++id) holder_ids.insert(group.read_shard(id).holder_id());
  EXPECT_THAT(holder_ids, testing::ElementsAre(1, 1, 2, 2, 3, 3, 4, 4));
  group.take_transcript();
  group.run_for(40s);
  EXPECT_THAT(group.take_transcript(), testing::IsEmpty());
}

}  // namespace
}  // namespace stackbond
