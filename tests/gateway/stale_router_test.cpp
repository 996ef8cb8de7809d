#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Router 1 has no BGP session, and returns every probe over its stale routes.
class StaleRouterTest : public testing::Test {
 protected:
  StaleRouterTest() {
    group.add_pool("100.64.0.0/16", 1);
    group.run_for(2s);
    group.take_transcript();
  }

  GatewayGroup::Node& start_gateway(uint16_t gateway_id) {
    group.router_count = 2;
    GatewayGroup::Node& node = group.start_gateway(gateway_id);
    node.core_port.sessionless_router_index = 1;
    return node;
  }

  bool is_path_down(GatewayGroup::Node& node) { return group.query_gateway(node, {}).gateway().is_core_path_down(); }

  GatewayGroup group;
  GatewayGroup::Node& first = start_gateway(1);
  GatewayGroup::Node& second = start_gateway(2);
};

TEST_F(StaleRouterTest, ShardLeavesAHolderUntilARouterWithASessionReturnsItsProbes) {
  EXPECT_FALSE(is_path_down(first));
  first.core_port.failed_router_indexes = {0};
  group.run_for(500ms);
  EXPECT_EQ(group.read_shard().holder_id(), 2);
  group.run_for(15s);
  EXPECT_THAT(group.take_transcript(), testing::Not(testing::Contains("1 holder")));
  EXPECT_TRUE(is_path_down(first));
  first.core_port.failed_router_indexes = {};
  group.run_for(4s);
  EXPECT_EQ(group.read_shard().holder_id(), 1);
  EXPECT_FALSE(is_path_down(first));
}

TEST_F(StaleRouterTest, FailureOfTheOtherRouterMovesNoShard) {
  first.core_port.failed_router_indexes = second.core_port.failed_router_indexes = {0};
  group.run_for(5s);
  EXPECT_THAT(group.take_transcript(), testing::Not(testing::Contains("2 holder")));
}

}  // namespace
}  // namespace stackbond
