#include <gmock/gmock.h>

#include "gateway/shard/standby_records.h"
#include "gateway/shard/tenure_confirmation.h"
#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 is the only voter of the only shard. It has lost the ledger, and an operator has removed it.
class GatewayRemovalTest : public testing::Test {
 protected:
  GatewayRemovalTest() {
    group.add_pool("100.64.0.0/16", 1);
    group.run_for(2s);
    holder.has_ledger_link = false;
    group.store.apply_transaction({.writes = {{make_gateway_key(GatewayId{1}), std::nullopt}}});
  }

  GatewayGroup::Node& start_gateway(uint16_t gateway_id) {
    group.router_count = 2;
    return group.start_gateway(gateway_id);
  }

  // These routers send the shard's packets to the other gateway.
  static void set_foreign_routers(GatewayGroup::Node& node, std::initializer_list<uint32_t> router_indexes) {
    node.core_port.foreign_routes.clear();
    for (const uint32_t index : router_indexes)
      node.core_port.foreign_routes.emplace(index, IpAddress::parse("100.64.0.0").value());
  }

  static bool is_serving(const GatewayGroup::Node& node) { return node.gateway->get_role_name(ShardId{1}) == "holder"; }
  [[nodiscard]] bool has_lease() const { return !holder.routes.preferred.empty(); }

  GatewayGroup group;
  GatewayGroup::Node& holder = start_gateway(1);
};

TEST_F(GatewayRemovalTest, SuccessorServesOnlyAfterEveryRouterHasReturnedItsProbes) {
  GatewayGroup::Node& successor = start_gateway(2);
  set_foreign_routers(successor, {1});
  set_foreign_routers(holder, {0});
  group.run_for(20s);
  EXPECT_TRUE(has_lease());
  EXPECT_THAT(successor.routes.preferred, testing::IsEmpty());
  EXPECT_THAT(successor.routes.backup, testing::Contains(IpPrefix::parse("100.64.0.0/16").value()));
  EXPECT_THAT(group.query_gateway(successor, {}).gateway().unproven_router_indexes(), testing::ElementsAre(1));

  set_foreign_routers(successor, {});
  set_foreign_routers(holder, {0, 1});
  group.run_for(route_proof_duration - 100ms);
  EXPECT_FALSE(has_lease());
  EXPECT_FALSE(is_serving(successor));
  group.run_for(300ms);
  EXPECT_TRUE(is_serving(successor));
}

TEST_F(GatewayRemovalTest, DeclaredStopReplacesTheProof) {
  holder.gateway.reset();
  GatewayGroup::Node& successor = start_gateway(2);
  successor.core_port.failed_router_indexes = {1};
  group.run_for(10s);
  EXPECT_FALSE(is_serving(successor));
  ledger::ShardRecord record = group.read_shard();
  record.add_stopped_gateway_ids(1);
  group.store.write_key(make_shard_key(ShardId{1}), record.SerializeAsString());
  group.run_for(1s);
  EXPECT_TRUE(is_serving(successor));
  EXPECT_THAT(group.read_shard().stopped_gateway_ids(), testing::IsEmpty());
}

TEST_F(GatewayRemovalTest, ReturningProbesDoNotRenewAnExpiredConfirmation) {
  set_foreign_routers(holder, {0, 1});
  group.run_for(confirmation_duration + 50ms);
  set_foreign_routers(holder, {});
  group.run_for(5s);
  EXPECT_FALSE(has_lease());
}

TEST_F(GatewayRemovalTest, PauseCountsTowardTheExpiry) {
  for (const Duration duration : {2s, 3s}) {
    holder.is_paused = true;
    group.run_for(duration);
    holder.is_paused = false;
    group.run_for(2s);
    EXPECT_EQ(has_lease(), duration < confirmation_duration);
  }
}

TEST(TenureConfirmationTest, RecordConfirmsAHolderWithoutProbes) {
  GatewayGroup group;
  group.add_pool("100.64.0.0/16", 1);
  GatewayGroup::Node& holder = group.start_gateway(1);
  holder.has_core_link = false;
  group.run_for(10s);
  EXPECT_THAT(holder.routes.preferred, testing::Not(testing::IsEmpty()));
  group.has_quorum = false;
  group.run_for(confirmation_duration + 50ms);
  EXPECT_THAT(holder.routes.preferred, testing::IsEmpty());
  group.has_quorum = true;
  group.run_for(100ms);
  EXPECT_THAT(holder.routes.preferred, testing::Not(testing::IsEmpty()));
}

}  // namespace
}  // namespace stackbond
