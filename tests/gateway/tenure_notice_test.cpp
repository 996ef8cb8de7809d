#include <gmock/gmock.h>

#include "tests/gateway/gateway_group.h"

namespace stackbond {
namespace {

// Gateway 1 holds the only shard, gateway 2 is its standby, and three servers vote. Server 3 has lost the ledger.
class TenureNoticeTest : public testing::Test {
 protected:
  TenureNoticeTest() {
    group.add_pool("100.64.0.0/16", 1);
    group.run_for(2s);
    third_server.has_ledger_link = false;
  }

  void pause_first_host() { holder.is_paused = first_server.is_paused = true; }
  [[nodiscard]] std::string_view get_standby_role() const { return standby.gateway->get_role_name(ShardId{1}); }

  GatewayGroup group;
  GatewayGroup::Node& holder = group.start_gateway(1);
  GatewayGroup::Node& standby = group.start_gateway(2);
  GatewayGroup::Node& first_server = group.start_witness(1);
  GatewayGroup::Node& second_server = group.start_witness(2);
  GatewayGroup::Node& third_server = group.start_witness(3);
};

TEST_F(TenureNoticeTest, ServerWithoutTheLedgerVotesForTheSuccessor) {
  pause_first_host();
  group.run_for(1s);
  EXPECT_EQ(get_standby_role(), "holder");
  EXPECT_EQ(group.read_shard().lease_fallback(), ledger::FALLBACK_NONE);
}

TEST_F(TenureNoticeTest, ReplacedHolderWithoutTheLedgerRegainsNoVote) {
  holder.has_ledger_link = first_server.has_ledger_link = false;
  pause_first_host();
  group.run_for(1s);
  holder.is_paused = first_server.is_paused = false;
  for (const TimePoint end_time = group.now + 3s; group.now < end_time;) {
    group.run_for(GatewayGroup::step_duration);
    ASSERT_THAT(holder.routes.preferred, testing::IsEmpty());
  }
}

TEST_F(TenureNoticeTest, RestartedServerIgnoresNoticesUntilItHasReadTheLedger) {
  pause_first_host();
  third_server.cluster_id = 2;
  group.run_for(1s);
  third_server.is_paused = true;
  group.start_witness(3).has_ledger_link = false;
  group.run_for(3s);
  EXPECT_EQ(get_standby_role(), "acquiring");
}

TEST_F(TenureNoticeTest, ServerIgnoresTheRevisionOfAnotherCluster) {
  third_server.cluster_id = 2;
  pause_first_host();
  group.run_for(3s);
  EXPECT_EQ(get_standby_role(), "acquiring");
}

}  // namespace
}  // namespace stackbond
