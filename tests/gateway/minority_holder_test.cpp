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
  ASSERT_THAT(group.read_shard().witness_ids(), testing::ElementsAre(1));
  standby.rejected_peers = {&holder, &first_server};
  group.run_for(1500ms);
  EXPECT_EQ(get_standby_role(), "holder");
}

TEST_F(MinorityHolderTest, ContinuesIfNoGatewayTakesOver) {
  standby.is_paused = true;
  holder.rejected_peers = {&standby, &second_server, &third_server};
  group.run_for(1800ms);
  EXPECT_THAT(group.read_shard().witness_ids(), testing::ElementsAre(1));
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

}  // namespace
}  // namespace stackbond
