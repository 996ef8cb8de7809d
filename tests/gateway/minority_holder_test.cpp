#include <gmock/gmock.h>

#include "ledger/keys.h"
#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, gateway 2 is its standby, and three servers vote. The holder always reaches server 1.
class MinorityHolderTest : public testing::Test {
 protected:
  MinorityHolderTest() {
    group.add_pool("100.64.0.0/16", 1);
    group.run_for(3s);
  }

  void evict_server(ServerId server_id) {
    ledger::MemberRecord record;
    ASSERT_TRUE(record.ParseFromString(group.store.read_key(make_member_key(server_id)).value));
    record.set_is_evicted(true);
    group.store.write_key(make_member_key(server_id), record.SerializeAsString());
  }
  // `nodes` then read the messages of all nodes, and the others cannot read theirs.
  static void change_primary_key(std::initializer_list<GatewayGroup::Node*> nodes) {
    for (GatewayGroup::Node* node : nodes) node->options.group_key.set_keys({Key{2}, Key{1}});
  }
  [[nodiscard]] std::string_view get_standby_role() const { return standby.gateway->get_role_name(ShardId{1}); }

  GatewayGroup group;
  GatewayGroup::Node& holder = group.start_gateway(1);
  GatewayGroup::Node& standby = group.start_gateway(2);
  GatewayGroup::Node& first_server = group.start_witness(1);
  GatewayGroup::Node& second_server = group.start_witness(2);
  GatewayGroup::Node& third_server = group.start_witness(3);
};

TEST_F(MinorityHolderTest, IsReplacedAfterSimultaneousResets) {
  holder.rejected_peers = {&standby, &second_server, &third_server};
  group.run_for(1s);
  EXPECT_EQ(get_standby_role(), "holder");
}

TEST_F(MinorityHolderTest, IsReplacedAfterConsecutiveResets) {
  holder.rejected_peers = {&second_server, &third_server};
  group.run_for(2s);
  ASSERT_THAT(group.read_shard().witness_ids(), testing::IsEmpty());
  standby.rejected_peers = {&holder, &first_server};
  group.run_for(1500ms);
  EXPECT_EQ(get_standby_role(), "holder");
}

TEST_F(MinorityHolderTest, ContinuesIfNoGatewayTakesOver) {
  standby.is_paused = true;
  holder.rejected_peers = {&standby, &second_server, &third_server};
  group.run_for(1800ms);
  EXPECT_EQ(group.read_shard().lease_fallback(), ledger::FALLBACK_LEDGER);
  EXPECT_FALSE(holder.routes.preferred.empty());
}

TEST_F(MinorityHolderTest, WaitsForALateSuccessorIfItReachesOnlyAnEvictedServer) {
  standby.is_paused = true;
  holder.rejected_peers = first_server.rejected_peers = {&standby, &second_server, &third_server};
  evict_server(ServerId{1});
  group.run_for(3s);
  standby.is_paused = false;
  group.run_for(1500ms);
  EXPECT_EQ(get_standby_role(), "holder");
}

TEST_F(MinorityHolderTest, IsReplacedIfItLacksThePrimaryKey) {
  change_primary_key({&standby, &first_server, &second_server, &third_server});
  group.run_for(200ms);
  // A holder with trunks would remove the silent standby itself.
  ledger::ShardRecord record = group.read_shard();
  record.clear_standby_id();
  group.store.write_key(make_shard_key(ShardId{1}), record.SerializeAsString());
  group.run_for(1s);
  EXPECT_EQ(get_standby_role(), "holder");
}

TEST_F(MinorityHolderTest, DisplacesNoStandbyUntilItHasThePrimaryKey) {
  GatewayGroup::Node& third_gateway = group.start_gateway(3);
  change_primary_key({&standby, &third_gateway, &second_server, &third_server});
  group.run_for(5s);
  for (int step = 0; step < 100; ++step) {
    group.run_for(50ms);
    ASSERT_THAT(group.read_shard().standby_id(), testing::AnyOf(2U, 3U));
  }
  change_primary_key({&holder, &first_server});
  group.run_for(2s);
  EXPECT_EQ(group.read_shard().standby_id(), 1U);
}

}  // namespace
}  // namespace stackbond
